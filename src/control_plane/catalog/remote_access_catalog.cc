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
namespace {

std::string get_certificate_key(const proto::UserRecord& user) {
  return ike::Identity::parse(user.certificate_id())
      .map(&ike::Identity::get_lookup_key)
      .value_or("");
}

}  // namespace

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
  const proto::RemoteSession& session = tunnel.remote_session();
  users_by_tenant_[tunnel.tenant()][session.user()].sessions.insert(
      {session.start_unix_milliseconds(), tunnel.name(), tunnel.vni()});
}

void RemoteAccessCatalog::remove_session(const proto::TunnelRecord& tunnel) {
  if (!tunnel.has_remote_session()) return;
  leases_.set_holder(tunnel, /*has_ended=*/true);
  const proto::RemoteSession& session = tunnel.remote_session();
  users_by_tenant_.at(tunnel.tenant())
      .at(session.user())
      .sessions.erase({session.start_unix_milliseconds(), tunnel.name(), tunnel.vni()});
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
  ASSIGN_OR_RETURN(const auto* endpoint, find_endpoint(name));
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
    return make_error(ErrorCode::resource_exhausted, "tenant '{}' has its maximum of {} users",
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

Expected<proto::CreateTunnelRequest> RemoteAccessCatalog::prepare_session(
    const proto::OpenSessionRequest& request) {
  ASSIGN_OR_RETURN(const auto* endpoint, find_endpoint({request.tenant(), request.endpoint()}));
  ASSIGN_OR_RETURN(const User* user, find_user({request.tenant(), request.session().user()}));
  if (endpoint->uid() != request.endpoint_uid() || user->record.uid() != request.user_uid()) {
    return make_error(ErrorCode::not_found, "the user or endpoint was replaced during the sign-in");
  }
  RETURN_IF_ERROR(check_user_access(user->record, *endpoint));
  RETURN_IF_ERROR(close_replaced_sessions(request, *user, endpoint->vni()));

  proto::CreateTunnelRequest creation;
  creation.set_network(endpoint->name());
  proto::TunnelRecord& tunnel = *creation.mutable_tunnel() = endpoint->tunnel_template();
  tunnel.set_uid(request.tunnel_uid());
  tunnel.set_tenant(request.tenant());
  tunnel.set_name(request.name());
  tunnel.set_peer_id(endpoint->gateway_id());  // Unused, but every reader expects an identity.
  *tunnel.mutable_remote_session() = request.session();
  for (const std::string& requested_address : request.requested_addresses()) {
    if (const auto address =
            leases_.find_free_address(*endpoint, to_ip_address(requested_address), tunnel.uid())) {
      const auto length = static_cast<std::uint8_t>(address->get_bit_count());
      *tunnel.add_remote_prefixes() = to_proto(IpPrefix{*address, length});
    }
  }
  if (!tunnel.remote_prefixes().empty()) return creation;
  return make_field_error(leases_.has_ended_holder(endpoint->vni()) ? ErrorCode::unavailable
                                                                    : ErrorCode::resource_exhausted,
                          "address_pools", "no address of a requested family is free");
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

Expected<const proto::RemoteEndpointRecord*> RemoteAccessCatalog::find_endpoint(
    const QualifiedName& name) const {
  const Expected<Vni> vni = catalog_.find_vni(name);
  if (!vni || !endpoints_.contains(*vni)) return make_not_found_error("endpoint", name);
  return &endpoints_.at(*vni);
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

// A user names at least one network, so the user's tenant exists and cannot be deleted.
Expected<Change> RemoteAccessCatalog::store_user(const proto::UserRecord& user) {
  for (const std::string& network : user.networks()) {
    RETURN_IF_ERROR(catalog_.find_vni({user.tenant(), network}));
  }
  const auto holder = users_by_certificate_.find({user.tenant(), get_certificate_key(user)});
  if (holder != users_by_certificate_.end() && holder->second != user.name()) {
    return make_field_error(ErrorCode::already_exists, "certificate_id", "user '{}' also has {}",
                            holder->second, user.certificate_id());
  }
  load_user(user);
  Change change;
  state_.users.add_put(change.transaction, {user.tenant(), user.name()}, user);
  return change;
}

void RemoteAccessCatalog::close_sessions(const User& user,
                                         const std::function<bool(Vni)>& is_affected) {
  for (const OpenSession& session : std::set(user.sessions)) {
    if (is_affected(session.vni)) close_session_({user.record.tenant(), session.name});
  }
}

// A client that reauthenticates asks for the address of its old session.
Expected<void> RemoteAccessCatalog::close_replaced_sessions(
    const proto::OpenSessionRequest& request, const User& user, Vni vni) {
  for (const std::string& requested_address : request.requested_addresses()) {
    const IpAddress address = to_ip_address(requested_address);
    const AddressLeases::Holder* holder = leases_.find_holder(vni, address);
    if (holder == nullptr || holder->user != user.record.name()) continue;
    if (!holder->has_ended) close_session_({request.tenant(), holder->session});
    return make_field_error(ErrorCode::unavailable, "address_pools",
                            "an ended session has not yet released {}", address.to_string());
  }
  while (!user.sessions.empty() && user.sessions.size() >= user.record.max_sessions()) {
    close_session_({request.tenant(), user.sessions.begin()->name});
  }
  return {};
}

}  // namespace ipsecgw
