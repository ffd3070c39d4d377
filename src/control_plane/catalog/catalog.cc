#include "control_plane/catalog/catalog.h"

#include <absl/numeric/int128.h>

#include "control_plane/catalog/field_update.h"
#include "control_plane/catalog/not_found_error.h"
#include "control_plane/catalog/record_rules.h"
#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/bgp_settings.h"
#include "control_plane/store/gateway_id.h"
#include "control_plane/store/route_edits.h"
#include "control_plane/store/verified_identities.h"
#include "shared/common/nested_prefixes.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

// Returns the packet rate that keeps the packet size of previous at bits_per_second.
std::uint64_t scale_packet_rate(const proto::Rate& previous, std::uint64_t bits_per_second) {
  // The default is rounded up, and scaling it would multiply that error.
  if (previous.bits_per_second() == 0 ||
      previous.packets_per_second() == get_default_packet_rate(previous.bits_per_second())) {
    return get_default_packet_rate(bits_per_second);
  }
  const absl::uint128 product = absl::uint128(previous.packets_per_second()) * bits_per_second;
  const absl::uint128 scaled = (product - 1) / previous.bits_per_second() + 1;
  // The bound keeps the sum over all tunnels within 64 bits.
  return static_cast<std::uint64_t>(std::min<absl::uint128>(scaled, bits_per_second));
}

// name is that of the tunnel, or of the endpoint whose template it is.
Expected<void> check_peak_rate(const proto::TenantRecord& tenant, const proto::TunnelRecord& tunnel,
                               const std::string& name) {
  RETURN_IF_ERROR(check_tunnel_fields(tunnel));
  const std::uint64_t peak_rate = tunnel.peak_bits_per_second();
  if (tenant.has_max_peak_rate() && (peak_rate == 0 || peak_rate > tenant.max_peak_rate())) {
    return make_error(ErrorCode::quota_exceeded,
                      "tenant '{}' would exceed its quota: max_peak_rate is {}, and the peak_rate "
                      "of '{}' would be {}",
                      tenant.name(), format_bit_rate(tenant.max_peak_rate()), name,
                      peak_rate == 0 ? "unlimited" : format_bit_rate(peak_rate));
  }
  return {};
}

// Generated device configurations name the tenant only by the certificate's first name.
Expected<void> check_gateway_name(const proto::TenantRecord& tenant) {
  const auto& names = tenant.gateway_certificate().names();
  if (names.empty()) return {};
  if (has_verified_identity(tenant, ike::get_lookup_key(names[0]))) return {};
  return make_field_error(ErrorCode::failed_precondition, "gateway_certificate",
                          "its name {} must be in verified_identities, which an operator sets",
                          ike::to_string(names[0]));
}

// The gateway accepts whatever a BGP tunnel's child SAs cover, so only a handshake widens them.
bool widens_bgp_selectors(const proto::TunnelRecord& previous, const proto::TunnelRecord& tunnel) {
  const auto is_new_family = [&](const proto::InsideAddress& inside) {
    return std::ranges::none_of(previous.inside_addresses(), [&](const auto& other) {
      return other.address().size() == inside.address().size();
    });
  };
  return has_bgp(tunnel) &&
         (!has_bgp(previous) || std::ranges::any_of(tunnel.inside_addresses(), is_new_family));
}

Expected<void> check_distinct_as_numbers(const proto::NetworkRecord& network,
                                         const proto::TunnelRecord& tunnel,
                                         std::string_view field) {
  if (tunnel.bgp_peer_as() != get_bgp_local_as(network)) return {};
  return make_field_error(ErrorCode::invalid_argument, field,
                          "{} would be both the network's bgp_local_as and the bgp_peer_as of "
                          "tunnel '{}', and the gateway speaks only external BGP",
                          tunnel.bgp_peer_as(), tunnel.name());
}

}  // namespace

void preserve_packet_size(const proto::Rate& original, const proto::Rate& values,
                          proto::Rate& rate) {
  if (values.packets_per_second() != 0) return;
  if (rate.bits_per_second() == 0) rate.clear_packets_per_second();
  if (values.bits_per_second() != 0) {
    rate.set_packets_per_second(scale_packet_rate(original, values.bits_per_second()));
  }
}

