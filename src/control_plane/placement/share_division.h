// Divides one dimension of a tenant's commitment or peak rate between workers.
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
// Limited claims share equally what no claim demands, and a shortage is then max-min fair. Without
// one, the shares follow the demands near the total, and the tunnel counts far below it.
[[nodiscard]] std::vector<double> divide_total(double total, std::span<const ShareClaim> claims);

}  // namespace ipsecgw
