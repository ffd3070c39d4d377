#include "control_plane/ike/ppk.h"

#include "control_plane/ike/message.h"

namespace ipsecgw::ike {

Negotiated<void> add_initiator_ppk(const Policy& policy, const Transcript& transcript,
                                   IkeSaKeys& keys, Payloads& request) {
  constexpr std::uint8_t fixed_id_type = 2;
  if (policy.ppk.empty()) return {};
  if (parse_plain_message(transcript.response)->find_notify(NotifyType::use_ppk) == nullptr) {
    return make_unexpected(
        Failure{{NotifyType::authentication_failed},
                "the tunnel has a ppk, but the peer answered IKE_SA_INIT without USE_PPK",
                ppk_missing_cause});
  }
  keys.mix_ppk(policy.ppk);
  Bytes ppk_id{fixed_id_type};
  std::ranges::copy(policy.ppk_id, std::back_inserter(ppk_id));
  request.notifies.push_back({NotifyType::ppk_identity, std::move(ppk_id)});
  return {};
}

Expected<void, CertificateFailure> check_ppk_use(bool has_ppk, const Payloads& peer_payloads) {
  const bool peer_has_ppk = peer_payloads.find_notify(NotifyType::ppk_identity) != nullptr;
  if (has_ppk && !peer_has_ppk) {
    return make_unexpected(
        CertificateFailure{ppk_missing_cause, "the tunnel has a ppk, but the peer used none"});
  }
  if (!has_ppk && peer_has_ppk && peer_payloads.find_notify(NotifyType::no_ppk_auth) == nullptr) {
    return make_unexpected(CertificateFailure{
        "unexpected_ppk", "the peer requires a post-quantum pre-shared key, but no ppk is set"});
  }
  return {};
}

void select_auth_without_ppk(Payloads& request) {
  constexpr std::size_t auth_header_size = 4;  // Both use the same method.
  const Notify* alternative = request.find_notify(NotifyType::no_ppk_auth);
  if (alternative == nullptr || request.auth_body.empty()) return;
  request.auth_body.resize(auth_header_size);
  std::ranges::copy(alternative->data, std::back_inserter(request.auth_body));
}

Expected<void, CertificateFailure> apply_responder_ppk(ByteSpan ppk, IkeSaKeys& keys,
                                                       Payloads& request) {
  RETURN_IF_ERROR(check_ppk_use(!ppk.empty(), request));
  if (ppk.empty()) {
    select_auth_without_ppk(request);
  } else {
    keys.mix_ppk(ppk);
  }
  return {};
}

}  // namespace ipsecgw::ike