Catalog::Catalog(const ClusterState& state, const TokenCatalog& tokens,
                 TunnelIndexAllocator indexes)
    : state_(state), tokens_(tokens), indexes_(std::move(indexes)) {
  subscription_ = state.tunnels.add_listener(
      [this](TunnelIndex index, const auto* previous, const auto* current) {
        if (current != nullptr || deleted_indexes_.erase(index) == 0) return;
        const std::string& tenant = previous->record.tenant();
        indexes_.release_index(index, tenants_.contains(tenant) ? tenant : "");
      });
}

void Catalog::load_tenant(const proto::TenantRecord& record) {
  tenants_[record.name()].record = record;
}

void Catalog::load_network(const proto::NetworkRecord& record) {
  vnis_[{record.tenant(), record.name()}] = record.vni();
  Network& network = networks_[record.vni()];
  network.record = record;
  network.routes = NetworkRoutes(record);
}

void Catalog::load_tunnel(const proto::TunnelRecord& record) {
  indexes_.take_index(record.index());
  if (record.is_deleted()) {
    deleted_indexes_.insert(record.index());
    return;
  }
  // The mirror changes while a dry run loads it, so a name can occur under two indexes.
  const QualifiedName name{record.tenant(), record.name()};
  if (tunnels_.contains(name)) extract_tunnel(name);
  insert_tunnel(record);
}

void Catalog::unload_tenant(const std::string& name) {
  tenants_.at(name).record.Clear();
  erase_unused_tenant(name);
}

void Catalog::unload_network(const proto::NetworkRecord& record) {
  vnis_.erase({record.tenant(), record.name()});
  Network& network = networks_.at(record.vni());
  network.record.Clear();
  network.routes = {};
  erase_unused_network(record.vni());
}

void Catalog::unload_tunnel(const proto::TunnelRecord& record) {
  indexes_.release_index(record.index(), /*tenant=*/"");
  deleted_indexes_.erase(record.index());
  const auto tunnel = tunnels_.find({record.tenant(), record.name()});
  if (tunnel == tunnels_.end() || tunnel->second.index() != record.index()) return;
  extract_tunnel({record.tenant(), record.name()});
  erase_unused_tenant(record.tenant());
  erase_unused_network(record.vni());
}

void Catalog::erase_unused_tenant(const std::string& name) {
  const Tenant& tenant = tenants_.at(name);
  if (!tenant.record.name().empty() || tenant.usage.tunnel_count > 0) return;
  tenants_.erase(name);
  indexes_.remove_tenant(name);
}

void Catalog::erase_unused_network(Vni vni) {
  const Network& network = networks_.at(vni);
  if (network.record.vni() == 0 && network.tunnels.empty()) networks_.erase(vni);
}

Expected<Change> Catalog::create_tenant(const proto::TenantRecord& tenant,
                                        SharedAdmission admit_commitment) {
  RETURN_IF_ERROR(check_gateway_name(tenant));
  RETURN_IF_ERROR(check_tenant_fields(tenant));
  if (tenants_.contains(tenant.name())) {
    return make_field_error(ErrorCode::already_exists, "name", "tenant '{}' already exists",
                            tenant.name());
  }
  RETURN_IF_ERROR(admit_commitment(tenant.name(), SharedCommitment::from_record(tenant)));
  load_tenant(tenant);
  Change change{.kind = ChangeKind::creation};
  state_.tenants.add_put(change.transaction, tenant.name(), tenant);
  return change;
}

