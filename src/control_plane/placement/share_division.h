// Divides one dimension of a tenant's shared commitment between workers.
#pragma once

#include <span>
#include <vector>

namespace ipsecgw {

// The tenant's tunnels on one worker.
struct ShareClaim {
  double demand = 0;
  bool is_limited = false;  // They lost packets, so demand is only a lower bound.
  double tunnel_count = 0;  // Positive.
};

// Returns a share for each claim. The shares add up to total, which is positive.
//
// The shares follow the demands near the total, and the tunnel counts far below it. A limited claim
// counts up to twice, and makes a shortage max-min fair.
[[nodiscard]] std::vector<double> divide_total(double total, std::span<const ShareClaim> claims);

}  // namespace ipsecgw
