// The ID, CERT and AUTH payloads of IKE_AUTH, in either role. With certificates, each function
// takes about a millisecond, so it must not run on an event loop.
#pragma once

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/keys.h"
#include "control_plane/ike/policy.h"
#include "proto/certificates.pb.h"

namespace ipsecgw::ike {

// Sets the local end's ID, CERT and AUTH payloads in output. request is the peer's IKE_AUTH
// request, or null if the local end is the initiator.
void add_local_authentication(const Policy& policy, const IkeSaKeys& keys,
                              const Transcript& transcript, const Payloads* request,
                              Payloads& output);

struct CertificateFailure {
  std::string_view event_kind;
  std::string message;  // For the tunnel's administrator.
};

using CertificateVerdict = Expected<proto::CertificatePath, CertificateFailure>;

// For a peer that sent no signature or no certificate. It is cheap.
[[nodiscard]] CertificateFailure describe_missing_certificate(const Identity& identity,
                                                              const Payloads& peer_payloads);

// For an AUTH payload that does not match the pre-shared key, together with the PPK if has_ppk.
[[nodiscard]] CertificateFailure describe_wrong_key(const Identity& identity, bool has_ppk);

// Succeeds if the peer's certificate has a valid and unrevoked path to an authority of trust, names
// the identity in the peer's ID payload, and has the key that signed the AUTH payload.
[[nodiscard]] CertificateVerdict verify_certificate_auth(const TrustPolicy& trust,
                                                         const IkeSaKeys& keys,
                                                         const Transcript& transcript,
                                                         const Payloads& peer_payloads,
                                                         WallTime wall_time);

// Verifies that the peer is policy.remote_id. The result is null for a pre-shared key.
[[nodiscard]] Expected<std::shared_ptr<const proto::CertificatePath>, CertificateFailure>
authenticate_peer(const Policy& policy, const IkeSaKeys& keys, const Transcript& transcript,
                  const Payloads& peer_payloads, WallTime wall_time);

}  // namespace ipsecgw::ike