Expected<Change> Catalog::update_tenant(const proto::UpdateTenantRequest& request,
                                        const EndpointsByVni& endpoints,
                                        SharedAdmission admit_commitment) {
  const std::string& name = request.tenant().name();
  RETURN_IF_ERROR(check_tenant_exists(name));
  Tenant& tenant = tenants_.at(name);
  ASSIGN_OR_RETURN(proto::TenantRecord record,
                   replace_fields(tenant.record, request.tenant(), request.paths()));
  RETURN_IF_ERROR(check_quotas(record, tenant.usage, tokens_.has_writable_token(name)));
  RETURN_IF_ERROR(check_gateway_name(record));
  if (record.max_peak_rate() != tenant.record.max_peak_rate()) {
    RETURN_IF_ERROR(check_peak_rates(record, endpoints));
  }
  if (record.has_committed_rate()) {
    preserve_packet_size(tenant.record.committed_rate(), request.tenant().committed_rate(),
                         *record.mutable_committed_rate());
  }
  RETURN_IF_ERROR(check_tenant_fields(record));
  RETURN_IF_ERROR(admit_commitment(name, make_shared_commitment({record, tenant.usage})));
  tenant.record = std::move(record);
  Change change;
  state_.tenants.add_put(change.transaction, name, tenant.record);
  return change;
}

Expected<Change> Catalog::delete_tenant(const std::string& name) {
  RETURN_IF_ERROR(check_tenant_exists(name));
  const auto network = vnis_.lower_bound({name, ""});
  if (network != vnis_.end() && network->first.tenant == name) {
    return make_error(ErrorCode::failed_precondition, "tenant '{}' still has network '{}'", name,
                      network->first.name);
  }
  // A tunnel outlives a network whose record is damaged.
  const auto tunnel = tunnels_.lower_bound({name, ""});
  if (tunnel != tunnels_.end() && tunnel->first.tenant == name) {
    return make_error(ErrorCode::failed_precondition, "tenant '{}' still has tunnel '{}'", name,
                      tunnel->first.name);
  }
  tenants_.erase(name);
  indexes_.remove_tenant(name);
  Change change;
  state_.tenants.add_delete(change.transaction, name);
  return change;
}

Expected<Change> Catalog::create_network(const proto::NetworkRecord& network) {
  RETURN_IF_ERROR(check_tenant_exists(network.tenant()));
  if (vnis_.contains({network.tenant(), network.name()})) {
    return make_field_error(ErrorCode::already_exists, "name", "network '{}/{}' already exists",
                            network.tenant(), network.name());
  }
  if (!is_vni_available(network.vni(), network.tenant())) {
    return make_field_error(ErrorCode::already_exists, "vni", "another network has VNI {}",
                            network.vni());
  }
  load_network(network);
  Change change{.kind = ChangeKind::creation,
                .parent_key = state_.tenants.get_condition(network.tenant()).key};
  state_.networks.add_put(change.transaction, network.vni(), network);
  return change;
}

Expected<Change> Catalog::update_network(
    const proto::UpdateNetworkRequest& request,
    absl::FunctionRef<Expected<void>(const proto::NetworkRecord&)> admit_group) {
  ASSIGN_OR_RETURN(const Vni vni, find_vni({request.network().tenant(), request.network().name()}));
  Network& network = networks_.at(vni);
  proto::NetworkRecord original = network.record;
  apply_route_edits(network.routes.get_edits(), original);
  ASSIGN_OR_RETURN(const proto::NetworkRecord record,
                   replace_fields(std::move(original), request.network(), request.paths()));
  RETURN_IF_ERROR(check_routes(network, record.routes()));
  if (record.bgp_local_as() != network.record.bgp_local_as()) {
    for (const auto& [index, tunnel] : network.tunnels) {
      RETURN_IF_ERROR(check_distinct_as_numbers(record, *tunnel, "bgp_local_as"));
    }
  }
  if (record.frontend_group() != network.record.frontend_group() ||
      record.allows_transit() != network.record.allows_transit()) {
    RETURN_IF_ERROR(admit_group(record));
  }
  load_network(record);
  return store_network(network);
}

Expected<void> Catalog::check_routes(const Network& network, const RouteMessages& routes) {
  for (const proto::VxlanRoute& route : routes) {
    if (!network.tunnels_by_remote_prefix.contains(to_ip_prefix(route.prefix()))) continue;
    return make_field_error(ErrorCode::already_exists, "routes",
                            "{} is also a remote prefix of a tunnel of the network",
                            to_ip_prefix(route.prefix()).to_string());
  }
  return {};
}

