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

// Gives socket this machine's address on the link of virtual_endpoint. While that link is down, the
// route leads through another one, so a socket follows the route only until a probe has reached it.
// A probe proves nothing on an address that the route to other_endpoint still uses.
void update_socket(std::unique_ptr<UdpSocket>& socket, bool& has_received_probe,
                   const Endpoint& virtual_endpoint, const Endpoint& other_endpoint,
                   DropCounters& drops) {
  const IpAddress& virtual_address = virtual_endpoint.address;
  const std::optional<IpAddress> source = find_source_address(virtual_endpoint);
  // keepalived removes the virtual addresses one after the other.
  if (!source || *source == virtual_address) return;
  if (socket) {
    const IpAddress& bound_address = socket->get_local_endpoint().address;
    if (*source == bound_address || (has_received_probe && is_local_address(bound_address) &&
                                     find_source_address(other_endpoint) != bound_address)) {
      return;
    }
  }
  auto replacement = UdpSocket::open({.local_endpoint = {*source, virtual_endpoint.port},
                                      .is_port_shared = true,
                                      .kernel_buffer_size = kernel_buffer_size,
                                      .uses_gro = false},
                                     drops);
  if (!replacement) return;
  socket = std::move(*replacement);
  has_received_probe = false;
}

}  // namespace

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
    update_socket(socket, has_received_probe_[index], virtual_endpoints_[index],
                  virtual_endpoints_[1 - index], drops_);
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
