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

  struct TunnelAdmission {
    std::function<Expected<Change>(const proto::CreateTunnelRequest&)> create_tunnel;
    // Closes the session that has the name of successor, unless successor would then be refused.
    std::function<Expected<void>(proto::TunnelRecord successor)> close_for_successor;
    std::function<Expected<Change>(const proto::TunnelRecord&)> update_session;
  };
  // Creates the session's tunnel, and closes the sessions that it replaces. A refusal closes none.
  // A request that names a session of its user updates that session, if no lease must end.
  // Fails with ErrorCode::unavailable while another user's session still releases its address.
  [[nodiscard]] Expected<Change> open_session(const proto::OpenSessionRequest& request,
                                              const TunnelAdmission& admission);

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

  [[nodiscard]] const UsersByName& get_users(const std::string& tenant) const;
  [[nodiscard]] Expected<const User*> find_user(const QualifiedName& name) const;

  [[nodiscard]] Expected<Change> store_endpoint(const proto::RemoteEndpointRecord& endpoint);
  [[nodiscard]] Expected<Change> store_user(const proto::UserRecord& user);
  void close_sessions(const User& user, const std::function<bool(Vni)>& is_affected);
  // A family that has no free address gets one of replaced_sessions, or of an ended session.
  [[nodiscard]] Expected<proto::CreateTunnelRequest> prepare_session(
      const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint,
      const User& user, const std::vector<std::string>& replaced_sessions) const;
  // Returns the named session with current settings, or nullopt unless it can keep its leases.
  [[nodiscard]] std::optional<proto::TunnelRecord> prepare_renewal(
      const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint,
      const User& user) const;
  // Returns null until the session's shard has accepted its handshake.
  [[nodiscard]] const proto::SessionRecord* find_ike_state(const QualifiedName& session) const;
  using SessionCloser = absl::FunctionRef<Expected<void>(const std::string& session)>;
  [[nodiscard]] Expected<std::string> find_address_holder(const proto::OpenSessionRequest& request,
                                                          Vni vni,
                                                          SessionCloser close_replaced_session);

  const ClusterState& state_;
  const Catalog& catalog_;
  std::function<void(const QualifiedName&)> close_session_;
  EndpointsByVni endpoints_;
  std::set<std::string> gateway_ids_;  // Of endpoints_.
  std::map<std::string, UsersByName> users_by_tenant_;
  // The names of users, by tenant and certificate_key.
  std::map<std::pair<std::string, std::string>, std::string> users_by_certificate_;
  AddressLeases leases_;
};

}  // namespace ipsecgw