Expected<Change> Catalog::change_routes(const proto::ChangeRoutesRequest& request, bool may_defer) {
  constexpr std::size_t max_edit_count = 256;
  ASSIGN_OR_RETURN(const Vni vni, find_vni({request.network().tenant(), request.network().name()}));
  Network& network = networks_.at(vni);
  RETURN_IF_ERROR(network.routes.check_change(request));
  RETURN_IF_ERROR(check_routes(network, request.added_routes()));
  network.routes.apply_change(request);
  if (!may_defer || network.routes.count_edits() > max_edit_count) {
    network.routes.merge_edits(network.record);
    return store_network(network);
  }
  network.has_stored_edits = true;
  Change change;
  state_.route_edits.add_put(change.transaction, vni, network.routes.get_edits());
  return change;
}

std::optional<Change> Catalog::merge_route_edits(Vni vni) {
  const auto entry = networks_.find(vni);
  if (entry == networks_.end() || !entry->second.has_stored_edits) return std::nullopt;
  entry->second.routes.merge_edits(entry->second.record);
  return store_network(entry->second);
}

Change Catalog::store_network(Network& network) {
  const Vni vni = network.record.vni();
  Change change;
  state_.networks.add_put(change.transaction, vni, network.record);
  if (std::exchange(network.has_stored_edits, false))
    state_.route_edits.add_delete(change.transaction, vni);
  return change;
}

Expected<Change> Catalog::delete_network(const QualifiedName& name) {
  ASSIGN_OR_RETURN(const Vni vni, find_vni(name));
  const auto& tunnels = networks_.at(vni).tunnels;
  if (!tunnels.empty()) {
    return make_error(ErrorCode::failed_precondition, "network '{}/{}' still has tunnel '{}'",
                      name.tenant, name.name, tunnels.begin()->second->name());
  }
  Change change;
  if (networks_.at(vni).has_stored_edits) state_.route_edits.add_delete(change.transaction, vni);
  vnis_.erase(name);
  networks_.erase(vni);
  state_.networks.add_delete(change.transaction, vni);
  return change;
}

Expected<proto::TunnelRecord> Catalog::prepare_tunnel(const proto::CreateTunnelRequest& request) {
  proto::TunnelRecord tunnel = request.tunnel();
  ASSIGN_OR_RETURN(const Vni vni, find_vni({tunnel.tenant(), request.network()}));
  if (tunnels_.contains({tunnel.tenant(), tunnel.name()})) {
    return make_field_error(ErrorCode::already_exists, "name", "tunnel '{}/{}' already exists",
                            tunnel.tenant(), tunnel.name());
  }
  tunnel.set_vni(vni);
  RETURN_IF_ERROR(check_tunnel(tunnel));
  const std::optional<TunnelIndex> index = indexes_.select_index(tunnel.tenant());
  if (!index) {
    return make_error(ErrorCode::resource_exhausted, "the cluster has its maximum of {} tunnels",
                      max_tunnel_index);
  }
  tunnel.set_index(*index);
  if (tunnel.gateway_id().empty()) {
    tunnel.set_gateway_id(
        make_gateway_id(GatewayIdKind::tunnel, *index, tunnel.uid(), tunnel.tenant()));
  }
  if (gateway_ids_.contains(tunnel.gateway_id())) {
    return make_duplicate_gateway_id_error(tunnel.gateway_id());
  }
  return tunnel;
}

Change Catalog::create_tunnel(const proto::TunnelRecord& tunnel) {
  indexes_.take_index(tunnel.index());
  insert_tunnel(tunnel);
  Change change{.kind = ChangeKind::creation,
                .parent_key = state_.networks.get_condition(tunnel.vni()).key};
  state_.tunnels.add_put(change.transaction, tunnel.index(), tunnel);
  return change;
}

