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

bool is_predecessor(const AddressLeases::Holder& holder, const proto::OpenSessionRequest& request) {
  return holder.has_ended && holder.user == request.session().user();
}

tl::unexpected<Error> make_exhaustion_error(ErrorCode code) {
  return make_field_error(code, "address_pools", "no address of a requested family is free");
}

}  // namespace

std::string get_certificate_key(const proto::UserRecord& user) {
  return ike::Identity::parse(user.certificate_id())
      .map(&ike::Identity::get_lookup_key)
      .value_or("");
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

Expected<Change> RemoteAccessCatalog::open_session(const proto::OpenSessionRequest& request,
                                                   const TunnelAdmission& admission) {
  ASSIGN_OR_RETURN(const auto* endpoint, find_endpoint({request.tenant(), request.endpoint()}));
  ASSIGN_OR_RETURN(const User* user, find_user({request.tenant(), request.session().user()}));
  if (endpoint->uid() != request.endpoint_uid() || user->record.uid() != request.user_uid()) {
    return make_error(ErrorCode::not_found, "the user or endpoint was replaced during the sign-in");
  }
  RETURN_IF_ERROR(check_user_access(user->record, *endpoint));
  if (const auto renewal = prepare_renewal(request, *endpoint, *user))
    return admission.update_session(*renewal);
  const auto close_replaced_session = [&](const std::string& name) -> Expected<void> {
    ASSIGN_OR_RETURN(auto creation, prepare_session(request, *endpoint, *user, {name}));
    creation.mutable_tunnel()->set_name(name);
    creation.mutable_tunnel()->set_vni(endpoint->vni());
    return admission.close_for_successor(creation.tunnel());
  };
  ASSIGN_OR_RETURN(const std::string holder,
                   find_address_holder(request, endpoint->vni(), close_replaced_session));

  // A disconnected session yields first, then the one that the client claims, then the oldest.
  std::vector<OpenSession> sessions(user->sessions.begin(), user->sessions.end());
  const auto get_rank = [&](const OpenSession& session) {
    const proto::SessionRecord* ike_state = find_ike_state({request.tenant(), session.name});
    if (ike_state != nullptr && !ike_state->has_peer()) return 0;
    return session.name == holder ? 1 : 2;
  };
  std::ranges::sort(sessions, {}, [&](const OpenSession& session) {
    return std::pair(get_rank(session), session);
  });
  const std::size_t kept_count = std::max(user->record.max_sessions(), 1U) - 1;
  const std::size_t excess_count = sessions.size() - std::min(sessions.size(), kept_count);
  // The first yield for an address of one family, and the second if the sign-in would be refused.
  std::vector<std::string> surplus_names;
  std::vector<std::string> replaceable_names;
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    const OpenSession& session = sessions[index];
    if (index < excess_count || get_rank(session) < 2) replaceable_names.push_back(session.name);
    if (session.vni != endpoint->vni()) continue;
    if (index < excess_count || get_rank(session) == 0) surplus_names.push_back(session.name);
  }
  bool awaits_address = false;
  const auto create_session = [&]() -> Expected<Change> {
    ASSIGN_OR_RETURN(const auto creation,
                     prepare_session(request, *endpoint, *user, surplus_names));
    awaits_address = absl::c_any_of(creation.tunnel().remote_prefixes(), [&](const auto& lease) {
      const auto* holder = leases_.find_holder(endpoint->vni(), to_ip_address(lease.address()));
      return holder != nullptr && !is_predecessor(*holder, request);
    });
    if (awaits_address) return make_exhaustion_error(ErrorCode::unavailable);
    return admission.create_tunnel(creation);
  };

  Expected<Change> change = create_session();
  if (!change && (change.error().code == ErrorCode::resource_exhausted ||
                  change.error().code == ErrorCode::unavailable)) {
    for (const std::string& name : awaits_address ? surplus_names : replaceable_names) {
      const Expected<void> closure = close_replaced_session(name);
      change = closure.and_then(create_session);
      if (closure) break;
    }
  }
  for (const OpenSession& session : sessions) {
    if (!change || user->sessions.size() <= kept_count + 1) break;
    if (user->sessions.contains(session)) close_session_({request.tenant(), session.name});
  }
  return change;
}

