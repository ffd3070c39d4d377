#include "control_plane/store/transit_prefixes.h"

#include "control_plane/store/bgp_settings.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

const absl::btree_multiset<IpPrefix>& get_empty_set() {
  static const absl::btree_multiset<IpPrefix> prefixes;
  return prefixes;
}

}  // namespace

std::vector<IpPrefix> list_office_prefixes(const proto::TunnelRecord& tunnel) {
  std::vector<IpPrefix> prefixes;
  std::ranges::transform(tunnel.remote_prefixes(), std::back_inserter(prefixes), to_ip_prefix);
  if (has_bgp(tunnel)) {
    std::ranges::transform(tunnel.bgp_allowed_prefixes(), std::back_inserter(prefixes),
                           to_ip_prefix);
  }
  return prefixes;
}

void TransitPrefixes::add_tunnel(const proto::TunnelRecord& tunnel) {
  if (tunnel.is_deleted() || tunnel.has_remote_session()) return;
  for (const IpPrefix& prefix : list_office_prefixes(tunnel))
    prefixes_[tunnel.vni()].insert(prefix);
}

void TransitPrefixes::remove_tunnel(const proto::TunnelRecord& tunnel) {
  if (tunnel.is_deleted() || tunnel.has_remote_session()) return;
  for (const IpPrefix& prefix : list_office_prefixes(tunnel)) {
    absl::btree_multiset<IpPrefix>& prefixes = prefixes_.at(tunnel.vni());
    prefixes.erase(prefixes.find(prefix));
    if (prefixes.empty()) prefixes_.erase(tunnel.vni());
  }
}

const absl::btree_multiset<IpPrefix>& TransitPrefixes::get_office_prefixes(Vni vni) const {
  const auto entry = prefixes_.find(vni);
  return entry != prefixes_.end() ? entry->second : get_empty_set();
}

const absl::btree_multiset<IpPrefix>& TransitPrefixes::get_prefixes(
    const proto::NetworkRecord& network) const {
  return network.allows_transit() ? get_office_prefixes(network.vni()) : get_empty_set();
}

}  // namespace ipsecgw
