// The scheduler's model of remote-access endpoints, users and their sessions.
#pragma once

#include "control_plane/catalog/address_leases.h"
#include "control_plane/catalog/catalog.h"

namespace ipsecgw {

// Equal identities have equal keys. It is empty if the user has no valid certificate_id.
[[nodiscard]] std::string get_certificate_key(const proto::UserRecord& user);

// It extends Catalog, and runs ahead of the mirror in the same way.
class RemoteAccessCatalog {
 public:
  static constexpr std::size_t max_users_per_tenant = 250'000;

  // close_session must enqueue the deletion of the session's tunnel, and call remove_session().
  RemoteAccessCatalog(const ClusterState& state, const Catalog& catalog,
                      std::function<void(const QualifiedName&)> close_session);

  // Pass every stored record to these first, and then every tunnel to add_session().
  void load_endpoint(const proto::RemoteEndpointRecord& record);
  void load_user(const proto::UserRecord& record);

  // Each ignores a tunnel that is not a session.
  void add_session(const proto::TunnelRecord& tunnel);
  void remove_session(const proto::TunnelRecord& tunnel);
  // These undo the above, in any order.
  void unload_endpoint(const proto::RemoteEndpointRecord& record);
  void unload_user(const proto::UserRecord& record);
  void unload_session(const proto::TunnelRecord& tunnel);
  // No session may be loaded. Returns false if no user is.
  bool unload_first_user();
  // Each address that previous has and session lacks must be outside the endpoint's pools.
  void replace_leases(const proto::TunnelRecord& previous, const proto::TunnelRecord& session);

  // A change that withdraws access closes the affected sessions first.
  [[nodiscard]] Expected<Change> create_endpoint(proto::RemoteEndpointRecord endpoint);
  [[nodiscard]] Expected<Change> update_endpoint(const proto::UpdateEndpointRequest& request);
  [[nodiscard]] Expected<Change> delete_endpoint(const QualifiedName& name);
  [[nodiscard]] Expected<Change> create_user(const proto::UserRecord& user);
  [[nodiscard]] Expected<Change> update_user(const proto::UpdateUserRequest& request);
  [[nodiscard]] Expected<Change> delete_user(const QualifiedName& name);

  // It is valid until the next change.
  struct Access {
    const proto::RemoteEndpointRecord& endpoint;
    proto::RemoteSession session;  // That of the request, with the groups of a local user.
    std::size_t max_session_count;
    std::vector<const proto::TunnelRecord*> sessions;  // Of the user, on all endpoints.
  };
  // Fails unless the user of request may have a session on its endpoint.
  [[nodiscard]] Expected<Access> find_access(const proto::OpenSessionRequest& request) const;
  // Whether the session's user and endpoint exist. Each is absent only if its record is damaged.
  [[nodiscard]] bool has_user_and_endpoint(const proto::TunnelRecord& session) const;
  [[nodiscard]] const AddressLeases& get_leases() const { return leases_; }

  // What Catalog's own changes must not violate.
  [[nodiscard]] Expected<void> check_outside_pools(const proto::TunnelRecord& tunnel) const;
  [[nodiscard]] Expected<void> check_outside_pools(const proto::NetworkRecord& network) const;
  [[nodiscard]] Expected<void> check_network_unused(const QualifiedName& name) const;
  // Users and endpoints outlive a network whose record is damaged.
  [[nodiscard]] Expected<void> check_tenant_unused(const std::string& name) const;

  [[nodiscard]] Expected<const proto::RemoteEndpointRecord*> find_endpoint(
      const QualifiedName& name) const;
  // Also finds an endpoint whose network's record is damaged, in linear time.
  [[nodiscard]] Expected<const proto::RemoteEndpointRecord*> find_endpoint_to_delete(
      const QualifiedName& name) const;
  [[nodiscard]] const EndpointsByVni& get_endpoints() const { return endpoints_; }

 private:
  using Sessions = std::map<std::string, Vni>;  // By name.
  struct User {
    proto::UserRecord record;
    std::string certificate_key;  // The lookup key of its certificate_id, or empty.
    Sessions sessions;
  };
  using UsersByName = std::map<std::string, User>;

  // Unless the user has a record or a session.
  void erase_unused_user(const std::string& tenant, const std::string& name);
  [[nodiscard]] const UsersByName& get_users(const std::string& tenant) const;
  [[nodiscard]] Expected<const User*> find_user(const QualifiedName& name) const;

  [[nodiscard]] Expected<Change> store_endpoint(proto::RemoteEndpointRecord endpoint);
  [[nodiscard]] Expected<void> select_service_address(proto::RemoteEndpointRecord& endpoint) const;
  [[nodiscard]] Expected<Access> find_radius_access(
      const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint) const;
  // Returns null unless a revoked local user blocks radius_user.
  [[nodiscard]] const User* find_revoked_namesake(const QualifiedName& radius_user) const;
  [[nodiscard]] const Sessions& get_radius_sessions(const QualifiedName& user) const;
  [[nodiscard]] Expected<Change> store_user(const proto::UserRecord& user);
  using SessionFilter = std::function<bool(const proto::TunnelRecord&)>;
  void close_sessions(const std::string& tenant, const Sessions& sessions,
                      const SessionFilter& is_affected);
  void close_endpoint_sessions(const proto::RemoteEndpointRecord& endpoint,
                               const SessionFilter& is_affected);

  const ClusterState& state_;
  const Catalog& catalog_;
  std::function<void(const QualifiedName&)> close_session_;
  EndpointsByVni endpoints_;
  std::set<std::string> gateway_ids_;  // Of endpoints_.
  std::map<std::string, UsersByName> users_by_tenant_;
  // By tenant and user. Those that a RADIUS server has admitted are not in users_by_tenant_.
  std::map<QualifiedName, Sessions> radius_sessions_;
  // The names of users, by tenant and certificate_key.
  std::map<std::pair<std::string, std::string>, std::string> users_by_certificate_;
  AddressLeases leases_;
};

}  // namespace ipsecgw
