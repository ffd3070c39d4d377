#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

// Returns the remote prefixes of the network's site-to-site tunnels, or none without transit.
[[nodiscard]] inline std::vector<IpPrefix> list_transit_prefixes(
    const ClusterState& state, const proto::NetworkRecord& network) {
  if (!network.allows_transit()) return {};
  std::set<IpPrefix> prefixes;
  const auto& indexes = state.get_tunnels_by_name();
  for (auto entry = indexes.lower_bound({network.tenant(), ""});
       entry != indexes.end() && entry->first.tenant == network.tenant(); ++entry) {
    const proto::TunnelRecord& tunnel = *state.tunnels.find_record(entry->second);
    if (tunnel.vni() != network.vni() || tunnel.has_remote_session()) continue;
    for (const auto& prefix : tunnel.remote_prefixes()) prefixes.insert(to_ip_prefix(prefix));
  }
  return {prefixes.begin(), prefixes.end()};
}

}  // namespace ipsecgw
