#pragma once

#include "shared/common/address.h"

namespace ipsecgw {

// Consecutive addresses of one family. The bounds are integers, which compare faster than bytes.
class [[gnu::packed]] NumericAddressRange {
 public:
  NumericAddressRange(const IpAddress& first, const IpAddress& last)
      : first_(to_integer(first)), last_(to_integer(last)), family_(first.get_family()) {}

  [[nodiscard]] bool contains(const IpAddress& address) const {
    const __uint128_t value = to_integer(address);
    return address.get_family() == family_ && first_ <= value && value <= last_;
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
