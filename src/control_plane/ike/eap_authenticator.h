// The authenticator's side of EAP (RFC 3748) with MS-CHAP-V2.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "shared/common/error.h"
#include "shared/common/random.h"
#include "shared/common/secret.h"

namespace ipsecgw::ike {

// Why a remote user does not get a session. The peer is not told.
struct SignInFailure {
  std::string_view event_kind;  // A string literal.
  std::string message;          // For the endpoint's administrator.
};

inline constexpr std::string_view wrong_password_event = "wrong_password";

// Returns the NT password hash for an EAP identity.
using PasswordLookup =
    std::function<Expected<SecretBytes, SignInFailure>(const std::string& identity)>;

// Returns the EAP Failure that answers response.
[[nodiscard]] Bytes make_eap_failure_packet(ByteSpan response);
// Whether packet is one whole EAP Response.
[[nodiscard]] bool is_eap_response(ByteSpan packet);

// One conversation, which tests one password. An unknown identity fails in the same round and with
// the same packet as a wrong password.
class EapAuthenticator {
 public:
  // challenge has crypto::mschap_challenge_size bytes that the peer cannot predict.
  explicit EapAuthenticator(Bytes challenge) : challenge_(std::move(challenge)) {}

  [[nodiscard]] Bytes make_identity_request() const;

  // Returns the identity in packet, if that is the awaited answer to make_identity_request().
  [[nodiscard]] std::optional<std::string> read_identity(ByteSpan packet) const;
  // Returns the next EAP packet. The conversation must not have ended.
  [[nodiscard]] Expected<Bytes, SignInFailure> handle_response(ByteSpan packet,
                                                               const PasswordLookup& find_password);
  // Returns the packet that ends the conversation after handle_response() has failed.
  [[nodiscard]] Bytes make_failure_packet() const;

  // Whether the last packet was EAP Success.
  [[nodiscard]] bool has_succeeded() const { return stage_ == Stage::succeeded; }
  [[nodiscard]] const SecretBytes& get_master_session_key() const { return master_session_key_; }

 private:
  // Each but the last names the response that is awaited.
  enum class Stage : std::uint8_t { identity, challenge, acknowledgement, succeeded };

  [[nodiscard]] Bytes start_challenge();
  [[nodiscard]] Expected<Bytes, SignInFailure> verify_password(ByteSpan data,
                                                               const PasswordLookup& find_password);

  Stage stage_ = Stage::identity;
  std::uint8_t identifier_ = 0;  // Of the last request.
  std::string identity_;
  Bytes challenge_;
  SecretBytes master_session_key_;
};

}  // namespace ipsecgw::ike
