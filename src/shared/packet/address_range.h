#pragma once

#include "shared/common/address.h"

namespace ipsecgw {

// Consecutive IPv4 addresses as integers. The default is empty.
struct Ipv4Range {
  [[nodiscard]] bool contains(std::uint32_t address) const {
    return first <= address && address <= last;
  }
  [[nodiscard]] Ipv4Range intersect_range(const Ipv4Range& other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }

  std::uint32_t first = 1;
  std::uint32_t last = 0;
};

// Consecutive addresses of one family. The bounds are integers, which compare faster than bytes.
class [[gnu::packed]] NumericAddressRange {
 public:
  NumericAddressRange(const IpAddress& first, const IpAddress& last)
      : first_(to_integer(first)), last_(to_integer(last)), family_(first.get_family()) {}

  [[nodiscard]] bool contains(const IpAddress& address) const {
    const __uint128_t value = to_integer(address);
    return address.get_family() == family_ && first_ <= value && value <= last_;
  }

  // The result is empty for IPv6.
  [[nodiscard]] Ipv4Range to_ipv4() const {
    if (family_ != AddressFamily::ipv4) return {};
    return {static_cast<std::uint32_t>(first_), static_cast<std::uint32_t>(last_)};
  }

 private:
  static __uint128_t to_integer(const IpAddress& address) {
    const std::uint8_t* bytes = address.get_bytes().data();
    if (address.is_ipv4()) return read_big_endian<std::uint32_t>(bytes);
    return (__uint128_t{read_big_endian<std::uint64_t>(bytes)} << 64U) |
           read_big_endian<std::uint64_t>(bytes + 8);
  }

  __uint128_t first_;
  __uint128_t last_;
  AddressFamily family_;
};

}  // namespace ipsecgw
