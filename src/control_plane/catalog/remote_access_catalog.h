// The scheduler's model of remote-access endpoints, users and their sessions.
#pragma once

#include "control_plane/catalog/address_leases.h"
#include "control_plane/catalog/catalog.h"

namespace ipsecgw {

// It extends Catalog, and runs ahead of the mirror in the same way.
class RemoteAccessCatalog {
 public:
  static constexpr std::size_t max_users_per_tenant = 10'000;

  // close_session must enqueue the deletion of the session's tunnel, and call remove_session().
  RemoteAccessCatalog(const ClusterState& state, const Catalog& catalog,
                      std::function<void(const QualifiedName&)> close_session);

  // Pass every stored record to these first, and then every tunnel to add_session().
  void load_endpoint(const proto::RemoteEndpointRecord& record);
  void load_user(const proto::UserRecord& record);

  // Each ignores a tunnel that is not a session.
  void add_session(const proto::TunnelRecord& tunnel);
  void remove_session(const proto::TunnelRecord& tunnel);

  // A change that withdraws access closes the affected sessions first.
  [[nodiscard]] Expected<Change> create_endpoint(proto::RemoteEndpointRecord endpoint);
  [[nodiscard]] Expected<Change> update_endpoint(const proto::UpdateEndpointRequest& request);
  [[nodiscard]] Expected<Change> delete_endpoint(const QualifiedName& name);
  [[nodiscard]] Expected<Change> create_user(const proto::UserRecord& user);
  [[nodiscard]] Expected<Change> update_user(const proto::UpdateUserRequest& request);
  [[nodiscard]] Expected<Change> delete_user(const QualifiedName& name);

  // Closes the sessions that the new one replaces, and returns the request for its tunnel. Fails
  // with ErrorCode::unavailable while an address that it needs is still being released.
  [[nodiscard]] Expected<proto::CreateTunnelRequest> prepare_session(
      const proto::OpenSessionRequest& request);

  // What Catalog's own changes must not violate.
  [[nodiscard]] Expected<void> check_outside_pools(const proto::TunnelRecord& tunnel) const;
  [[nodiscard]] Expected<void> check_outside_pools(const proto::NetworkRecord& network) const;
  [[nodiscard]] Expected<void> check_network_unused(const QualifiedName& name) const;

 private:
  struct OpenSession {
    std::int64_t start_unix_milliseconds = 0;
    std::string name;
    Vni vni = 0;

    auto operator<=>(const OpenSession&) const = default;
  };
  struct User {
    proto::UserRecord record;
    std::string certificate_key;     // The lookup key of its certificate_id, or empty.
    std::set<OpenSession> sessions;  // Oldest first.
  };
  using UsersByName = std::map<std::string, User>;

  [[nodiscard]] Expected<const proto::RemoteEndpointRecord*> find_endpoint(
      const QualifiedName& name) const;
  [[nodiscard]] const UsersByName& get_users(const std::string& tenant) const;
  [[nodiscard]] Expected<const User*> find_user(const QualifiedName& name) const;

  [[nodiscard]] Expected<Change> store_endpoint(const proto::RemoteEndpointRecord& endpoint);
  [[nodiscard]] Expected<Change> store_user(const proto::UserRecord& user);
  void close_sessions(const User& user, const std::function<bool(Vni)>& is_affected);
  [[nodiscard]] Expected<void> close_replaced_sessions(const proto::OpenSessionRequest& request,
                                                       const User& user, Vni vni);

  const ClusterState& state_;
  const Catalog& catalog_;
  std::function<void(const QualifiedName&)> close_session_;
  std::map<Vni, proto::RemoteEndpointRecord> endpoints_;
  std::set<std::string> gateway_ids_;  // Of endpoints_.
  std::map<std::string, UsersByName> users_by_tenant_;
  // The names of users, by tenant and certificate_key.
  std::map<std::pair<std::string, std::string>, std::string> users_by_certificate_;
  AddressLeases leases_;
};

}  // namespace ipsecgw
