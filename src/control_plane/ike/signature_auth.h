// The body of an AUTH payload that holds a signature: RFC 7427, and the older methods for RSA with
// SHA-1 (RFC 7296, section 3.8) and for ECDSA (RFC 4754).
#pragma once

#include "control_plane/ike/encoding/payloads.h"
#include "shared/crypto/signature.h"

namespace ipsecgw::ike {

// SIGNATURE_HASH_ALGORITHMS, for IKE_SA_INIT.
[[nodiscard]] Notify make_signature_hash_notify();

// Whether payloads has an AUTH payload of another method than the pre-shared key.
[[nodiscard]] bool has_signature(const Payloads& payloads);

// Uses RFC 7427 if peer_sa_init names a SHA-2 hash, with PSS if peer_auth_body has a PSS signature.
// peer_auth_body may be empty.
[[nodiscard]] Bytes sign_auth_body(const crypto::PrivateKey& key, ByteSpan signed_octets,
                                   const Payloads& peer_sa_init, ByteSpan peer_auth_body);

[[nodiscard]] Expected<void> verify_auth_body(const crypto::PublicKey& key, ByteSpan signed_octets,
                                              ByteSpan auth_body);

}  // namespace ipsecgw::ike
