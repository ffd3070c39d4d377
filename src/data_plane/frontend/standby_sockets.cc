#include "data_plane/frontend/standby_sockets.h"

#include "data_plane/frontend/local_address.h"

namespace ipsecgw {
namespace {

constexpr std::size_t kernel_buffer_size = std::size_t{64} << 10U;

// Returns the source address of the route to destination.
std::optional<IpAddress> find_source_address(const Endpoint& destination) {
  SocketAddress address = SocketAddress::from_endpoint(destination);
  const FileDescriptor descriptor(socket(address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = address.get_size();
  if (connect(descriptor.get_value(), &address.generic, size) != 0 ||
      getsockname(descriptor.get_value(), &address.generic, &size) != 0) {
    return std::nullopt;
  }
  return address.to_endpoint().address;
}

// Binds socket to source. If no on-link route has identified the side's link, source is on another
// one while that link is down, so a socket follows it only until a probe has reached the socket.
// A probe proves nothing on an address that the route to other_endpoint still uses.
void update_socket(std::unique_ptr<UdpSocket>& socket, bool& has_received_probe,
                   const Endpoint& source, const Endpoint& other_endpoint, DropCounters& drops) {
  if (socket) {
    const IpAddress& bound_address = socket->get_local_endpoint().address;
    if (source.address == bound_address || (has_received_probe && is_local_address(bound_address) &&
                                            find_source_address(other_endpoint) != bound_address)) {
      return;
    }
  }
  auto replacement = UdpSocket::open({.local_endpoint = source,
                                      .is_port_shared = true,
                                      .kernel_buffer_size = kernel_buffer_size,
                                      .uses_gro = false},
                                     drops);
  if (!replacement) return;
  socket = std::move(*replacement);
  has_received_probe = false;
}

}  // namespace

std::optional<IpAddress> StandbySockets::find_link_address(std::size_t side_index,
                                                           bool& has_lost_link) {
  const IpAddress& virtual_address = virtual_endpoints_[side_index].address;
  const std::optional<IpAddress> source = find_source_address(virtual_endpoints_[side_index]);
  // keepalived removes the virtual addresses one after the other.
  if (source == virtual_address) return std::nullopt;
  std::optional<IpAddress>& on_link_source = on_link_sources_[side_index];
  const std::optional<KernelRoute> route =
      source ? netlink_.find_route(*source, virtual_address) : std::nullopt;
  if (route && route->neighbor == virtual_address) {
    // A link's route has another link's source during IPv6 duplicate address detection. A probe
    // on that address must not keep the socket there.
    const int previous_index =
        std::exchange(on_link_interface_indexes_[side_index], route->interface_index);
    if (route->interface_index == previous_index && source != on_link_source) {
      has_received_probe_[side_index] = false;
    }
    on_link_source = source;
  }
  if (!on_link_source) return source;
  has_lost_link |= source != on_link_source;
  return source ? on_link_source : std::nullopt;
}

void StandbySockets::update_observation(FrontendPolicy::Observation& observation) {
  observation.holds_virtual_addresses =
      is_local_address(virtual_endpoints_[peer_side_index].address);
  if (observation.holds_virtual_addresses) {
    sockets_ = {};
    return;
  }
  observation.probe_endpoints = {};
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    std::unique_ptr<UdpSocket>& socket = sockets_[index];
    if (const auto address = find_link_address(index, observation.has_lost_link)) {
      update_socket(socket, has_received_probe_[index], {*address, virtual_endpoints_[index].port},
                    virtual_endpoints_[1 - index], drops_);
    }
    if (!socket) continue;
    observation.probe_endpoints[index] = socket->get_local_endpoint();
    const ReceivedBatch batch = socket->receive_batch();
    for (const ReceivedDatagram& datagram : batch.datagrams) {
      if (input_log_.record_datagram(index, datagram.payload)) has_received_probe_[index] = true;
    }
    if (batch.is_full) ++full_batch_count_;
  }
  observation.inputs = input_log_.take_inputs();
  observation.overflow_count += full_batch_count_;
}

void StandbySockets::send_probe(const EdgeProbe& probe) {
  if (const auto& socket = sockets_.at(probe.side_index)) {
    socket->send_datagram(probe.destination, probe.payload);
  }
}

}  // namespace ipsecgw
