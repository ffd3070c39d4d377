// Subtracts the selectors of child SAs from those of a policy.
#pragma once

#include <span>
#include <vector>

#include "control_plane/ike/encoding/traffic_selector.h"

namespace ipsecgw::ike {

// The elements of both lists are disjoint, have one address family, and consist of prefixes.
struct MissingSelectors {
  // Pairs of the required selectors that no child overlaps. Each selector is whole, because some
  // devices accept only a request that contains their subnets.
  std::vector<ChildSelectors> whole_pairs;
  // The addresses that children leave of the other pairs.
  std::vector<ChildSelectors> remainders;
  // More is missing. The lists are limited, because the peer's choice of selectors decides them.
  bool is_truncated = false;

  [[nodiscard]] bool is_empty() const { return whole_pairs.empty() && remainders.empty(); }
};

// Returns the selectors that match every protocol and port of their addresses.
[[nodiscard]] ChildSelectors keep_unrestricted_selectors(ChildSelectors selectors);

// Returns the pairs of addresses of required that no element of covered has. Protocols and ports do
// not count. The selectors of required are prefixes.
[[nodiscard]] MissingSelectors find_missing_selectors(
    const ChildSelectors& required, std::span<const ChildSelectors* const> covered);

}  // namespace ipsecgw::ike
