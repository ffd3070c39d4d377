#include "control_plane/placement/share_division.h"

namespace ipsecgw {

// In proportion to demand.
std::vector<double> divide_total(double total, std::span<const ShareClaim> claims) {
  double demand = 0;
  double tunnel_count = 0;
  for (const ShareClaim& claim : claims) {
    demand += claim.demand;
    tunnel_count += claim.tunnel_count;
  }
  std::vector<double> shares;
  for (const ShareClaim& claim : claims) {
    shares.push_back(total *
                     (demand > 0 ? claim.demand / demand : claim.tunnel_count / tunnel_count));
  }
  return shares;
}

}  // namespace ipsecgw
