// Post-quantum pre-shared keys (RFC 8784). A tunnel has at most one, and then requires it. The AUTH
// payload proves which key the peer has, so a responder does not compare the PPK_ID.
#pragma once

#include "control_plane/ike/authentication.h"

namespace ipsecgw::ike {

inline constexpr std::string_view ppk_missing_cause = "ppk_missing";

// Mixes policy.ppk into keys and names it in request, unless it is empty. Fails if the responder
// has not announced support.
[[nodiscard]] Negotiated<void> add_initiator_ppk(const Policy& policy, const Transcript& transcript,
                                                 IkeSaKeys& keys, Payloads& request);

// Fails if the message with the peer's AUTH payload cannot be valid for an end that has a PPK or,
// without has_ppk, for one that has none.
[[nodiscard]] Expected<void, CertificateFailure> check_ppk_use(bool has_ppk,
                                                               const Payloads& peer_payloads);

// Replaces the AUTH payload of request with the one for a responder without a PPK, if it has both.
void select_auth_without_ppk(Payloads& request);

// Turns keys and request into what a responder with ppk, which may be empty, authenticates.
[[nodiscard]] Expected<void, CertificateFailure> apply_responder_ppk(ByteSpan ppk, IkeSaKeys& keys,
                                                                     Payloads& request);

}  // namespace ipsecgw::ike
