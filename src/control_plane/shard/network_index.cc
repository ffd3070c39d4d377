#include "control_plane/shard/network_index.h"

#include <absl/algorithm/container.h>

#include "control_plane/store/bgp_settings.h"
#include "shared/common/inside_address.h"
#include "shared/common/nested_prefixes.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

bool has_routes(const Stored<proto::TunnelRecord>* tunnel) {
  return tunnel != nullptr && !tunnel->record.is_deleted();
}

bool have_equal_routes(const proto::TunnelRecord& left, const proto::TunnelRecord& right) {
  return left.vni() == right.vni() && has_bgp(left) == has_bgp(right) &&
         (left.route_priority() == 0) == (right.route_priority() == 0) &&
         left.remote_prefixes_size() == right.remote_prefixes_size() &&
         list_office_prefixes(left) == list_office_prefixes(right);
}

// A remote client's routes are fixed at its sign-in, so they do not follow the offices.
bool has_transit_selectors(const TunnelRecords& records) {
  return records.network.record.allows_transit() && !records.tunnel.record.has_remote_session();
}

std::vector<std::string> list_service_addresses(const proto::NetworkRecord& network) {
  std::vector addresses(network.service_peers().begin(), network.service_peers().end());
  if (!addresses.empty()) addresses.push_back(network.service_address());
  return addresses;
}

}  // namespace

NetworkIndex::NetworkIndex(const ClusterState& state, NestedChangeHandler handle_nested_change)
    : state_(state),
      start_revision_(state.get_revision()),
      handle_nested_change_(std::move(handle_nested_change)) {
  subscriptions_ = {
      state.networks.add_listener([this](Vni vni, const auto* /*previous*/, const auto* current) {
        handle_network_change(vni, current);
      }),
      // A deleted endpoint leaves no revision, and specs must lose its pools.
      state.endpoints.add_listener([this](Vni vni, const auto* /*previous*/, const auto* current) {
        if (current == nullptr && network_tunnels_.contains(vni)) mark_network_tunnels(vni);
      }),
      state.tunnels.watch_entries(
          [this](TunnelIndex /*index*/, const auto* previous, const auto* current) {
            handle_tunnel_change(previous, current);
          })};
}

ike::TunnelSelectors NetworkIndex::get_selectors(const TunnelRecords& records) {
  const Stored<proto::NetworkRecord>& network = records.network;
  const auto [entry, is_new] = selectors_.try_emplace(network.record.vni());
  if (is_new) {
    entry->second = {ike::list_selector_prefixes(network.record), network.mod_revision,
                     network.record.allows_transit(), list_service_addresses(network.record)};
  }
  const proto::TunnelRecord& tunnel = records.tunnel.record;
  ike::TunnelSelectors selectors =
      has_transit_selectors(records)
          ? ike::make_tunnel_selectors(tunnel, entry->second.prefixes,
                                       state_.get_transit_prefixes().get_prefixes(network.record))
          : ike::make_tunnel_selectors(tunnel, entry->second.prefixes, {});
  ike::add_service_selector(network.record, tunnel, selectors);
  return selectors;
}

Revision NetworkIndex::get_policy_revision(const TunnelRecords& records) const {
  const auto entry = selectors_.find(records.network.record.vni());
  const Revision revision =
      std::max(records.get_settings_revision(),
               entry != selectors_.end() ? entry->second.revision : records.network.mod_revision);
  if (!has_transit_selectors(records)) return revision;
  const auto change = transit_selector_revisions_.find(records.network.record.vni());
  return std::max({revision, get_history_revision(),
                   change != transit_selector_revisions_.end() ? change->second : 0});
}

Revision NetworkIndex::get_spec_revision(const TunnelRecords& records) const {
  const Revision revision = std::max(records.get_settings_revision(), records.network.mod_revision);
  const auto change = nested_change_revisions_.find(records.index);
  const auto* endpoint = state_.endpoints.find_entry(records.network.record.vni());
  return std::max({revision, get_history_revision(),
                   endpoint != nullptr ? endpoint->mod_revision : 0,
                   change != nested_change_revisions_.end() ? change->second : 0});
}