Expected<proto::TunnelRecord> Catalog::prepare_update(const proto::UpdateTunnelRequest& request) {
  const QualifiedName name{request.tunnel().tenant(), request.tunnel().name()};
  RETURN_IF_ERROR(find_tunnel_index(name));
  ASSIGN_OR_RETURN(proto::TunnelRecord tunnel,
                   replace_fields(tunnels_.at(name), request.tunnel(), request.paths()));
  preserve_packet_size(tunnels_.at(name).committed_rate(), request.tunnel().committed_rate(),
                       *tunnel.mutable_committed_rate());
  if (widens_bgp_selectors(tunnels_.at(name), tunnel))
    tunnel.set_reset_count(tunnel.reset_count() + 1);
  RETURN_IF_ERROR(check_replacement(tunnel));
  return tunnel;
}

Expected<void> Catalog::check_replacement(const proto::TunnelRecord& tunnel) {
  const proto::TunnelRecord original = extract_tunnel({tunnel.tenant(), tunnel.name()});
  Expected<void> status = check_tunnel(tunnel);
  insert_tunnel(original);
  return status;
}

Change Catalog::update_tunnel(const proto::TunnelRecord& tunnel) {
  extract_tunnel({tunnel.tenant(), tunnel.name()});
  insert_tunnel(tunnel);
  Change change;
  state_.tunnels.add_put(change.transaction, tunnel.index(), tunnel);
  return change;
}

Expected<TunnelIndex> Catalog::find_tunnel_index(const QualifiedName& name) const {
  RETURN_IF_ERROR(check_tenant_exists(name.tenant));
  const auto tunnel = tunnels_.find(name);
  if (tunnel == tunnels_.end()) return make_not_found_error("tunnel", name);
  return tunnel->second.index();
}

Change Catalog::delete_tunnel(const QualifiedName& name) {
  proto::TunnelRecord tunnel = extract_tunnel(name);
  deleted_indexes_.insert(tunnel.index());
  tunnel.set_is_deleted(true);
  if (const auto tenant = tenants_.find(name.tenant); tenant != tenants_.end()) {
    tunnel.set_tenant_uid(tenant->second.record.uid());
  }
  Change change;
  state_.tunnels.add_put(change.transaction, tunnel.index(), tunnel);
  return change;
}

Expected<void> Catalog::check_remote_prefix(const Network& network,
                                            const proto::TunnelRecord& tunnel,
                                            const IpPrefix& prefix) {
  constexpr std::size_t max_sharing_tunnel_count = 8;
  if (network.routes.get_vteps().contains(prefix)) {
    return make_field_error(ErrorCode::already_exists, "remote_prefixes",
                            "{} is also the prefix of a route of the network", prefix.to_string());
  }
  const auto& tunnels = network.tunnels_by_remote_prefix;
  const auto other = tunnels.find(prefix);
  if (other != tunnels.end() &&
      (tunnel.route_priority() == 0 || other->second->route_priority() == 0)) {
    return make_field_error(ErrorCode::already_exists, "remote_prefixes",
                            "{} is also a prefix of tunnel '{}' in the same network; tunnels share "
                            "a prefix only if each has a route_priority",
                            prefix.to_string(), other->second->name());
  }
  if (tunnels.count(prefix) >= max_sharing_tunnel_count) {
    return make_field_error(ErrorCode::already_exists, "remote_prefixes",
                            "{} has the maximum of {} tunnels", prefix.to_string(),
                            max_sharing_tunnel_count);
  }
  return {};
}

Expected<void> Catalog::check_bgp_settings(const Network& network,
                                           const proto::TunnelRecord& tunnel) {
  if (!has_bgp(tunnel)) return {};
  RETURN_IF_ERROR(check_distinct_as_numbers(network.record, tunnel, "bgp_peer_as"));
  const std::uint32_t quota = get_bgp_prefix_quota(tunnel);
  if (network.reserved_bgp_prefix_count + quota <= network_bgp_prefix_quota) return {};
  return make_field_error(ErrorCode::quota_exceeded, "bgp_max_prefixes",
                          "is {}, and the network's other tunnels reserve {} of its {} learned "
                          "prefixes; lower it here or on another tunnel",
                          quota, network.reserved_bgp_prefix_count, network_bgp_prefix_quota);
}

