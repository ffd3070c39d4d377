#include "control_plane/ike/authentication.h"

#include <fmt/format.h>

#include "control_plane/ike/credentials.h"
#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/signature_auth.h"
#include "shared/crypto/certificate_path.h"

namespace ipsecgw::ike {
namespace {

using crypto::Certificate;

constexpr std::size_t max_certificate_count = 10;

template <typename T>
using Verified = Expected<T, CertificateFailure>;

const Bytes& get_peer_id_body(const IkeSaKeys& keys, const Payloads& peer_payloads) {
  return keys.is_initiator() ? peer_payloads.responder_id_body : peer_payloads.initiator_id_body;
}

CertificateFailure describe_failure(std::string_view event_kind, const Certificate& certificate,
                                    std::string_view problem) {
  return {event_kind,
          fmt::format("the certificate '{}' (serial {}) {}", certificate.format_subject(),
                      certificate.format_serial_number(), problem)};
}

CertificateFailure describe_path_error(const crypto::PathError& error) {
  using Cause = crypto::PathError::Cause;
  const Certificate& certificate = error.certificate;
  if (error.cause == Cause::expired) {
    return describe_failure(
        "certificate_expired", certificate,
        "expired at " + crypto::format_certificate_time(certificate.get_expiry_time()));
  }
  if (error.cause == Cause::not_yet_valid) {
    return describe_failure(
        "certificate_expired", certificate,
        "is not valid before " + crypto::format_certificate_time(certificate.get_start_time()));
  }
  return error.cause == Cause::unknown_issuer
             ? describe_failure("certificate_untrusted", certificate,
                                fmt::format("was issued by '{}', which is not in the tenant's "
                                            "ca_certificates",
                                            certificate.format_issuer()))
             : describe_failure("certificate_invalid", certificate,
                                "is refused: " + error.description);
}

Verified<std::vector<Certificate>> validate_chain(const std::vector<Bytes>& encoded_chain,
                                                  const TrustPolicy& trust, WallTime wall_time) {
  const auto describe_malformed = [](const Error& error) {
    return CertificateFailure{"certificate_invalid", error.message};
  };
  if (encoded_chain.size() > max_certificate_count) {
    return make_unexpected(describe_malformed(
        {.message = fmt::format("the peer sent {} certificates, expected at most {}",
                                encoded_chain.size(), max_certificate_count)}));
  }
  std::vector<Certificate> chain;
  for (const Bytes& der : encoded_chain) {
    ASSIGN_OR_RETURN(auto certificate, Certificate::parse(der).map_error(describe_malformed));
    chain.push_back(std::move(certificate));
  }
  std::vector<Certificate> authorities;
  for (const std::string& der : trust.ca_bundle.certificates()) {
    ASSIGN_OR_RETURN(auto certificate,
                     Certificate::parse(as_byte_span(der)).map_error(describe_malformed));
    // An authority that was revoked and then renewed with the same key is trusted through the
    // renewal.
    const bool is_superseded =
        std::ranges::binary_search(trust.revoked_ids, certificate.compute_id()) &&
        std::ranges::count(trust.ca_bundle.key_hashes(),
                           copy_to_string(certificate.compute_key_hash())) > 0;
    if (!is_superseded) authorities.push_back(std::move(certificate));
  }
  return crypto::validate_path(chain, authorities, wall_time).map_error(describe_path_error);
}

Verified<void> check_identity(const Certificate& certificate, const Identity& identity) {
  constexpr std::size_t max_listed_count = 4;
  const std::string lookup_key = identity.get_lookup_key();
  std::vector<std::string> names;
  for (const Identity& name : list_identities(certificate)) {
    if (name.get_lookup_key() == lookup_key) return {};
    if (names.size() < max_listed_count) names.push_back(name.to_typed_string());
  }
  return make_unexpected(
      describe_failure("certificate_mismatch", certificate,
                       fmt::format("lacks the peer's identity {}; it has {}",
                                   identity.to_typed_string(), fmt::join(names, "; "))));
}

Expected<void> check_signature(const Certificate& certificate, ByteSpan signed_octets,
                               ByteSpan auth_body) {
  if (!certificate.allows_signatures()) {
    return make_error(ErrorCode::unauthenticated, "its key usage lacks digitalSignature");
  }
  ASSIGN_OR_RETURN(const crypto::PublicKey key, certificate.get_public_key());
  return verify_auth_body(key, signed_octets, auth_body);
}

}  // namespace

void add_local_authentication(const Policy& policy, const IkeSaKeys& keys,
                              const Transcript& transcript, const Payloads* request,
                              Payloads& output) {
  std::optional<Identity> requested_id;
  if (request != nullptr && !request->responder_id_body.empty()) {
    requested_id = decode_identity(request->responder_id_body);
  }
  std::optional<LocalCredential> credential;
  if (policy.select_credential) credential = policy.select_credential(requested_id);
  const Identity& identity = credential ? credential->identity : policy.local_id;
  const auto is_requested = [&](const std::optional<Identity>& candidate) {
    return requested_id && candidate &&
           requested_id->get_lookup_key() == candidate->get_lookup_key();
  };
  // A peer may compare identity types, so the response repeats the form that it asked for.
  const bool is_match =
      is_requested(identity) || (!credential && is_requested(policy.alternative_local_id));
  Bytes& id_body = keys.is_initiator() ? output.initiator_id_body : output.responder_id_body;
  id_body = encode_identity(is_match ? *requested_id : identity);
  if (!credential) {
    output.auth_body =
        copy_to_bytes(compute_psk_auth(keys, transcript, keys.local_role, id_body, policy.psk));
    return;
  }
  const Payloads peer_sa_init =
      parse_plain_message(keys.is_initiator() ? transcript.response : transcript.request).value();
  output.certificates = std::move(credential->chain);
  output.auth_body = sign_auth_body(
      credential->key, compute_signed_octets(keys, transcript, keys.local_role, id_body),
      peer_sa_init, request != nullptr ? ByteSpan(request->auth_body) : ByteSpan());
}

CertificateVerdict verify_certificate_auth(const TrustPolicy& trust, const IkeSaKeys& keys,
                                           const Transcript& transcript,
                                           const Payloads& peer_payloads, WallTime wall_time) {
  const Bytes& id_body = get_peer_id_body(keys, peer_payloads);
  const Identity identity = decode_identity(id_body);
  if (!has_signature(peer_payloads) || peer_payloads.certificates.empty()) {
    return make_unexpected(describe_missing_certificate(identity, peer_payloads));
  }
  ASSIGN_OR_RETURN(const std::vector<Certificate> path,
                   validate_chain(peer_payloads.certificates, trust, wall_time));
  proto::CertificatePath summary;
  for (const Certificate& certificate : path) {
    const crypto::CertificateId id = certificate.compute_id();
    if (std::ranges::binary_search(trust.revoked_ids, id)) {
      return make_unexpected(describe_failure(
          "certificate_revoked", certificate,
          fmt::format("is on the revocation list of '{}'", certificate.format_issuer())));
    }
    summary.add_certificate_ids(id);
    summary.add_key_hashes(copy_to_string(certificate.compute_key_hash()));
  }
  if (find_distrust_reason(summary, trust.ca_bundle, trust.revoked_ids)) {
    return make_unexpected(describe_failure("certificate_revoked", path.back(),
                                            "is below an authority that is on a revocation list"));
  }
  summary.set_expiry_unix_seconds(std::ranges::min(path, {}, &Certificate::get_expiry_time)
                                      .get_expiry_time()
                                      .time_since_epoch()
                                      .count());
  RETURN_IF_ERROR(check_identity(path.front(), identity));
  const auto signature_check = check_signature(
      path.front(), compute_signed_octets(keys, transcript, invert_role(keys.local_role), id_body),
      peer_payloads.auth_body);
  if (signature_check) return summary;
  if (keys.has_ppk) {
    return make_unexpected(describe_failure(
        "wrong_ppk", path.front(),
        "is refused with the tunnel's ppk: " + signature_check.error().to_string()));
  }
  return make_unexpected(describe_failure("certificate_invalid", path.front(),
                                          "is refused: " + signature_check.error().to_string()));
}

CertificateFailure describe_wrong_key(const Identity& identity, bool has_ppk) {
  return {has_ppk ? "wrong_ppk" : "wrong_key",
          fmt::format("{} did not authenticate with the tunnel's pre-shared key{}",
                      identity.to_typed_string(), has_ppk ? " and ppk" : "")};
}

CertificateFailure describe_missing_certificate(const Identity& identity,
                                                const Payloads& peer_payloads) {
  return {"certificate_missing",
          fmt::format("{} {}", identity.to_typed_string(),
                      has_signature(peer_payloads)
                          ? "signed IKE_AUTH, but did not send its certificate"
                          : "used a pre-shared key or EAP, but a certificate is required")};
}

Verified<std::shared_ptr<const proto::CertificatePath>> authenticate_peer(
    const Policy& policy, const IkeSaKeys& keys, const Transcript& transcript,
    const Payloads& peer_payloads, WallTime wall_time) {
  const Bytes& id_body = get_peer_id_body(keys, peer_payloads);
  const Identity identity = decode_identity(id_body);
  if (identity.get_lookup_key() != policy.remote_id.get_lookup_key()) {
    return make_unexpected(
        CertificateFailure{"identity_mismatch",
                           fmt::format("the peer's identity is {}, expected {}",
                                       identity.to_typed_string(), policy.remote_id.to_string())});
  }
  if (policy.trust) {
    auto path = verify_certificate_auth(*policy.trust, keys, transcript, peer_payloads, wall_time);
    if (!path) return make_unexpected(path.error());
    return std::make_shared<const proto::CertificatePath>(std::move(*path));
  }
  const SecretBytes expected_body =
      compute_psk_auth(keys, transcript, invert_role(keys.local_role), id_body, policy.psk);
  if (!crypto::are_equal_in_constant_time(peer_payloads.auth_body, expected_body)) {
    return make_unexpected(describe_wrong_key(identity, keys.has_ppk));
  }
  return nullptr;
}

}  // namespace ipsecgw::ike
