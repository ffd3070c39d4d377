#pragma once

#include <algorithm>
#include <limits>
#include <vector>

namespace ipsecgw {

// Returns the greatest limit under which the sum of demands is at most capacity. It is infinite if
// all of them fit.
[[nodiscard]] inline double compute_max_min_share(std::vector<double> demands, double capacity) {
  std::ranges::sort(demands);
  for (std::size_t index = 0; index < demands.size(); ++index) {
    const double share = capacity / static_cast<double>(demands.size() - index);
    if (demands[index] > share) return share;
    capacity -= demands[index];
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace ipsecgw
