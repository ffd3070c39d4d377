#include "data_plane/frontend/input_injector.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "data_plane/packet_io/socket_address.h"

namespace ipsecgw {

// The kernel routes a raw packet by the address in sendto(), whatever its header has. It returns
// one for the all-hosts group to the input of the interface on which it would leave, and sends none
// with a TTL of 0. IPv6 reads the header for that decision.
Expected<InputInjector> InputInjector::open(const IpAddress& destination,
                                            const std::string& interface_name) {
  FileDescriptor descriptor(socket(destination.is_ipv4() ? AF_INET : AF_INET6,
                                   SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW));
  if (!descriptor.is_open()) return make_system_error("open a raw IP socket");
  if (!destination.is_ipv4()) return InputInjector(std::move(descriptor), destination);
  if (setsockopt(descriptor.get_value(), SOL_SOCKET, SO_BINDTODEVICE, interface_name.data(),
                 static_cast<socklen_t>(interface_name.size())) != 0) {
    return make_system_error(fmt::format("bind to device '{}'", interface_name));
  }
  return InputInjector(std::move(descriptor), IpAddress::parse("224.0.0.1").value());
}

// The kernel recomputes an IPv4 header's checksum.
void InputInjector::inject_packet(Bytes packet) const {
  constexpr std::size_t ttl_field_offset = 8;
  constexpr std::size_t hop_limit_field_offset = 7;
  packet[route_address_.is_ipv4() ? ttl_field_offset : hop_limit_field_offset] = 0;
  const SocketAddress address = SocketAddress::from_endpoint({route_address_});
  std::ignore = sendto(descriptor_.get_value(), packet.data(), packet.size(), 0, &address.generic,
                       address.get_size());
}

}  // namespace ipsecgw
