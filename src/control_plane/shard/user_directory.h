// Finds the endpoint and the user of a sign-in, on any controller.
#pragma once

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/shard/secondary_index.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// A client selects an endpoint only by its gateway_id, which is unique. Nothing that
// another tenant configures, such as the same user name, password or authority, can therefore
// attract it.
//
// Each result is null, or valid until the mirror's next update.
class UserDirectory {
 public:
  explicit UserDirectory(const ClusterState& state);

  [[nodiscard]] const proto::RemoteEndpointRecord* find_endpoint(
      const std::optional<ike::Identity>& responder_id) const;
  // For a client that sends no responder identity. text is a user name or an identity that
  // contains "@" and a gateway_id.
  [[nodiscard]] const proto::RemoteEndpointRecord* find_endpoint_by_realm(
      std::string_view text) const;

  // user_name may end in "@" and the endpoint's gateway_id. Letter case is ignored.
  [[nodiscard]] const proto::UserRecord* find_user_by_name(
      const proto::RemoteEndpointRecord& endpoint, std::string_view user_name) const;
  [[nodiscard]] const proto::UserRecord* find_user_by_certificate(
      const proto::RemoteEndpointRecord& endpoint, const ike::Identity& identity) const;

  // Returns the connected session of the client that sends opening from source, if opening requests
  // that session's address. Such a client reauthenticates before it deletes its old IKE SA.
  [[nodiscard]] const proto::TunnelRecord* find_device_session(
      const proto::OpenSessionRequest& opening, Vni vni, const Endpoint& source) const;
  // Whether an ended session of the same user still has one of the addresses of session.
  [[nodiscard]] bool has_predecessor(const proto::TunnelRecord& session) const;

 private:
  [[nodiscard]] const proto::RemoteEndpointRecord* find_by_gateway_id(
      const std::string& gateway_id) const;

  const ClusterState& state_;
  SecondaryIndex<std::string, Vni> vnis_by_gateway_id_;
  SecondaryIndex<QualifiedName, std::string> names_by_certificate_id_;
  SecondaryIndex<QualifiedName, TunnelIndex> sessions_by_user_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