Expected<proto::CreateTunnelRequest> RemoteAccessCatalog::prepare_session(
    const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint,
    const User& user, const std::vector<std::string>& replaced_sessions) const {
  proto::CreateTunnelRequest creation;
  creation.set_network(endpoint.name());
  proto::TunnelRecord& tunnel = *creation.mutable_tunnel() = endpoint.tunnel_template();
  tunnel.set_uid(request.tunnel_uid());
  tunnel.set_tenant(request.tenant());
  tunnel.set_name(request.name());
  tunnel.set_peer_id(endpoint.gateway_id());  // Unused, but every reader expects an identity.
  proto::RemoteSession& session = *tunnel.mutable_remote_session() = request.session();
  // The start orders the user's sessions, also if a controller's clock is behind.
  if (!user.sessions.empty()) {
    session.set_start_unix_milliseconds(std::max(
        session.start_unix_milliseconds(), user.sessions.rbegin()->start_unix_milliseconds + 1));
  }
  const auto is_replaced = [&](const AddressLeases::Holder& holder) {
    return holder.has_ended || absl::c_linear_search(replaced_sessions, holder.session);
  };
  for (const std::string& requested_address : request.requested_addresses()) {
    const auto find_address = [&](const auto& counts_as_free) {
      return leases_.find_free_address(endpoint, to_ip_address(requested_address), tunnel.uid(),
                                       counts_as_free);
    };
    const auto* requested_holder =
        leases_.find_holder(endpoint.vni(), to_ip_address(requested_address));
    auto address = find_address([&](const AddressLeases::Holder& holder) {
      return holder.has_ended ? &holder == requested_holder && is_predecessor(holder, request)
                              : holder.session == request.name();
    });
    if (!address)
      address = find_address([&](const auto& holder) { return is_predecessor(holder, request); });
    if (!address) address = find_address(is_replaced);
    if (address) {
      const auto length = static_cast<std::uint8_t>(address->get_bit_count());
      *tunnel.add_remote_prefixes() = to_proto(IpPrefix{*address, length});
    }
  }
  if (!tunnel.remote_prefixes().empty()) return creation;
  return make_exhaustion_error(ErrorCode::resource_exhausted);
}

std::optional<proto::TunnelRecord> RemoteAccessCatalog::prepare_renewal(
    const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint,
    const User& user) const {
  const auto open = std::ranges::find(user.sessions, request.name(), &OpenSession::name);
  if (open == user.sessions.end() || open->vni != endpoint.vni()) return std::nullopt;
  const auto creation = prepare_session(request, endpoint, user, /*replaced_sessions=*/{});
  if (!creation) return std::nullopt;
  proto::TunnelRecord session =
      apply_tunnel_template(catalog_.get_tunnel({request.tenant(), request.name()}), endpoint);
  const auto& leases = creation->tunnel().remote_prefixes();
  for (const proto::IpPrefix& lease : leases) {
    const auto* holder = leases_.find_holder(endpoint.vni(), to_ip_address(lease.address()));
    if (holder == nullptr) *session.add_remote_prefixes() = lease;
  }
  const auto is_kept = [&](const proto::IpPrefix& prefix) {
    return absl::c_any_of(leases,
                          [&](const auto& lease) { return lease.address() == prefix.address(); });
  };
  if (!absl::c_all_of(session.remote_prefixes(), is_kept)) return std::nullopt;
  return session;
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

const proto::SessionRecord* RemoteAccessCatalog::find_ike_state(
    const QualifiedName& session) const {
  const auto index = state_.get_tunnels_by_name().find(session);
  return index == state_.get_tunnels_by_name().end() ? nullptr
                                                     : state_.sessions.find_record(index->second);
}

// A client asks for the address that it last had. If a session of its user holds that address
// for this client or without an IKE SA, it ends. Otherwise this returns the holder's name.
Expected<std::string> RemoteAccessCatalog::find_address_holder(
    const proto::OpenSessionRequest& request, Vni vni, SessionCloser close_replaced_session) {
  for (const std::string& requested_address : request.requested_addresses()) {
    const AddressLeases::Holder* holder =
        leases_.find_holder(vni, to_ip_address(requested_address));
    if (holder == nullptr || holder->has_ended || holder->user != request.session().user())
      continue;
    const QualifiedName name{request.tenant(), holder->session};
    const proto::SessionRecord* ike_state = find_ike_state(name);
    if (request.is_new_device() && ike_state != nullptr && ike_state->has_peer()) return name.name;
    RETURN_IF_ERROR(close_replaced_session(name.name));
  }
  return "";
}

}  // namespace ipsecgw
