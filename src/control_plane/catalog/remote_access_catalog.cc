#include "control_plane/catalog/remote_access_catalog.h"

#include <absl/algorithm/container.h>

#include "control_plane/catalog/field_update.h"
#include "control_plane/catalog/not_found_error.h"
#include "control_plane/catalog/record_rules.h"
#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/gateway_id.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/nested_prefixes.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

std::string get_certificate_key(const proto::UserRecord& user) {
  return user.has_certificate_id() ? ike::get_lookup_key(user.certificate_id()) : "";
}

RemoteAccessCatalog::RemoteAccessCatalog(const ClusterState& state, const Catalog& catalog,
                                         std::function<void(const QualifiedName&)> close_session)
    : state_(state), catalog_(catalog), close_session_(std::move(close_session)), leases_(state) {}

void RemoteAccessCatalog::load_endpoint(const proto::RemoteEndpointRecord& record) {
  endpoints_[record.vni()] = record;
  gateway_ids_.insert(record.gateway_id());
}

void RemoteAccessCatalog::load_user(const proto::UserRecord& record) {
  User& user = users_by_tenant_[record.tenant()][record.name()];
  user.record = record;
  users_by_certificate_.erase({record.tenant(), user.certificate_key});
  user.certificate_key = get_certificate_key(record);
  if (user.certificate_key.empty()) return;
  users_by_certificate_[{record.tenant(), user.certificate_key}] = record.name();
}

void RemoteAccessCatalog::add_session(const proto::TunnelRecord& tunnel) {
  if (!tunnel.has_remote_session()) return;
  leases_.set_holder(tunnel, tunnel.is_deleted());
  if (tunnel.is_deleted()) return;
  const std::string& user = tunnel.remote_session().user();
  Sessions& sessions = tunnel.remote_session().uses_radius()
                           ? radius_sessions_[{tunnel.tenant(), user}]
                           : users_by_tenant_[tunnel.tenant()][user].sessions;
  sessions[tunnel.name()] = tunnel.vni();
}

void RemoteAccessCatalog::remove_session(const proto::TunnelRecord& tunnel) {
  if (!tunnel.has_remote_session()) return;
  leases_.set_holder(tunnel, /*has_ended=*/true);
  if (tunnel.remote_session().uses_radius()) {
    const QualifiedName user{tunnel.tenant(), tunnel.remote_session().user()};
    Sessions& sessions = radius_sessions_[user];
    sessions.erase(tunnel.name());
    if (sessions.empty()) radius_sessions_.erase(user);
    return;
  }
  users_by_tenant_.at(tunnel.tenant())
      .at(tunnel.remote_session().user())
      .sessions.erase(tunnel.name());
}

void RemoteAccessCatalog::unload_endpoint(const proto::RemoteEndpointRecord& record) {
  gateway_ids_.erase(record.gateway_id());
  endpoints_.erase(record.vni());
}

void RemoteAccessCatalog::unload_user(const proto::UserRecord& record) {
  User& user = users_by_tenant_.at(record.tenant()).at(record.name());
  users_by_certificate_.erase({record.tenant(), std::exchange(user.certificate_key, "")});
  user.record.Clear();
  erase_unused_user(record.tenant(), record.name());
}

void RemoteAccessCatalog::unload_session(const proto::TunnelRecord& tunnel) {
  if (!tunnel.has_remote_session()) return;
  if (!tunnel.is_deleted()) remove_session(tunnel);
  leases_.release_addresses(tunnel);
  erase_unused_user(tunnel.tenant(), tunnel.remote_session().user());
}

bool RemoteAccessCatalog::unload_first_user() {
  if (users_by_tenant_.empty()) return false;
  UsersByName& users = users_by_tenant_.begin()->second;
  if (!users.empty()) users.erase(users.begin());
  if (users.empty()) users_by_tenant_.erase(users_by_tenant_.begin());
  if (!users_by_certificate_.empty()) users_by_certificate_.erase(users_by_certificate_.begin());
  return true;
}

