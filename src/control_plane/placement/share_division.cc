#include "control_plane/placement/share_division.h"

#include "shared/capacity/max_min_share.h"

namespace ipsecgw {
namespace {

// A limited claim counts twice, so that a sender that adapts to its share can reach an equal one.
std::vector<double> divide_shortage(double total, std::span<const ShareClaim> claims) {
  std::vector<double> shares;
  for (const ShareClaim& claim : claims)
    shares.push_back(claim.demand * (claim.is_limited ? 2 : 1));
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
  for (const ShareClaim& claim : claims) {
    if (limited_count > 0) {
      shares.push_back(claim.demand + (claim.is_limited ? unclaimed / limited_count : 0));
    } else if (unclaimed < 0) {
      shares.push_back(claim.demand * total / (total - unclaimed));
    } else {
      const double weight = claim.demand + unclaimed * claim.tunnel_count / tunnel_count;
      shares.push_back(claim.demand + unclaimed * weight / total);
    }
  }
  return shares;
}

}  // namespace ipsecgw
