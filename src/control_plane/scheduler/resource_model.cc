#include "control_plane/scheduler/resource_model.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <google/protobuf/util/message_differencer.h>

#include "control_plane/catalog/not_found_error.h"
#include "control_plane/catalog/peak_rate_lock.h"
#include "control_plane/catalog/route_changes.h"

namespace ipsecgw {
namespace {

void copy_service(const proto::RemoteEndpointRecord& endpoint, proto::NetworkRecord& network) {
  network.set_service_address(endpoint.service_address());
  network.clear_service_peers();
  for (const proto::Endpoint& server : endpoint.radius_servers()) {
    network.add_service_peers(server.address());
  }
}

// An endpoint outlives a damaged record of its network.
proto::NetworkRecord add_network_service(proto::NetworkRecord network,
                                         const RemoteAccessCatalog& remote_access) {
  const auto endpoint = remote_access.get_endpoints().find(network.vni());
  if (endpoint != remote_access.get_endpoints().end() &&
      endpoint->second.tenant() == network.tenant()) {
    copy_service(endpoint->second, network);
  }
  return network;
}

// Whether the tunnel has an IKE SA whose stored state lacks its former_reauth_lifetime_seconds.
bool has_missed_former_lifetime(const ClusterState& state, const proto::TunnelRecord& tunnel) {
  const auto* session = state.sessions.find_entry(tunnel.index());
  if (tunnel.former_reauth_lifetime_seconds() == 0 || session == nullptr ||
      session->record.local_ike_spis().empty()) {
    return false;
  }
  const Revision policy_revision = session->record.policy_revision();
  const Revision revision = policy_revision != 0 ? policy_revision : session->mod_revision;
  return revision <= static_cast<Revision>(tunnel.reauth_lifetime_change_count()) &&
         revision < state.tunnels.get_condition(tunnel.index()).mod_revision;
}

// A restore into another store leaves a counter above that store's revisions, and no older IKE SA.
void clear_restored_former_lifetime(const ClusterState& state, proto::TunnelRecord& tunnel) {
  const auto* stored = state.tunnels.find_entry(tunnel.index());
  const std::uint64_t count = tunnel.reauth_lifetime_change_count();
  if (stored == nullptr || stored->record.reauth_lifetime_change_count() != count ||
      std::cmp_less_equal(count, stored->mod_revision)) {
    return;
  }
  tunnel.clear_former_reauth_lifetime_seconds();
  tunnel.clear_reauth_lifetime_change_count();
}

// The tunnel's shard may have had no controller while the previous value applied.
void preserve_reauth_lifetime(const ClusterState& state, const proto::TunnelRecord& previous,
                              proto::TunnelRecord& tunnel) {
  clear_restored_former_lifetime(state, tunnel);
  std::uint32_t former_seconds = previous.reauth_lifetime_seconds();
  const std::uint32_t seconds = tunnel.reauth_lifetime_seconds();
  if (former_seconds == 0 || (seconds != 0 && seconds <= former_seconds)) return;
  if (has_missed_former_lifetime(state, tunnel))
    former_seconds = std::min(former_seconds, tunnel.former_reauth_lifetime_seconds());
  tunnel.set_former_reauth_lifetime_seconds(former_seconds);
  tunnel.set_reauth_lifetime_change_count(
      std::max<std::uint64_t>(tunnel.reauth_lifetime_change_count() + 1, state.get_revision()));
}

// As make_table_scan(), for the values of one tenant's names.
template <typename Value, typename Visitor>
IncrementalJob::Phase make_tenant_scan(const std::map<QualifiedName, Value>& values,
                                       const std::string& tenant, Visitor visit_value) {
  return [&values, visit_value, last_name = QualifiedName{tenant, ""}]() mutable {
    const auto entry = values.upper_bound(last_name);
    if (entry == values.end() || entry->first.tenant != last_name.tenant) return false;
    last_name = entry->first;
    visit_value(entry->second);
    return true;
  };
}

// For a change of field that makes the tenant's shared commitment need more capacity.
Error attribute_refusal(const std::string& field, Error refusal) {
  refusal.field = field;
  refusal.message.insert(0, "the tenant's shared commitment would not fit: ");
  return refusal;
}

}  // namespace

QualifiedName to_qualified_name(const proto::ResourceName& name) {
  return {name.tenant(), name.name()};
}

ResourceModel::ResourceModel(const ModelContext& context, const PoolOptions& options,
                             Callbacks callbacks)
    : state_(context.state),
      callbacks_(std::move(callbacks)),
      tokens_(state_),
      catalog_(state_, tokens_, {context.random, options.tunnel_index_bits}),
      credentials_(context.master_key),
      peer_address_filter_(state_, context.peer_address_rules),
      remote_access_(state_, catalog_, std::bind_front(&ResourceModel::close_session, this)) {}

std::vector<IncrementalJob::Phase> ResourceModel::list_load_phases(const std::string& tenant) {
  const auto load = [this](const auto& record) { load_record(record); };
  if (tenant.empty()) {
    std::vector<IncrementalJob::Phase> phases{
        make_table_scan(state_.tokens, load),   make_table_scan(state_.tenants, load),
        make_table_scan(state_.networks, load), make_table_scan(state_.endpoints, load),
        make_table_scan(state_.users, load),    make_table_scan(state_.tunnels, load)};
    absl::c_move(list_final_load_phases(), std::back_inserter(phases));
    return phases;
  }

  if (const proto::TenantRecord* record = state_.tenants.find_record(tenant)) load(*record);
  const auto scan_entries = [&](const auto& table) {
    return make_tenant_scan(table.get_entries(), tenant,
                            [=](const auto& entry) { load(entry.record); });
  };
  const auto scan_names = [&](const auto& keys_by_name, const auto& table) {
    return make_tenant_scan(keys_by_name, tenant,
                            [=, &table](std::uint32_t key) { load(*table.find_record(key)); });
  };
  return {
      scan_entries(state_.tokens),
      make_tenant_scan(state_.get_networks_by_name(), tenant,
                       [this](Vni vni) { load_record(state_.find_edited_network(vni)->record); }),
      scan_names(state_.get_endpoints_by_name(), state_.endpoints), scan_entries(state_.users),
      scan_names(state_.get_tunnels_by_name(), state_.tunnels)};
}

std::vector<IncrementalJob::Phase> ResourceModel::list_final_load_phases() {
  const auto load_shared_commitment = [this](const proto::TenantRecord& record) {
    callbacks_.set_shared_commitment(record.name(), catalog_.get_shared_commitment(record.name()));
  };
  return {make_table_scan(state_.tenants, load_shared_commitment), [this] {
            mark_shared_psks();
            merge_stored_route_edits();
            return false;
          }};
}

void ResourceModel::load_record(const proto::TenantRecord& tenant) {
  catalog_.load_tenant(tenant);
  credentials_.set_tenant(tenant);
}

void ResourceModel::load_record(const proto::TunnelRecord& tunnel) {
  catalog_.load_tunnel(tunnel);
  if (!tunnel.is_deleted()) credentials_.set_tunnel(tunnel);
  remote_access_.add_session(tunnel);
  callbacks_.on_tunnel_load(tunnel);
}

void ResourceModel::unload_record(const proto::TenantRecord& tenant) {
  catalog_.unload_tenant(tenant.name());
  credentials_.remove_tenant(tenant.name());
}

void ResourceModel::unload_record(const proto::TunnelRecord& tunnel) {
  if (!tunnel.is_deleted()) {
    callbacks_.release_capacity(tunnel.index());
    credentials_.remove_tunnel({tunnel.tenant(), tunnel.name()});
  }
  remote_access_.unload_session(tunnel);
  catalog_.unload_tunnel(tunnel);
}

// Each is a copy, because unloading frees the original.
bool ResourceModel::unload_any_record() {
  if (const proto::TunnelRecord* tunnel = catalog_.find_first_tunnel()) {
    unload_record(proto::TunnelRecord(*tunnel));
    return true;
  }
  return remote_access_.unload_first_user();
}

Expected<Change> ResourceModel::execute_request(const proto::AdminRequest& request) {
  Expected<Change> outcome = dispatch_request(request);
  settle_shared_commitments();
  return outcome;
}

void ResourceModel::settle_shared_commitments() {
  for (const std::string& tenant : std::exchange(changed_tenants_, {})) {
    callbacks_.set_shared_commitment(tenant, catalog_.get_shared_commitment(tenant));
  }
}

Expected<Change> ResourceModel::dispatch_request(const proto::AdminRequest& request) {
  switch (request.change_case()) {
    case proto::AdminRequest::kCreateTenant:
      return create_tenant(request.create_tenant());
    case proto::AdminRequest::kUpdateTenant:
      return update_tenant(request.update_tenant());
    case proto::AdminRequest::kDeleteTenant:
      return delete_tenant(request.delete_tenant());
    case proto::AdminRequest::kCreateNetwork:
      RETURN_IF_ERROR(reserve_frontend_group(request.create_network()));
      return catalog_.create_network(add_network_service(request.create_network(), remote_access_));
    case proto::AdminRequest::kUpdateNetwork:
      return update_network(request.update_network());
    case proto::AdminRequest::kChangeRoutes:
      return change_routes(request.change_routes(), /*may_defer=*/false);
    case proto::AdminRequest::kDeleteNetwork:
      RETURN_IF_ERROR(
          remote_access_.check_network_unused(to_qualified_name(request.delete_network())));
      changed_tenants_.insert(request.delete_network().tenant());
      return catalog_.delete_network(to_qualified_name(request.delete_network()));
    case proto::AdminRequest::kCreateTunnel:
      return create_tunnel(request.create_tunnel());
    case proto::AdminRequest::kUpdateTunnel:
      return update_tunnel(request.update_tunnel());
    case proto::AdminRequest::kDeleteTunnel:
      RETURN_IF_ERROR(check_tunnel_deletion(request));
      return delete_tunnel(to_qualified_name(request.delete_tunnel()));
    case proto::AdminRequest::kCreateEndpoint:
      return update_network_service(
          {request.create_endpoint().tenant(), request.create_endpoint().name()},
          remote_access_.create_endpoint(request.create_endpoint()));
    case proto::AdminRequest::kUpdateEndpoint:
      return update_network_service({request.update_endpoint().endpoint().tenant(),
                                     request.update_endpoint().endpoint().name()},
                                    remote_access_.update_endpoint(request.update_endpoint()));
    case proto::AdminRequest::kDeleteEndpoint:
      RETURN_IF_ERROR(check_endpoint_deletion(request));
      return update_network_service(
          to_qualified_name(request.delete_endpoint()),
          remote_access_.delete_endpoint(to_qualified_name(request.delete_endpoint())));
    case proto::AdminRequest::kCreateUser:
      return remote_access_.create_user(request.create_user());
    case proto::AdminRequest::kUpdateUser:
      return remote_access_.update_user(request.update_user());
    case proto::AdminRequest::kDeleteUser:
      return remote_access_.delete_user(to_qualified_name(request.delete_user()));
    case proto::AdminRequest::kCreateToken:
      RETURN_IF_ERROR(catalog_.check_token(request.create_token()));
      return tokens_.create_token(request.create_token());
    case proto::AdminRequest::kUpdateToken:
      if (absl::c_linear_search(request.update_token().paths(), "is_read_only")) {
        RETURN_IF_ERROR(catalog_.check_token(request.update_token().token()));
      }
      return tokens_.update_token(request.update_token());
    case proto::AdminRequest::kDeleteToken:
      return tokens_.delete_token(to_qualified_name(request.delete_token()));
    case proto::AdminRequest::kRecordAuditEntry:
      return Change{.kind = ChangeKind::creation};
    default:
      return make_error(ErrorCode::failed_precondition,
                        "the scheduler runs a release that does not support this change");
  }
}

void ResourceModel::close_session(const QualifiedName& name) {
  if (auto deletion = delete_tunnel(name)) callbacks_.on_implied_change(std::move(*deletion));
}

void ResourceModel::close_disconnected_session(const QualifiedName& name) {
  Expected<Change> deletion = delete_tunnel(name);
  if (!deletion) return;
  deletion->kind = ChangeKind::creation;
  callbacks_.on_implied_change(std::move(*deletion));
}

bool ResourceModel::close_endpoint_sessions(const proto::AdminRequest& deletion,
                                            std::size_t max_count) {
  if (!check_endpoint_deletion(deletion)) return false;
  const Vni vni =
      (*remote_access_.find_endpoint_to_delete(to_qualified_name(deletion.delete_endpoint())))
          ->vni();
  const std::vector<QualifiedName> names = catalog_.list_sessions(vni, max_count + 1);
  for (std::size_t index = 0; index < std::min(names.size(), max_count); ++index)
    close_session(names[index]);
  return names.size() > max_count;
}

Expected<Change> ResourceModel::create_tenant(const proto::TenantRecord& tenant) {
  RETURN_IF_ERROR(credentials_.check_tenant(tenant));
  ASSIGN_OR_RETURN(Change change,
                   catalog_.create_tenant(
                       tenant, std::bind_front(&ResourceModel::reserve_shared_capacity, this)));
  credentials_.set_tenant(tenant);
  return change;
}

Expected<Change> ResourceModel::update_tenant(const proto::UpdateTenantRequest& request) {
  RETURN_IF_ERROR(credentials_.check_tenant(request.tenant()));
  ASSIGN_OR_RETURN(
      Change change,
      catalog_.update_tenant(request, remote_access_.get_endpoints(),
                             std::bind_front(&ResourceModel::reserve_shared_capacity, this)));
  if (absl::c_linear_search(request.paths(), "verified_identities")) {
    credentials_.set_tenant(request.tenant());
  }
  return change;
}

Expected<Change> ResourceModel::delete_tenant(const std::string& name) {
  RETURN_IF_ERROR(tokens_.check_has_no_tokens(name));
  RETURN_IF_ERROR(remote_access_.check_tenant_unused(name));
  ASSIGN_OR_RETURN(Change change, catalog_.delete_tenant(name));
  credentials_.remove_tenant(name);
  changed_tenants_.insert(name);
  return change;
}

void ResourceModel::mark_shared_psks() {
  for (const QualifiedName& name : credentials_.list_shared_tunnels()) {
    proto::TunnelRecord tunnel = catalog_.get_tunnel(name);
    if (tunnel.has_shared_psk()) continue;
    tunnel.set_has_shared_psk(true);
    callbacks_.on_implied_change(catalog_.update_tunnel(tunnel));
  }
}

// The model's next edits would replace those of an earlier scheduler.
void ResourceModel::merge_stored_route_edits() {
  for (const auto& [vni, entry] : state_.route_edits.get_entries()) {
    Change change;
    state_.route_edits.add_delete(change.transaction, vni);
    const Stored<proto::NetworkRecord>* network = state_.find_edited_network(vni);
    if (network != nullptr && network->record.uid() == entry.record.network_uid()) {
      catalog_.load_network(network->record);
      state_.networks.add_put(change.transaction, vni, network->record);
    }
    callbacks_.on_implied_change(std::move(change));
  }
}

Expected<proto::AssignmentRecord> ResourceModel::reserve_capacity(
    const proto::TunnelRecord& tunnel) {
  SharedCommitment commitment = catalog_.get_shared_commitment(tunnel.tenant());
  if (!commitment.is_empty()) {
    commitment.tier = std::max(commitment.tier, get_reserved_rate(tunnel).get_tier());
    RETURN_IF_ERROR(reserve_shared_capacity(tunnel.tenant(), commitment).map_error([](Error error) {
      return attribute_refusal("esp_ciphers", std::move(error));
    }));
  }
  const proto::NetworkRecord& network = catalog_.get_network(tunnel.vni());
  return callbacks_.reserve_capacity(tunnel, {network.frontend_group(), network.allows_transit(),
                                              catalog_.get_required_headroom(tunnel)});
}

Expected<void> ResourceModel::reserve_shared_capacity(const std::string& tenant,
                                                      const SharedCommitment& commitment) {
  changed_tenants_.insert(tenant);
  return callbacks_.reserve_shared_capacity(tenant, commitment);
}

Expected<void> ResourceModel::reserve_frontend_group(const proto::NetworkRecord& network) {
  SharedCommitment commitment = catalog_.get_shared_commitment(network.tenant());
  const bool is_new_group = !commitment.frontend_groups.contains(network.frontend_group());
  commitment.add_network(network);
  return reserve_shared_capacity(network.tenant(), commitment).map_error([&](Error error) {
    return attribute_refusal(is_new_group ? "frontend_group" : "transit", std::move(error));
  });
}

Expected<Change> ResourceModel::update_network(const proto::UpdateNetworkRequest& request) {
  RETURN_IF_ERROR(remote_access_.check_outside_pools(request.network()));
  return catalog_.update_network(request, [this](const auto& network) -> Expected<void> {
    RETURN_IF_ERROR(reserve_frontend_group(network));
    return callbacks_.change_frontend_group(catalog_.list_tunnel_indexes(network.vni()), network);
  });
}

std::optional<Change> ResourceModel::release_service_address(const QualifiedName& name) {
  Change change = update_network_service(name, Change(), /*may_retain=*/false).value();
  if (change.transaction.writes.empty()) return std::nullopt;
  return change;
}

Expected<Change> ResourceModel::update_network_service(const QualifiedName& name,
                                                       Expected<Change> endpoint_change,
                                                       bool may_retain) {
  const Expected<Vni> vni = catalog_.find_vni(name);
  if (!endpoint_change || !vni) return endpoint_change;
  proto::UpdateNetworkRequest update;
  update.add_paths("service_address");
  update.add_paths("service_peers");
  proto::NetworkRecord& values = *update.mutable_network();
  values.set_tenant(name.tenant);
  values.set_name(name.name);
  const proto::NetworkRecord& network = catalog_.get_network(*vni);
  if (const auto endpoint = remote_access_.find_endpoint(name)) {
    may_retain &= (*endpoint)->radius_servers().empty() &&
                  absl::c_any_of((*endpoint)->address_pools(), [&](const proto::IpPrefix& pool) {
                    return pool.address() == network.service_address() && pool.length() <= 30;
                  });
    copy_service(**endpoint, values);
  }
  if (may_retain || (network.service_address() == values.service_address() &&
                     absl::c_equal(network.service_peers(), values.service_peers()))) {
    return endpoint_change;
  }
  // It cannot fail, because no rule concerns these fields.
  Change change = update_network(update).value();
  absl::c_move(change.transaction.writes, std::back_inserter(endpoint_change->transaction.writes));
  return endpoint_change;
}

Expected<Change> ResourceModel::change_routes(const proto::ChangeRoutesRequest& request,
                                              bool may_defer) {
  proto::NetworkRecord additions;
  additions.set_tenant(request.network().tenant());
  additions.set_name(request.network().name());
  *additions.mutable_routes() = request.added_routes();
  RETURN_IF_ERROR(remote_access_.check_outside_pools(additions));
  return catalog_.change_routes(request, may_defer);
}

Expected<Change> ResourceModel::create_tunnel(const proto::CreateTunnelRequest& request) {
  ASSIGN_OR_RETURN(const proto::TunnelRecord tunnel, catalog_.prepare_tunnel(request));
  RETURN_IF_ERROR(remote_access_.check_outside_pools(tunnel));
  RETURN_IF_ERROR(peer_address_filter_.check_tunnel(tunnel));
  RETURN_IF_ERROR(credentials_.check_tunnel(tunnel));
  ASSIGN_OR_RETURN(const auto assignment, reserve_capacity(tunnel));
  Change change = catalog_.create_tunnel(tunnel);
  credentials_.set_tunnel(tunnel);
  state_.assignments.add_put(change.transaction, tunnel.index(), assignment);
  return change;
}

Expected<Change> ResourceModel::update_tunnel(const proto::UpdateTunnelRequest& request) {
  ASSIGN_OR_RETURN(proto::TunnelRecord tunnel, catalog_.prepare_update(request));
  if (tunnel.has_remote_session()) {
    return make_error(ErrorCode::failed_precondition, "session '{}' cannot be changed",
                      tunnel.name());
  }
  // These succeed even in a pool that has lost capacity.
  if (!request.paths().empty() && absl::c_all_of(request.paths(), [](const std::string& path) {
        return path == "is_disabled" || path == "reset_count" || path == "description";
      })) {
    return catalog_.update_tunnel(tunnel);
  }
  RETURN_IF_ERROR(remote_access_.check_outside_pools(tunnel));
  RETURN_IF_ERROR(peer_address_filter_.check_tunnel(request.tunnel()));
  RETURN_IF_ERROR(credentials_.check_tunnel(tunnel));
  tunnel.set_has_shared_psk(tunnel.has_shared_psk() && credentials_.has_same_credential(tunnel));
  preserve_reauth_lifetime(state_, catalog_.get_tunnel({tunnel.tenant(), tunnel.name()}), tunnel);
  return admit_tunnel_update(tunnel);
}

Expected<Change> ResourceModel::admit_tunnel_update(const proto::TunnelRecord& tunnel) {
  ASSIGN_OR_RETURN(const auto assignment, reserve_capacity(tunnel));
  Change change = catalog_.update_tunnel(tunnel);
  credentials_.set_tunnel(tunnel);
  state_.assignments.add_put(change.transaction, tunnel.index(), assignment);
  return change;
}

Expected<void> ResourceModel::check_tunnel_deletion(const proto::AdminRequest& request) const {
  if (!request.has_deletion_scope()) return {};
  const proto::DeletionScope& scope = request.deletion_scope();
  const QualifiedName name = to_qualified_name(request.delete_tunnel());
  RETURN_IF_ERROR(catalog_.check_tenant_exists(name.tenant));
  if (!catalog_.find_tunnel_index(name) ||
      catalog_.get_tunnel(name).has_remote_session() != scope.is_session()) {
    return make_not_found_error(scope.is_session() ? "session" : "tunnel", name);
  }
  if (scope.is_by_tenant() && !scope.is_session() &&
      is_peak_rate_locked(catalog_.get_tunnel(name))) {
    return make_locked_field_error("peak_rate", "tunnel");
  }
  return {};
}

Expected<void> ResourceModel::check_endpoint_deletion(const proto::AdminRequest& request) const {
  ASSIGN_OR_RETURN(const auto* endpoint, remote_access_.find_endpoint_to_delete(
                                             to_qualified_name(request.delete_endpoint())));
  if (request.deletion_scope().is_by_tenant() && is_peak_rate_locked(endpoint->tunnel_template())) {
    return make_locked_field_error("peak_rate", "endpoint");
  }
  return {};
}

Expected<Change> ResourceModel::delete_tunnel(const QualifiedName& name) {
  ASSIGN_OR_RETURN(const TunnelIndex index, catalog_.find_tunnel_index(name));
  callbacks_.release_capacity(index);
  changed_tenants_.insert(name.tenant);
  remote_access_.remove_session(catalog_.get_tunnel(name));
  credentials_.remove_tunnel(name);
  return catalog_.delete_tunnel(name);
}

Expected<Change> ResourceModel::create_session(const proto::CreateTunnelRequest& request,
                                               SessionStarter start_session) {
  const absl::Cleanup settlement = [this] { settle_shared_commitments(); };
  ASSIGN_OR_RETURN(const proto::TunnelRecord tunnel, catalog_.prepare_tunnel(request));
  ASSIGN_OR_RETURN(const auto assignment, reserve_capacity(tunnel));
  Expected<Transaction> start = start_session(tunnel, assignment);
  if (!start) {
    callbacks_.release_capacity(tunnel.index());
    return make_unexpected(start.error());
  }
  Change change = catalog_.create_tunnel(tunnel);
  remote_access_.add_session(tunnel);
  state_.assignments.add_put(change.transaction, tunnel.index(), assignment);
  absl::c_move(start->writes, std::back_inserter(change.transaction.writes));
  return change;
}

Expected<Change> ResourceModel::update_session(const proto::TunnelRecord& session) {
  const absl::Cleanup settlement = [this] { settle_shared_commitments(); };
  proto::TunnelRecord previous = catalog_.get_tunnel({session.tenant(), session.name()});
  *previous.mutable_remote_session() = session.remote_session();
  previous.set_reauth_lifetime_seconds(session.reauth_lifetime_seconds());
  // A session with unchanged settings continues even in a pool that has lost capacity.
  if (google::protobuf::util::MessageDifferencer::Equivalent(previous, session)) {
    Change change = catalog_.update_tunnel(session);
    change.kind = ChangeKind::creation;  // It releases nothing.
    return change;
  }
  RETURN_IF_ERROR(catalog_.check_replacement(session));
  ASSIGN_OR_RETURN(Change change, admit_tunnel_update(session));
  remote_access_.replace_leases(previous, session);
  return change;
}

}  // namespace ipsecgw
