#include "control_plane/catalog/remote_access_catalog.h"

#include <absl/algorithm/container.h>

#include "control_plane/catalog/field_update.h"
#include "control_plane/catalog/not_found_error.h"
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
  users_by_tenant_[tunnel.tenant()][tunnel.remote_session().user()].sessions[tunnel.name()] =
      tunnel.vni();
}

void RemoteAccessCatalog::remove_session(const proto::TunnelRecord& tunnel) {
  if (!tunnel.has_remote_session()) return;
  leases_.set_holder(tunnel, /*has_ended=*/true);
  users_by_tenant_.at(tunnel.tenant())
      .at(tunnel.remote_session().user())
      .sessions.erase(tunnel.name());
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
  for (const auto& [user_name, user] : get_users(name.tenant)) {
    close_sessions(user, [vni](Vni session_vni) { return session_vni == vni; });
  }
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
  close_sessions(*user, [&](Vni vni) {
    return !endpoints_.contains(vni) || !check_user_access(record, endpoints_.at(vni));
  });
  return change;
}

Expected<Change> RemoteAccessCatalog::delete_user(const QualifiedName& name) {
  ASSIGN_OR_RETURN(const User* user, find_user(name));
  close_sessions(*user, [](Vni /*vni*/) { return true; });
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
  ASSIGN_OR_RETURN(const User* user, find_user({request.tenant(), request.session().user()}));
  if (endpoint->uid() != request.endpoint_uid() || user->record.uid() != request.user_uid()) {
    return make_error(ErrorCode::not_found, "the user or endpoint was replaced during the sign-in");
  }
  RETURN_IF_ERROR(check_user_access(user->record, *endpoint));
  Access access{*endpoint, std::max(user->record.max_sessions(), 1U)};
  for (const auto& [name, vni] : user->sessions) {
    access.sessions.push_back(&catalog_.get_tunnel({request.tenant(), name}));
  }
  return access;
}

bool RemoteAccessCatalog::has_user_and_endpoint(const proto::TunnelRecord& session) const {
  return endpoints_.contains(session.vni()) &&
         find_user({session.tenant(), session.remote_session().user()});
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

Expected<Change> RemoteAccessCatalog::store_endpoint(const proto::RemoteEndpointRecord& endpoint) {
  RETURN_IF_ERROR(catalog_.check_endpoint(endpoint));
  load_endpoint(endpoint);
  Change change;
  state_.endpoints.add_put(change.transaction, endpoint.vni(), endpoint);
  return change;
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
  Change change;
  state_.users.add_put(change.transaction, {user.tenant(), user.name()}, user);
  return change;
}

void RemoteAccessCatalog::close_sessions(const User& user,
                                         const std::function<bool(Vni)>& is_affected) {
  for (const auto& [name, vni] : std::map(user.sessions)) {
    if (is_affected(vni)) close_session_({user.record.tenant(), name});
  }
}

}  // namespace ipsecgw