void NetworkIndex::fill_network(const TunnelRecords& records, proto::TunnelSpec& spec) const {
  const proto::NetworkRecord& record = records.network.record;
  proto::NetworkRecord& network = *spec.mutable_network();
  network.set_vni(record.vni());
  network.set_uid(record.uid());
  network.set_tenant(record.tenant());
  network.set_gateway_mac(record.gateway_mac());
  network.set_frontend_group(record.frontend_group());
  network.set_allows_transit(record.allows_transit() && !has_excluded_former_lease(records));
  // Transit, BGP and an endpoint's routes widen the selectors of child SAs. Selectors that follow
  // the routes exclude no route, but may exclude an address pool.
  const proto::RemoteEndpointRecord* endpoint = state_.endpoints.find_record(record.vni());
  if (endpoint != nullptr && has_transit_selectors(records) && !has_bgp(records.tunnel.record)) {
    *spec.mutable_address_pools() = endpoint->address_pools();
    for (const IpPrefix& prefix : list_selector_prefixes(record))
      *network.add_selectors() = to_proto(prefix);
  } else if (record.allows_transit() || records.tunnel.record.has_remote_session() ||
             has_bgp(records.tunnel.record)) {
    *network.mutable_selectors() = record.selectors();
  }
  if (!network.selectors().empty()) {
    for (const auto& [address, subnet] : list_inside_addresses(records.tunnel.record)) {
      *network.add_selectors() =
          to_proto(IpPrefix{address, static_cast<std::uint8_t>(address.get_bit_count())});
    }
  }
  if (ike::may_host_service_peer(record, records.tunnel.record)) {
    network.set_service_address(record.service_address());
    if (!network.selectors().empty()) {
      *network.add_selectors() = to_proto(IpPrefix{to_ip_address(record.service_address()), 32});
    }
  }
  if (record.routes_size() <= max_inline_route_count) {
    *network.mutable_routes() = record.routes();
  } else {
    *spec.mutable_vtep_routes() = get_version(records.network, proto::ROUTE_TABLE_KIND_VTEP);
  }
  fill_tunnel_prefixes(records, spec);
  const auto table = tunnel_tables_.find(record.vni());
  if (table == tunnel_tables_.end() || table->second.is_empty()) return;
  if (record.allows_transit() || !records.tunnel.record.inside_addresses().empty() ||
      absl::c_any_of(records.tunnel.record.remote_prefixes(), [&](const proto::IpPrefix& prefix) {
        return table->second.has_longer_prefix_within(to_ip_prefix(prefix));
      })) {
    *spec.mutable_tunnel_routes() = get_version(records.network, proto::ROUTE_TABLE_KIND_TUNNEL);
  }
}

std::vector<IpPrefix> NetworkIndex::list_selector_prefixes(
    const proto::NetworkRecord& network) const {
  const auto entry = selectors_.find(network.vni());
  return entry != selectors_.end() ? entry->second.prefixes : ike::list_selector_prefixes(network);
}

bool NetworkIndex::has_excluded_former_lease(const TunnelRecords& records) const {
  if (!records.tunnel.record.has_remote_session()) return false;
  const auto* endpoint = state_.endpoints.find_record(records.network.record.vni());
  if (endpoint == nullptr) return false;
  return absl::c_any_of(records.tunnel.record.remote_prefixes(), [&](const proto::IpPrefix& lease) {
    const auto contains_lease = [&](const IpPrefix& prefix) {
      return prefix.contains(to_ip_address(lease.address()));
    };
    return std::ranges::none_of(endpoint->address_pools(), contains_lease, to_ip_prefix) &&
           std::ranges::none_of(list_selector_prefixes(records.network.record), contains_lease);
  });
}

std::optional<proto::RouteTableUpdate> NetworkIndex::create_update(
    const proto::RouteTableVersion& known_version) {
  const Vni vni = known_version.vni();
  const bool is_vtep_table = known_version.kind() == proto::ROUTE_TABLE_KIND_VTEP;
  const auto* network = state_.networks.find_entry(vni);
  if (network == nullptr || network->create_revision != known_version.network_create_revision() ||
      (!is_vtep_table && !tunnel_tables_.contains(vni))) {
    return std::nullopt;
  }
  proto::RouteTableUpdate update;
  *update.mutable_version() = get_version(*network, known_version.kind());
  const Revision known_revision = known_version.revision();
  if (known_revision >= update.version().revision()) return std::nullopt;

  const auto [table, is_new] =
      (is_vtep_table ? vtep_tables_ : tunnel_tables_).try_emplace(vni, network->mod_revision);
  if (is_new) table->second.replace_routes(network->record, network->mod_revision);
  table->second.fill_update(known_revision >= get_history_revision() ? known_revision : 0, update);
  return update;
}