Expected<void> Catalog::check_endpoint(const proto::RemoteEndpointRecord& endpoint) const {
  RETURN_IF_ERROR(check_tenant_exists(endpoint.tenant()));
  const Network& network = networks_.at(endpoint.vni());
  // In address order, the prefixes within a pool follow it directly.
  for (const proto::IpPrefix& message : endpoint.address_pools()) {
    const IpPrefix pool = to_ip_prefix(message);
    const auto route = network.routes.get_vteps().lower_bound(pool);
    if (route != network.routes.get_vteps().end() && is_prefix_within(route->first, pool)) {
      return make_field_error(ErrorCode::already_exists, "address_pools",
                              "{} contains the network's route {}", pool.to_string(),
                              route->first.to_string());
    }
    const auto& tunnels = network.tunnels_by_remote_prefix;
    for (auto entry = tunnels.lower_bound(pool);
         entry != tunnels.end() && is_prefix_within(entry->first, pool); ++entry) {
      const auto& [prefix, tunnel] = *entry;
      if (tunnel->has_remote_session()) continue;
      return make_field_error(ErrorCode::already_exists, "address_pools",
                              "{} contains {} of tunnel '{}'", pool.to_string(), prefix.to_string(),
                              tunnel->name());
    }
  }
  return check_peak_rate(tenants_.at(endpoint.tenant()).record, endpoint.tunnel_template(),
                         endpoint.name());
}

Expected<void> Catalog::check_peak_rates(const proto::TenantRecord& tenant,
                                         const EndpointsByVni& endpoints) const {
  for (auto entry = vnis_.lower_bound({tenant.name(), ""});
       entry != vnis_.end() && entry->first.tenant == tenant.name(); ++entry) {
    if (const auto endpoint = endpoints.find(entry->second); endpoint != endpoints.end()) {
      RETURN_IF_ERROR(
          check_peak_rate(tenant, endpoint->second.tunnel_template(), endpoint->second.name()));
    }
  }
  for (auto entry = tunnels_.lower_bound({tenant.name(), ""});
       entry != tunnels_.end() && entry->first.tenant == tenant.name(); ++entry) {
    RETURN_IF_ERROR(check_peak_rate(tenant, entry->second, entry->first.name));
  }
  return {};
}

SharedCommitment Catalog::get_shared_commitment(const std::string& tenant) const {
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? SharedCommitment{} : make_shared_commitment(entry->second);
}

SharedCommitment Catalog::make_shared_commitment(const Tenant& tenant) const {
  SharedCommitment commitment = SharedCommitment::from_record(tenant.record);
  if (commitment.is_empty()) return commitment;
  commitment.tier = tenant.usage.committed.get_tier();
  const std::string& name = tenant.record.name();
  for (auto entry = vnis_.lower_bound({name, ""});
       entry != vnis_.end() && entry->first.tenant == name; ++entry) {
    commitment.add_network(get_network(entry->second));
  }
  return commitment;
}

Rate Catalog::get_required_headroom(const proto::TunnelRecord& tunnel) const {
  const Tenant& tenant = tenants_.at(tunnel.tenant());
  QuotaUsage usage = tenant.usage;
  const auto previous = tunnels_.find({tunnel.tenant(), tunnel.name()});
  if (previous != tunnels_.end()) usage.remove_tunnel(previous->second);
  usage.add_tunnel(tunnel);
  // The tenant's tunnels may exceed the limit without any request of its own, as after its first
  // token. They must not lock out its users, whose sessions still cannot fill the cluster.
  if (tunnel.has_remote_session()) usage.committed = usage.session_committed;
  return compute_quota_headroom(tenant.record, usage, tokens_.has_writable_token(tunnel.tenant()));
}

Expected<void> Catalog::check_tenant_exists(const std::string& name) const {
  if (!tenants_.contains(name)) return make_not_found_error("tenant", name);
  return {};
}

Expected<void> Catalog::check_token(const proto::TokenRecord& token) const {
  if (token.tenant().empty()) return {};
  RETURN_IF_ERROR(check_tenant_exists(token.tenant()));
  if (token.is_read_only()) return {};
  const Tenant& tenant = tenants_.at(token.tenant());
  return check_quotas(tenant.record, tenant.usage, /*has_writable_token=*/true);
}

