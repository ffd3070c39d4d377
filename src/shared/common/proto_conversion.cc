#include "shared/common/proto_conversion.h"

namespace ipsecgw {

std::string to_proto(const IpAddress& address) { return copy_to_string(address.get_bytes()); }

std::string to_proto(const MacAddress& address) { return copy_to_string(address.bytes); }

proto::Endpoint to_proto(const Endpoint& endpoint) {
  proto::Endpoint message;
  message.set_address(to_proto(endpoint.address));
  message.set_port(endpoint.port);
  return message;
}

proto::IpPrefix to_proto(const IpPrefix& prefix) {
  proto::IpPrefix message;
  message.set_address(to_proto(prefix.address));
  message.set_length(prefix.length);
  return message;
}

proto::WorkerId to_proto(const WorkerId& worker) {
  proto::WorkerId message;
  *message.mutable_owner() = to_proto(worker.owner);
  message.set_index(worker.index);
  return message;
}

IpAddress to_ip_address(const std::string& bytes) {
  if (bytes.empty()) return {};
  const auto address = IpAddress::from_bytes(as_byte_span(bytes));
  IPSECGW_CHECK(address.has_value(), "{}", address.error().message);
  return *address;
}

MacAddress to_mac_address(const std::string& bytes) {
  MacAddress address;
  IPSECGW_CHECK(bytes.empty() || bytes.size() == address.bytes.size(),
                "MAC address has {} bytes, expected 6", bytes.size());
  std::copy(bytes.begin(), bytes.end(), address.bytes.begin());
  return address;
}

Endpoint to_endpoint(const proto::Endpoint& endpoint) {
  return {to_ip_address(endpoint.address()), static_cast<std::uint16_t>(endpoint.port())};
}

IpPrefix to_ip_prefix(const proto::IpPrefix& prefix) {
  return {to_ip_address(prefix.address()), static_cast<std::uint8_t>(prefix.length())};
}

}  // namespace ipsecgw