void NetworkIndex::handle_network_change(Vni vni, const Stored<proto::NetworkRecord>* network) {
  coverages_.erase(vni);
  if (network == nullptr) transit_selector_revisions_.erase(vni);
  // A snapshot may hide a change and its reversal.
  if (network == nullptr || network->mod_revision <= state_.get_snapshot_revision()) {
    selectors_.erase(vni);
    vtep_tables_.erase(vni);
    return;
  }
  if (const auto entry = selectors_.find(vni); entry != selectors_.end()) {
    std::vector<IpPrefix> prefixes = ike::list_selector_prefixes(network->record);
    const bool allows_transit = network->record.allows_transit();
    std::vector<std::string> addresses = list_service_addresses(network->record);
    if (prefixes != entry->second.prefixes || allows_transit != entry->second.allows_transit ||
        addresses != entry->second.service_addresses) {
      entry->second = {std::move(prefixes), network->mod_revision, allows_transit,
                       std::move(addresses)};
    }
  }
  if (const auto table = vtep_tables_.find(vni); table != vtep_tables_.end()) {
    table->second.replace_routes(network->record, network->mod_revision);
  }
}

void NetworkIndex::handle_tunnel_change(const Stored<proto::TunnelRecord>* previous,
                                        const Stored<proto::TunnelRecord>* current) {
  if (has_routes(previous)) {
    if (has_routes(current) && have_equal_routes(previous->record, current->record)) return;
    change_tunnel_routes(previous->record, /*is_addition=*/false);
    nested_change_revisions_.erase(previous->record.index());
  }
  if (has_routes(current)) change_tunnel_routes(current->record, /*is_addition=*/true);
}

void NetworkIndex::change_tunnel_routes(const proto::TunnelRecord& tunnel, bool is_addition) {
  const Revision revision = state_.get_revision();
  VersionedRouteTable& table = tunnel_tables_.try_emplace(tunnel.vni(), revision).first->second;
  for (const proto::IpPrefix& message : tunnel.remote_prefixes()) {
    const IpPrefix prefix = to_ip_prefix(message);
    RouteTarget target = table.get_target(prefix);
    auto& indexes = target.tunnel_indexes;
    indexes.erase(std::remove(indexes.begin(), indexes.end(), tunnel.index()), indexes.end());
    if (is_addition) indexes.push_back(tunnel.index());
    target.is_shared = !indexes.empty() && tunnel.route_priority() != 0;
    table.set_target(prefix, target, revision);
    if (revision > start_revision_) mark_covering_tunnels(table, prefix);
  }
  NetworkTunnels& tunnels = network_tunnels_[tunnel.vni()];
  const bool had_bgp = !tunnels.bgp_indexes.empty();
  if (is_addition) {
    tunnels.indexes.insert(tunnel.index());
    if (has_bgp(tunnel)) tunnels.bgp_indexes.insert(tunnel.index());
  } else {
    tunnels.indexes.erase(tunnel.index());
    tunnels.bgp_indexes.erase(tunnel.index());
  }
  if (revision > start_revision_) {
    if (had_bgp == tunnels.bgp_indexes.empty()) mark_network_tunnels(tunnel.vni());
    // Any learned prefix may contain a remote prefix. Specs name the pools instead of the leases.
    if (!tunnel.has_remote_session() && !tunnel.remote_prefixes().empty()) {
      for (const TunnelIndex index : tunnels.bgp_indexes) mark_tunnel(index);
    }
  }
  update_office_summaries(tunnel.vni());
  if (revision > start_revision_) mark_transit_tunnels(tunnel);
  if (tunnels.indexes.empty()) {
    tunnel_tables_.erase(tunnel.vni());
    network_tunnels_.erase(tunnel.vni());
  }
}

