// EAP packets and configuration payloads from a remote user.
#include "control_plane/ike/eap_authenticator.h"
#include "control_plane/ike/encoding/configuration_payload.h"
#include "control_plane/ike/testing/password_client.h"
#include "fuzz/fuzz_target.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw::fuzz {
namespace {

Expected<SecretBytes, ike::SignInFailure> find_password(const std::string& /*identity*/) {
  return crypto::compute_nt_password_hash("password").value();
}

}  // namespace

std::vector<Bytes> make_seeds() {
  const ike::PasswordClient client(1, "alice", "password");
  std::vector<Step> steps;
  ike::EapAuthenticator authenticator{Bytes(crypto::mschap_challenge_size)};
  for (Bytes request = authenticator.make_identity_request(); !authenticator.has_succeeded();) {
    steps.push_back({0, client.make_eap_response(request)});
    request = authenticator.handle_response(steps.back().payload, find_password).value();
  }
  return {encode_steps(steps), client.first_request.configuration_body};
}

void run_input(ByteSpan input) {
  if (const auto addresses = ike::parse_requested_addresses(input)) {
    IPSECGW_CHECK(addresses->size() <= 2, "{} addresses for two families", addresses->size());
  }
  ike::EapAuthenticator authenticator{Bytes(crypto::mschap_challenge_size)};
  for (const Step& step : decode_steps(input)) {
    if (!authenticator.handle_response(step.payload, find_password)) return;
    if (!authenticator.has_succeeded()) continue;
    IPSECGW_CHECK(!authenticator.get_master_session_key().empty(), "EAP succeeded without a key");
    return;
  }
}

}  // namespace ipsecgw::fuzz
