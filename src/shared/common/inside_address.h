#pragma once

#include <vector>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

// The gateway's end of a tunnel. The device's end is another address of subnet.
struct InsideAddress {
  IpAddress address;
  IpPrefix subnet;

  [[nodiscard]] std::string to_string() const {
    return address.to_string() + "/" + std::to_string(subnet.length);
  }
};

// tunnel is a TunnelRecord or a TunnelSpec.
[[nodiscard]] std::vector<InsideAddress> list_inside_addresses(const auto& tunnel) {
  std::vector<InsideAddress> addresses;
  for (const auto& message : tunnel.inside_addresses()) {
    const IpAddress address = to_ip_address(message.address());
    const auto length = static_cast<std::uint8_t>(message.prefix_length());
    addresses.push_back({address, {address.fill_host_bits(length, false), length}});
  }
  return addresses;
}

}  // namespace ipsecgw
