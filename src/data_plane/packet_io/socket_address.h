// Conversions between Endpoint and the kernel's socket addresses.
#pragma once

#include <netinet/in.h>

#include <cstring>

#include "shared/common/address.h"

namespace ipsecgw {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  [[nodiscard]] static SocketAddress from_endpoint(const Endpoint& endpoint) {
    SocketAddress address{};
    const std::uint8_t* bytes = endpoint.address.get_bytes().data();
    if (endpoint.address.is_ipv4()) {
      address.ipv4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
      std::memcpy(&address.ipv4.sin_addr, bytes, IpAddress::ipv4_size);
    } else {
      address.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
      std::memcpy(&address.ipv6.sin6_addr, bytes, IpAddress::ipv6_size);
    }
    return address;
  }

  [[nodiscard]] Endpoint to_endpoint() const {
    if (generic.sa_family == AF_INET) {
      return {IpAddress::read_ipv4(reinterpret_cast<const std::uint8_t*>(&ipv4.sin_addr)),
              ntohs(ipv4.sin_port)};
    }
    return {IpAddress::read_ipv6(ipv6.sin6_addr.s6_addr), ntohs(ipv6.sin6_port)};
  }

  [[nodiscard]] socklen_t get_size() const {
    return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6);
  }
};

}  // namespace ipsecgw
