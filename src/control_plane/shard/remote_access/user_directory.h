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

  // user_name may start with a Windows domain and a backslash, and end in "@" and the endpoint's
  // gateway_id. "name@domain" also finds the user "name", unless a user has the whole text as its
  // name. Letter case is ignored.
  [[nodiscard]] const proto::UserRecord* find_user_by_name(
      const proto::RemoteEndpointRecord& endpoint, std::string_view user_name) const;
  [[nodiscard]] const proto::UserRecord* find_user_by_certificate(
      const proto::RemoteEndpointRecord& endpoint, const ike::Identity& identity) const;

  // Returns the open session to which the scheduler has admitted that sign-in.
  [[nodiscard]] const Stored<proto::TunnelRecord>* find_admitted_session(
      std::uint64_t sign_in_id) const;

 private:
  [[nodiscard]] const proto::RemoteEndpointRecord* find_by_gateway_id(
      const std::string& gateway_id) const;

  const ClusterState& state_;
  SecondaryIndex<std::string, Vni> vnis_by_gateway_id_;
  SecondaryIndex<QualifiedName, std::string> names_by_certificate_id_;
  SecondaryIndex<std::uint64_t, TunnelIndex> sessions_by_sign_in_id_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
