#include "data_plane/frontend/standby_sockets.h"

#include "data_plane/frontend/local_address.h"

namespace ipsecgw {
namespace {

constexpr std::size_t kernel_buffer_size = std::size_t{64} << 10U;

// The socket has the source address of the route to virtual_endpoint. Returns null if there is
// none.
std::unique_ptr<UdpSocket> open_standby_socket(const Endpoint& virtual_endpoint,
                                               DropCounters& drops) {
  SocketAddress address = SocketAddress::from_endpoint(virtual_endpoint);
  const FileDescriptor descriptor(socket(address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = address.get_size();
  if (connect(descriptor.get_value(), &address.generic, size) != 0 ||
      getsockname(descriptor.get_value(), &address.generic, &size) != 0) {
    return nullptr;
  }
  return UdpSocket::open({.local_endpoint = {address.to_endpoint().address, virtual_endpoint.port},
                          .is_port_shared = true,
                          .kernel_buffer_size = kernel_buffer_size,
                          .uses_gro = false},
                         drops)
      .value_or(nullptr);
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
    if (!socket) socket = open_standby_socket(virtual_endpoints_[index], drops_);
    if (!socket) continue;
    observation.probe_endpoints[index] = socket->get_local_endpoint();
    const ReceivedBatch batch = socket->receive_batch();
    for (const ReceivedDatagram& datagram : batch.datagrams) {
      input_log_.record_datagram(index, datagram.payload);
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
