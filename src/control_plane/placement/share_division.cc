#include "control_plane/placement/share_division.h"

#include "shared/capacity/max_min_share.h"

namespace ipsecgw {
namespace {

// A limited claim counts twice, so that a sender that adapts to its share can reach an equal one.
double estimate_hidden_demand(const ShareClaim& claim) {
  return claim.is_limited ? claim.demand : 0;
}

std::vector<double> divide_shortage(double total, std::span<const ShareClaim> claims) {
  std::vector<double> shares;
  for (const ShareClaim& claim : claims)
    shares.push_back(claim.demand + estimate_hidden_demand(claim));
  const double max_share = compute_max_min_share(shares, total);
  for (double& share : shares) share = std::min(share, max_share);
  return shares;
}

}  // namespace

std::vector<double> divide_total(double total, std::span<const ShareClaim> claims) {
  double unclaimed = total;
  double limited_count = 0;
  double tunnel_count = 0;
  for (const ShareClaim& claim : claims) {
    unclaimed -= claim.demand;
    limited_count += claim.is_limited ? 1 : 0;
    tunnel_count += claim.tunnel_count;
  }
  if (unclaimed < 0 && limited_count > 0) return divide_shortage(total, claims);
  std::vector<double> shares;
  if (unclaimed < 0) {
    for (const ShareClaim& claim : claims)
      shares.push_back(claim.demand * total / (total - unclaimed));
    return shares;
  }
  // If limited claims always took all, the next burst elsewhere would be limited, without end.
  const double max_hidden_demand = unclaimed / std::max(limited_count, 1.0);
  for (const ShareClaim& claim : claims) {
    const double hidden_demand = std::min(estimate_hidden_demand(claim), max_hidden_demand);
    shares.push_back(claim.demand + hidden_demand);
    unclaimed -= hidden_demand;
  }
  for (std::size_t index = 0; index < shares.size(); ++index) {
    const double weight = shares[index] + unclaimed * claims[index].tunnel_count / tunnel_count;
    shares[index] += unclaimed * weight / total;
  }
  return shares;
}

}  // namespace ipsecgw
