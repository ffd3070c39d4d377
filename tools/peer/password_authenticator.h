#pragma once

#include <string>

#include "control_plane/ike/initiator_authenticator.h"
#include "shared/common/address.h"
#include "shared/common/random.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw::peer {

// A laptop's side of EAP-MSCHAPv2 in IKE_AUTH. It asks for any IPv4 address. The gateway must prove
// that it knows the password. Its certificate is not verified, because that would cost the
// generator more than the sign-in costs the gateway.
class PasswordAuthenticator final : public ike::InitiatorAuthenticator {
 public:
  // random outlives this object. password is valid for crypto::compute_nt_password_hash().
  PasswordAuthenticator(std::string user_name, std::string_view password, RandomSource& random);

  void start_authentication(ike::Payloads& request) override;
  [[nodiscard]] Expected<std::optional<ike::Payloads>> handle_response(
      const ike::IkeSaKeys& keys, const ike::Transcript& transcript,
      const ike::Payloads& response) override;

  // That of the latest sign-in that succeeded.
  [[nodiscard]] const IpAddress& get_assigned_address() const { return assigned_address_; }

 private:
  // Each names what the gateway has proved so far.
  enum class Stage { nothing, password, eap_success };

  [[nodiscard]] Expected<Bytes> answer_eap_request(ByteSpan request);
  [[nodiscard]] Expected<void> accept_last_response(const ike::IkeSaKeys& keys,
                                                    const ike::Transcript& transcript,
                                                    const ike::Payloads& response);

  const std::string user_name_;
  const SecretBytes password_hash_;
  RandomSource& random_;
  Stage stage_ = Stage::nothing;
  Bytes initiator_id_body_;
  Bytes responder_id_body_;
  crypto::MschapProofs proofs_;
  IpAddress assigned_address_;
};

}  // namespace ipsecgw::peer