void RemoteAccessCatalog::erase_unused_user(const std::string& tenant, const std::string& name) {
  const auto users = users_by_tenant_.find(tenant);
  if (users == users_by_tenant_.end()) return;
  const auto user = users->second.find(name);
  if (user == users->second.end() || !user->second.record.name().empty() ||
      !user->second.sessions.empty()) {
    return;
  }
  users->second.erase(user);
  if (users->second.empty()) users_by_tenant_.erase(users);
}

void RemoteAccessCatalog::replace_leases(const proto::TunnelRecord& previous,
                                         const proto::TunnelRecord& session) {
  leases_.release_addresses(previous);
  leases_.set_holder(session, /*has_ended=*/false);
}

Expected<Change> RemoteAccessCatalog::create_endpoint(proto::RemoteEndpointRecord endpoint) {
  ASSIGN_OR_RETURN(const Vni vni, catalog_.find_vni({endpoint.tenant(), endpoint.name()}));
  if (endpoints_.contains(vni)) {
    return make_field_error(ErrorCode::already_exists, "name", "endpoint '{}/{}' already exists",
                            endpoint.tenant(), endpoint.name());
  }
  endpoint.set_vni(vni);
  if (endpoint.gateway_id().empty()) {
    endpoint.set_gateway_id(
        make_gateway_id(GatewayIdKind::endpoint, vni, endpoint.uid(), endpoint.tenant()));
  }
  if (gateway_ids_.contains(endpoint.gateway_id())) {
    return make_duplicate_gateway_id_error(endpoint.gateway_id());
  }
  return store_endpoint(endpoint);
}

Expected<Change> RemoteAccessCatalog::update_endpoint(const proto::UpdateEndpointRequest& request) {
  const proto::RemoteEndpointRecord& values = request.endpoint();
  ASSIGN_OR_RETURN(const auto* original, find_endpoint({values.tenant(), values.name()}));
  ASSIGN_OR_RETURN(auto endpoint, replace_fields(*original, values, request.paths()));
  preserve_packet_size(original->tunnel_template().committed_rate(),
                       values.tunnel_template().committed_rate(),
                       *endpoint.mutable_tunnel_template()->mutable_committed_rate());
  return store_endpoint(endpoint);
}

Expected<Change> RemoteAccessCatalog::delete_endpoint(const QualifiedName& name) {
  ASSIGN_OR_RETURN(const auto* endpoint, find_endpoint_to_delete(name));
  const Vni vni = endpoint->vni();
  close_endpoint_sessions(*endpoint, [](const auto& /*session*/) { return true; });
  gateway_ids_.erase(endpoint->gateway_id());
  endpoints_.erase(vni);
  Change change;
  state_.endpoints.add_delete(change.transaction, vni);
  state_.endpoint_events.add_delete(change.transaction, vni);
  return change;
}

Expected<Change> RemoteAccessCatalog::create_user(const proto::UserRecord& user) {
  const UsersByName& users = get_users(user.tenant());
  if (find_user({user.tenant(), user.name()})) {
    return make_field_error(ErrorCode::already_exists, "name", "user '{}/{}' already exists",
                            user.tenant(), user.name());
  }
  if (users.size() >= max_users_per_tenant) {
    return make_error(ErrorCode::quota_exceeded, "tenant '{}' has its maximum of {} users",
                      user.tenant(), max_users_per_tenant);
  }
  return store_user(user);
}

Expected<Change> RemoteAccessCatalog::update_user(const proto::UpdateUserRequest& request) {
  const proto::UserRecord& values = request.user();
  ASSIGN_OR_RETURN(const User* user, find_user({values.tenant(), values.name()}));
  ASSIGN_OR_RETURN(const auto record, replace_fields(user->record, values, request.paths()));
  ASSIGN_OR_RETURN(Change change, store_user(record));
  close_sessions(record.tenant(), user->sessions, [&](const proto::TunnelRecord& session) {
    const auto endpoint = endpoints_.find(session.vni());
    return endpoint == endpoints_.end() || !check_user_access(record, endpoint->second) ||
           !absl::c_equal(record.groups(), session.remote_session().groups());
  });
  return change;
}

