// One sign-in's EAP conversation with its endpoint's RADIUS server (RFC 3579).
#pragma once

#include "control_plane/ike/eap_authenticator.h"
#include "control_plane/radius/access_reply.h"
#include "control_plane/radius/client.h"

namespace ipsecgw {

// Its requests depend only on its arguments and on the earlier replies. So a handshake's backup
// repeats the origin's request byte for byte, and the server takes that for a retransmission.
class EapRelay {
 public:
  static constexpr std::size_t max_round_count = 64;

  EapRelay(proto::RemoteEndpointRecord endpoint, ByteSpan sign_in_seed, std::string identity,
           const IpAddress& source_address);

  // Returns the request of the current round.
  [[nodiscard]] radius::Request make_request(ByteSpan eap_packet) const;
  // Ends the current round. Fails for a rejection too.
  [[nodiscard]] Expected<radius::AccessReply, ike::SignInFailure> read_reply(
      const radius::Reply& reply, ByteSpan secret);
  // Sets the user, the groups and the limits of opening.
  [[nodiscard]] Expected<void, ike::SignInFailure> apply_acceptance(
      const radius::AccessReply& acceptance, proto::OpenSessionRequest& opening) const;

  // The number of rounds that have ended.
  [[nodiscard]] std::size_t get_round_index() const { return round_index_; }
  [[nodiscard]] const std::string& get_identity() const { return identity_; }

 private:
  const proto::RemoteEndpointRecord endpoint_;
  const SecretBytes seed_;
  const std::string identity_;
  const IpAddress source_address_;
  std::size_t round_index_ = 0;
  std::optional<Endpoint> server_;
  Bytes state_;
};

}  // namespace ipsecgw