bool Catalog::is_vni_available(Vni vni, const std::string& tenant) const {
  const auto network = networks_.find(vni);
  if (network == networks_.end()) return true;
  const auto& tunnels = network->second.tunnels;
  const proto::RemoteEndpointRecord* endpoint = state_.endpoints.find_record(vni);
  return network->second.record.tenant().empty() &&
         (tunnels.empty() || tunnels.begin()->second->tenant() == tenant) &&
         (endpoint == nullptr || endpoint->tenant() == tenant);
}

std::set<TunnelIndex> Catalog::list_tunnel_indexes(Vni vni) const {
  std::set<TunnelIndex> indexes;
  for (const auto& [index, tunnel] : networks_.at(vni).tunnels) indexes.insert(index);
  return indexes;
}

std::vector<QualifiedName> Catalog::list_sessions(Vni vni, std::size_t max_count) const {
  std::vector<QualifiedName> names;
  const auto network = networks_.find(vni);
  if (network == networks_.end()) return names;
  for (const auto& [index, tunnel] : network->second.tunnels) {
    if (names.size() == max_count) break;
    if (tunnel->has_remote_session()) names.push_back({tunnel->tenant(), tunnel->name()});
  }
  return names;
}

Expected<Vni> Catalog::find_vni(const QualifiedName& name) const {
  RETURN_IF_ERROR(check_tenant_exists(name.tenant));
  const auto iterator = vnis_.find(name);
  if (iterator == vnis_.end()) return make_not_found_error("network", name);
  return iterator->second;
}

Expected<void> Catalog::check_tunnel(const proto::TunnelRecord& tunnel) const {
  RETURN_IF_ERROR(check_peak_rate(tenants_.at(tunnel.tenant()).record, tunnel, tunnel.name()));
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    RETURN_IF_ERROR(check_remote_prefix(networks_.at(tunnel.vni()), tunnel, to_ip_prefix(prefix)));
  }
  RETURN_IF_ERROR(check_bgp_settings(networks_.at(tunnel.vni()), tunnel));
  const Tenant& tenant = tenants_.at(tunnel.tenant());
  QuotaUsage usage = tenant.usage;
  usage.add_tunnel(tunnel);
  return check_quotas(tenant.record, usage, tokens_.has_writable_token(tunnel.tenant()));
}

proto::TunnelRecord Catalog::extract_tunnel(const QualifiedName& name) {
  const proto::TunnelRecord& tunnel = tunnels_.at(name);
  tenants_.at(name.tenant).usage.remove_tunnel(tunnel);
  Network& network = networks_.at(tunnel.vni());
  network.tunnels.erase(tunnel.index());
  network.reserved_bgp_prefix_count -= get_bgp_prefix_quota(tunnel);
  for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
    auto& entries = network.tunnels_by_remote_prefix;
    entries.erase(std::find_if(entries.lower_bound(to_ip_prefix(prefix)), entries.end(),
                               [&](const auto& entry) { return entry.second == &tunnel; }));
  }
  gateway_ids_.erase(tunnel.gateway_id());
  return std::move(tunnels_.extract(name).mapped());
}

void Catalog::insert_tunnel(const proto::TunnelRecord& record) {
  gateway_ids_.insert(record.gateway_id());
  tenants_[record.tenant()].usage.add_tunnel(record);
  const proto::TunnelRecord& tunnel = tunnels_[{record.tenant(), record.name()}] = record;
  // A scheduler that is deposed while it loads may not know the network.
  Network& network = networks_[record.vni()];
  for (const proto::IpPrefix& prefix : record.remote_prefixes()) {
    network.tunnels_by_remote_prefix.emplace(to_ip_prefix(prefix), &tunnel);
  }
  network.tunnels[record.index()] = &tunnel;
  network.reserved_bgp_prefix_count += get_bgp_prefix_quota(record);
}

}  // namespace ipsecgw
