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

// outermost_prefixes is a result of list_outermost_prefixes(). Returns the one that prefix is
// within, or null.
[[nodiscard]] inline const IpPrefix* find_covering_prefix(
    const std::vector<IpPrefix>& outermost_prefixes, const IpPrefix& prefix) {
  const auto successor = std::ranges::upper_bound(outermost_prefixes, prefix);
  if (successor == outermost_prefixes.begin()) return nullptr;
  return is_prefix_within(prefix, successor[-1]) ? &successor[-1] : nullptr;
}

}  // namespace ipsecgw