Expected<Change> RemoteAccessCatalog::delete_user(const QualifiedName& name) {
  ASSIGN_OR_RETURN(const User* user, find_user(name));
  close_sessions(name.tenant, user->sessions, [](const auto& /*session*/) { return true; });
  users_by_certificate_.erase({name.tenant, user->certificate_key});
  UsersByName& users = users_by_tenant_.at(name.tenant);
  users.erase(name.name);
  if (users.empty()) users_by_tenant_.erase(name.tenant);
  Change change;
  state_.users.add_delete(change.transaction, name);
  return change;
}

Expected<RemoteAccessCatalog::Access> RemoteAccessCatalog::find_access(
    const proto::OpenSessionRequest& request) const {
  ASSIGN_OR_RETURN(const auto* endpoint, find_endpoint({request.tenant(), request.endpoint()}));
  if (request.session().uses_radius()) return find_radius_access(request, *endpoint);
  ASSIGN_OR_RETURN(const User* user, find_user({request.tenant(), request.session().user()}));
  if (endpoint->uid() != request.endpoint_uid() || user->record.uid() != request.user_uid()) {
    return make_error(ErrorCode::not_found, "the user or endpoint was replaced during the sign-in");
  }
  RETURN_IF_ERROR(check_user_access(user->record, *endpoint));
  RETURN_IF_ERROR(check_group_access(*endpoint, user->record.groups()));
  Access access{*endpoint, request.session(), std::max(user->record.max_sessions(), 1U)};
  *access.session.mutable_groups() = user->record.groups();
  for (const auto& [name, vni] : user->sessions) {
    access.sessions.push_back(&catalog_.get_tunnel({request.tenant(), name}));
  }
  return access;
}

Expected<RemoteAccessCatalog::Access> RemoteAccessCatalog::find_radius_access(
    const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint) const {
  if (endpoint.uid() != request.endpoint_uid() || endpoint.radius_servers().empty()) {
    return make_error(ErrorCode::not_found,
                      "the endpoint was replaced or lost its radius_servers during the sign-in");
  }
  const QualifiedName name{request.tenant(), request.session().user()};
  if (const User* namesake = find_revoked_namesake(name)) {
    return make_field_error(ErrorCode::failed_precondition, is_revoked_field,
                            "user '{}' is revoked", namesake->record.name());
  }
  RETURN_IF_ERROR(check_group_access(endpoint, request.session().groups()));
  const std::uint32_t limit = request.radius_session_limit();
  Access access{endpoint, request.session(),
                limit == 0 ? default_max_sessions : std::min(limit, max_sessions_limit)};
  // Another endpoint's server may mean another person by the same name.
  for (const auto& [session, vni] : get_radius_sessions(name)) {
    if (vni == endpoint.vni())
      access.sessions.push_back(&catalog_.get_tunnel({name.tenant, session}));
  }
  return access;
}

// A server may strip any realm, so a name with a realm can stand for the user without it.
const RemoteAccessCatalog::User* RemoteAccessCatalog::find_revoked_namesake(
    const QualifiedName& radius_user) const {
  const auto& [tenant, name] = radius_user;
  for (const std::string& local_name : {name, name.substr(0, name.rfind('@'))}) {
    const auto user = find_user({tenant, local_name});
    if (user && (*user)->record.is_revoked()) return *user;
  }
  return nullptr;
}

const RemoteAccessCatalog::Sessions& RemoteAccessCatalog::get_radius_sessions(
    const QualifiedName& user) const {
  static const Sessions no_sessions;
  const auto sessions = radius_sessions_.find(user);
  return sessions == radius_sessions_.end() ? no_sessions : sessions->second;
}

bool RemoteAccessCatalog::has_user_and_endpoint(const proto::TunnelRecord& session) const {
  return endpoints_.contains(session.vni()) &&
         (session.remote_session().uses_radius() ||
          find_user({session.tenant(), session.remote_session().user()}));
}

Expected<void> RemoteAccessCatalog::check_outside_pools(const proto::TunnelRecord& tunnel) const {
  const auto endpoint = endpoints_.find(tunnel.vni());
  if (endpoint == endpoints_.end() || tunnel.has_remote_session()) return {};
  for (const proto::IpPrefix& pool : endpoint->second.address_pools()) {
    for (const proto::IpPrefix& prefix : tunnel.remote_prefixes()) {
      if (!is_prefix_within(to_ip_prefix(prefix), to_ip_prefix(pool))) continue;
      return make_field_error(ErrorCode::already_exists, "remote_prefixes",
                              "{} is in the address pool {} of the network's endpoint",
                              to_ip_prefix(prefix).to_string(), to_ip_prefix(pool).to_string());
    }
  }
  return {};
}

