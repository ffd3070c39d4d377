#pragma once

#include <vector>

#include "shared/common/address.h"

namespace ipsecgw {

// A prefix is within itself.
[[nodiscard]] inline bool is_prefix_within(const IpPrefix& inner, const IpPrefix& outer) {
  return inner.length >= outer.length && outer.contains(inner.address);
}

// Returns the prefixes that are within no other one, in ascending order. They are disjoint.
[[nodiscard]] inline std::vector<IpPrefix> list_outermost_prefixes(std::vector<IpPrefix> prefixes) {
  std::ranges::sort(prefixes);
  std::vector<IpPrefix> outermost_prefixes;
  for (const IpPrefix& prefix : prefixes) {
    if (outermost_prefixes.empty() || !is_prefix_within(prefix, outermost_prefixes.back())) {
      outermost_prefixes.push_back(prefix);
    }
  }
  return outermost_prefixes;
}

}  // namespace ipsecgw
