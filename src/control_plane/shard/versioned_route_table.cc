#include "control_plane/shard/versioned_route_table.h"

#include <absl/container/flat_hash_set.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

RouteTarget VersionedRouteTable::get_target(const IpPrefix& prefix) const {
  const auto route = routes_.find(prefix);
  return route != routes_.end() ? route->second.target : RouteTarget{};
}

// In address order, the prefixes within one follow it directly.
bool VersionedRouteTable::has_longer_prefix_within(const IpPrefix& prefix) const {
  const auto successor = routes_.upper_bound(prefix);
  return successor != routes_.end() && prefix.contains(successor->first.address);
}

void VersionedRouteTable::set_target(const IpPrefix& prefix, const RouteTarget& target,
                                     Revision revision) {
  revision_ = revision;
  if (target == get_target(prefix)) return;
  serialized_changes_.clear();
  if (target.is_empty()) {
    routes_.erase(prefix);
    removals_[prefix] = revision;
  } else {
    routes_[prefix] = {target, revision};
    removals_.erase(prefix);
  }
  if (removals_.size() > routes_.size()) {  // The whole table is smaller than its changes.
    removals_.clear();
    history_revision_ = revision;
  }
}

void VersionedRouteTable::replace_routes(const proto::NetworkRecord& network, Revision revision) {
  absl::flat_hash_set<IpPrefix> prefixes(network.routes().size());
  for (const proto::VxlanRoute& route : network.routes()) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    prefixes.insert(prefix);
    set_target(prefix, {{to_endpoint(route.vtep()), to_mac_address(route.router_mac())}}, revision);
  }
  std::vector<IpPrefix> removed_prefixes;
  for (const auto& [prefix, route] : routes_) {
    if (!prefixes.contains(prefix)) removed_prefixes.push_back(prefix);
  }
  for (const IpPrefix& prefix : removed_prefixes) set_target(prefix, {}, revision);
}

void VersionedRouteTable::fill_update(Revision known_revision, proto::RouteTableUpdate& update) {
  // Nearly all nodes have no table, or one of the last few revisions.
  constexpr std::size_t max_cached_count = 4;
  const Revision base_revision = known_revision >= history_revision_ ? known_revision : 0;
  if (!serialized_changes_.contains(base_revision)) {
    if (serialized_changes_.size() == max_cached_count) serialized_changes_.clear();
    serialized_changes_[base_revision] = serialize_changes(base_revision);
  }
  update.set_base_revision(base_revision);
  update.set_entries(serialized_changes_[base_revision]);
}

// Serialized messages merge by concatenation, so one reused entry serves for all routes.
std::string VersionedRouteTable::serialize_changes(Revision base_revision) const {
  std::string serialized;
  proto::RouteEntries message;
  const auto append_entry = [&](const IpPrefix& prefix, const RouteTarget& target) {
    message.Clear();
    proto::RouteEntry& entry = *message.add_entries();
    *entry.mutable_prefix() = to_proto(prefix);
    entry.mutable_tunnel_indexes()->Add(target.tunnel_indexes.begin(), target.tunnel_indexes.end());
    entry.set_is_shared(target.is_shared);
    if (target.next_hop != NextHop{}) {
      *entry.mutable_vtep() = to_proto(target.next_hop.vtep);
      entry.set_router_mac(to_proto(target.next_hop.router_mac));
    }
    message.AppendToString(&serialized);
  };
  for (const auto& [prefix, route] : routes_) {
    if (route.revision > base_revision) append_entry(prefix, route.target);
  }
  for (const auto& [prefix, revision] : removals_) {
    if (base_revision != 0 && revision > base_revision) append_entry(prefix, {});
  }
  return serialized;
}

}  // namespace ipsecgw