Expected<void> RemoteAccessCatalog::check_outside_pools(const proto::NetworkRecord& network) const {
  const auto endpoint = find_endpoint({network.tenant(), network.name()});
  if (!endpoint) return {};
  for (const proto::IpPrefix& message : (*endpoint)->address_pools()) {
    const IpPrefix pool = to_ip_prefix(message);
    for (const proto::VxlanRoute& route : network.routes()) {
      const IpPrefix prefix = to_ip_prefix(route.prefix());
      if (!is_prefix_within(prefix, pool)) continue;
      return make_field_error(ErrorCode::already_exists, "routes",
                              "{} is in the address pool {} of the network's endpoint",
                              prefix.to_string(), pool.to_string());
    }
  }
  return {};
}

Expected<void> RemoteAccessCatalog::check_network_unused(const QualifiedName& name) const {
  if (find_endpoint(name)) {
    return make_error(ErrorCode::failed_precondition, "network '{}/{}' still has an endpoint",
                      name.tenant, name.name);
  }
  for (const auto& [user_name, user] : get_users(name.tenant)) {
    if (!absl::c_linear_search(user.record.networks(), name.name)) continue;
    return make_error(ErrorCode::failed_precondition, "network '{}/{}' still has user '{}'",
                      name.tenant, name.name, user_name);
  }
  return {};
}

Expected<void> RemoteAccessCatalog::check_tenant_unused(const std::string& name) const {
  for (const auto& [vni, endpoint] : endpoints_) {
    if (endpoint.tenant() != name) continue;
    return make_error(ErrorCode::failed_precondition,
                      "tenant '{}' still has the endpoint of network '{}', with VNI {}", name,
                      endpoint.name(), vni);
  }
  for (const auto& [user_name, user] : get_users(name)) {
    if (user.record.name().empty()) continue;
    return make_error(ErrorCode::failed_precondition, "tenant '{}' still has user '{}'", name,
                      user_name);
  }
  return {};
}

Expected<const proto::RemoteEndpointRecord*> RemoteAccessCatalog::find_endpoint(
    const QualifiedName& name) const {
  const Expected<Vni> vni = catalog_.find_vni(name);
  if (!vni || !endpoints_.contains(*vni)) return make_not_found_error("endpoint", name);
  return &endpoints_.at(*vni);
}

Expected<const proto::RemoteEndpointRecord*> RemoteAccessCatalog::find_endpoint_to_delete(
    const QualifiedName& name) const {
  if (auto endpoint = find_endpoint(name)) return endpoint;
  for (const auto& [vni, endpoint] : endpoints_) {
    if (endpoint.tenant() == name.tenant && endpoint.name() == name.name) return &endpoint;
  }
  return make_not_found_error("endpoint", name);
}

const RemoteAccessCatalog::UsersByName& RemoteAccessCatalog::get_users(
    const std::string& tenant) const {
  static const UsersByName no_users;
  const auto users = users_by_tenant_.find(tenant);
  return users == users_by_tenant_.end() ? no_users : users->second;
}

Expected<const RemoteAccessCatalog::User*> RemoteAccessCatalog::find_user(
    const QualifiedName& name) const {
  const UsersByName& users = get_users(name.tenant);
  const auto user = users.find(name.name);
  // The sessions of a user whose record is damaged have an entry without a record.
  if (user == users.end() || user->second.record.name().empty())
    return make_not_found_error("user", name);
  return &user->second;
}

Expected<Change> RemoteAccessCatalog::store_endpoint(proto::RemoteEndpointRecord endpoint) {
  RETURN_IF_ERROR(catalog_.check_endpoint(endpoint));
  RETURN_IF_ERROR(check_radius_fields(endpoint));
  RETURN_IF_ERROR(select_service_address(endpoint));
  const auto previous = endpoints_.find(endpoint.vni());
  const bool loses_radius = previous != endpoints_.end() && endpoint.radius_servers().empty() &&
                            !previous->second.radius_servers().empty();
  if (loses_radius || endpoint.requires_group()) {
    close_endpoint_sessions(endpoint, [&](const proto::TunnelRecord& session) {
      return (loses_radius && session.remote_session().uses_radius()) ||
             !check_group_access(endpoint, session.remote_session().groups());
    });
  }
  load_endpoint(endpoint);
  Change change;
  state_.endpoints.add_put(change.transaction, endpoint.vni(), endpoint);
  return change;
}

