#pragma once

#include <span>

#include "common/address.h"

namespace ipsecgw {

[[nodiscard]] inline bool contains_address(std::span<const IpPrefix> prefixes,
                                           const IpAddress& address) {
  return std::ranges::any_of(prefixes,
                             [&](const IpPrefix& prefix) { return prefix.contains(address); });
}

}  // namespace ipsecgw