// A worker passes a packet without a route to a front end. So it needs to know a remote prefix only
// if that lies within a route.
void NetworkIndex::mark_transit_tunnels(const proto::TunnelRecord& changed_tunnel) {
  const proto::NetworkRecord* network = state_.networks.find_record(changed_tunnel.vni());
  if (network == nullptr || !network->allows_transit()) return;
  const auto [entry, is_new] = coverages_.try_emplace(network->vni());
  Coverage& coverage = entry->second;
  if (is_new) {
    std::vector<IpPrefix> routes;
    for (const auto& route : network->routes()) routes.push_back(to_ip_prefix(route.prefix()));
    coverage = {list_outermost_prefixes(ike::list_selector_prefixes(*network)),
                list_outermost_prefixes(std::move(routes))};
  }
  const bool is_office = !changed_tunnel.has_remote_session();
  bool changes_selectors = false;
  bool changes_routes = false;
  for (const IpPrefix& prefix : list_office_prefixes(changed_tunnel)) {
    changes_selectors |= is_office && find_covering_prefix(coverage.selectors, prefix) == nullptr;
    changes_routes |= find_covering_prefix(coverage.routes, prefix) != nullptr;
  }
  if (changes_selectors) transit_selector_revisions_[network->vni()] = state_.get_revision();
  if (changes_selectors || changes_routes) mark_network_tunnels(network->vni());
}

// The mirror has already applied the whole update, so one computation serves all of its changes.
void NetworkIndex::update_office_summaries(Vni vni) {
  const Revision revision = state_.get_revision();
  NetworkTunnels& tunnels = network_tunnels_.at(vni);
  if (std::exchange(tunnels.summary_revision, revision) == revision) return;
  std::vector<IpPrefix> summaries =
      ike::summarize_office_prefixes(state_.get_transit_prefixes().get_office_prefixes(vni));
  if (summaries == tunnels.office_summaries) return;
  tunnels.office_summaries = std::move(summaries);
  if (revision > start_revision_) mark_network_tunnels(vni);
}

void NetworkIndex::fill_tunnel_prefixes(const TunnelRecords& records,
                                        proto::TunnelSpec& spec) const {
  const Vni vni = records.network.record.vni();
  if (const auto tunnels = network_tunnels_.find(vni); tunnels != network_tunnels_.end()) {
    // A device may announce any address.
    const NetworkTunnels& offices = tunnels->second;
    for (const IpPrefix& prefix :
         offices.bgp_indexes.empty() ? offices.office_summaries : ike::list_default_prefixes()) {
      *spec.add_tunnel_prefixes() = to_proto(prefix);
    }
  }
  if (const proto::RemoteEndpointRecord* endpoint = state_.endpoints.find_record(vni)) {
    spec.mutable_tunnel_prefixes()->MergeFrom(endpoint->address_pools());
    if (has_bgp(records.tunnel.record)) *spec.mutable_address_pools() = endpoint->address_pools();
  }
}

// A tunnel that the same update adds later has a new spec anyway.
void NetworkIndex::mark_network_tunnels(Vni vni) {
  const Revision revision = state_.get_revision();
  NetworkTunnels& tunnels = network_tunnels_.at(vni);
  if (std::exchange(tunnels.marked_revision, revision) == revision) return;
  for (const TunnelIndex index : tunnels.indexes) mark_tunnel(index);
}

void NetworkIndex::mark_tunnel(TunnelIndex index) {
  const Revision revision = state_.get_revision();
  if (std::exchange(nested_change_revisions_[index], revision) != revision) {
    handle_nested_change_(index);
  }
}

void NetworkIndex::mark_covering_tunnels(const VersionedRouteTable& table, IpPrefix prefix) {
  while (prefix.length > 0) {
    prefix.address = prefix.address.fill_host_bits(--prefix.length, false);
    for (const TunnelIndex index : table.get_target(prefix).tunnel_indexes) mark_tunnel(index);
  }
}

Revision NetworkIndex::get_history_revision() const {
  return std::max(start_revision_, state_.get_snapshot_revision());
}

proto::RouteTableVersion NetworkIndex::get_version(const Stored<proto::NetworkRecord>& network,
                                                   proto::RouteTableKind kind) const {
  const Vni vni = network.record.vni();
  proto::RouteTableVersion version;
  version.set_vni(vni);
  version.set_network_create_revision(network.create_revision);
  version.set_network_uid(network.record.uid());
  version.set_kind(kind);
  version.set_revision(
      kind == proto::ROUTE_TABLE_KIND_VTEP
          ? network.mod_revision
          : std::max(tunnel_tables_.at(vni).get_revision(), get_history_revision()));
  return version;
}

}  // namespace ipsecgw