// No client leases the first address of a pool that has over two. The server knows the gateway by
// its address, so that stays the same while its pool does.
Expected<void> RemoteAccessCatalog::select_service_address(
    proto::RemoteEndpointRecord& endpoint) const {
  const std::string previous = std::exchange(*endpoint.mutable_service_address(), "");
  if (endpoint.radius_servers().empty()) return {};
  for (const proto::IpPrefix& message : endpoint.address_pools()) {
    const IpPrefix pool = to_ip_prefix(message);
    if (pool.address.is_ipv4() && pool.length <= 30 &&
        (endpoint.service_address().empty() || message.address() == previous)) {
      endpoint.set_service_address(message.address());
    }
  }
  if (endpoint.service_address().empty()) {
    return make_field_error(ErrorCode::failed_precondition, "address_pools",
                            "radius_servers need an IPv4 pool of at least 4 addresses, whose first "
                            "is the service_address");
  }
  const IpAddress address = to_ip_address(endpoint.service_address());
  if (const AddressLeases::Holder* holder = leases_.find_holder(endpoint.vni(), address)) {
    return make_field_error(ErrorCode::failed_precondition, "address_pools",
                            "the service_address would be {}, which {} has from an earlier pool",
                            address.to_string(), holder->session.name);
  }
  return {};
}

// A user names at least one network, so the user's tenant exists.
Expected<Change> RemoteAccessCatalog::store_user(const proto::UserRecord& user) {
  for (const std::string& network : user.networks()) {
    RETURN_IF_ERROR(catalog_.find_vni({user.tenant(), network}));
  }
  const auto holder = users_by_certificate_.find({user.tenant(), get_certificate_key(user)});
  if (holder != users_by_certificate_.end() && holder->second != user.name()) {
    return make_field_error(ErrorCode::already_exists, "certificate_id", "user '{}' also has {}",
                            holder->second, ike::to_string(user.certificate_id()));
  }
  load_user(user);
  if (user.is_revoked()) {
    Sessions sessions = get_radius_sessions({user.tenant(), user.name()});
    const auto end = radius_sessions_.lower_bound({user.tenant(), user.name() + char{'@' + 1}});
    for (auto entry = radius_sessions_.lower_bound({user.tenant(), user.name() + '@'});
         entry != end; ++entry) {
      sessions.insert(entry->second.begin(), entry->second.end());
    }
    close_sessions(user.tenant(), sessions, [&](const proto::TunnelRecord& session) {
      return find_revoked_namesake({user.tenant(), session.remote_session().user()}) != nullptr;
    });
  }
  Change change;
  state_.users.add_put(change.transaction, {user.tenant(), user.name()}, user);
  return change;
}

void RemoteAccessCatalog::close_sessions(const std::string& tenant, const Sessions& sessions,
                                         const SessionFilter& is_affected) {
  for (const auto& [name, vni] : Sessions(sessions)) {
    if (is_affected(catalog_.get_tunnel({tenant, name}))) close_session_({tenant, name});
  }
}

void RemoteAccessCatalog::close_endpoint_sessions(const proto::RemoteEndpointRecord& endpoint,
                                                  const SessionFilter& is_affected) {
  const std::string& tenant = endpoint.tenant();
  Sessions sessions;
  for (const auto& [name, user] : get_users(tenant)) {
    sessions.insert(user.sessions.begin(), user.sessions.end());
  }
  for (auto entry = radius_sessions_.lower_bound({tenant, ""});
       entry != radius_sessions_.end() && entry->first.tenant == tenant; ++entry) {
    sessions.insert(entry->second.begin(), entry->second.end());
  }
  close_sessions(tenant, sessions, [&](const proto::TunnelRecord& session) {
    return session.vni() == endpoint.vni() && is_affected(session);
  });
}

}  // namespace ipsecgw
