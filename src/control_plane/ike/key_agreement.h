// The nonces and the optional key exchanges from which every kind of SA gets its keys.
#pragma once

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/keys.h"

namespace ipsecgw::ike {

// One end's contribution.
struct KeyShare {
  Bytes nonce;
  DhGroup group = DhGroup::none;
  crypto::KeyPair key_pair;  // Empty if group is none.

  [[nodiscard]] static KeyShare generate(DhGroup group, RandomSource& random);
  // Sets the nonce and KE payloads.
  void add_to_payloads(Payloads& payloads) const;
};

struct KeyAgreement {
  Role local_role = Role::initiator;
  Nonces nonces;
  SecretBytes shared_secret;  // Empty if the group is none.
  SecretBytes kem_secret;     // Empty without IKE_FOLLOWUP_KE.
};

// Combines local_share with the peer's nonce and KE payloads. Fails with INVALID_SYNTAX.
[[nodiscard]] Negotiated<KeyAgreement> agree_on_keys(const KeyShare& local_share, Role local_role,
                                                     const Payloads& peer_payloads);

// What the initiator of an additional key exchange keeps until the response.
struct KemShare {
  Kem kem = Kem::none;
  SecretBytes private_key;
};

// The three steps of an additional key exchange. The first two set the KE payload of their last
// parameter, and the last two return the shared secret. Each fails with INVALID_SYNTAX.
[[nodiscard]] Negotiated<KemShare> start_kem_exchange(Kem kem, RandomSource& random,
                                                      Payloads& request);
[[nodiscard]] Negotiated<SecretBytes> answer_kem_exchange(Kem kem, const Payloads& request,
                                                          RandomSource& random, Payloads& response);
// It also fails with the error notification of response, if there is one.
[[nodiscard]] Negotiated<SecretBytes> finish_kem_exchange(const KemShare& share,
                                                          const Payloads& response);

// Returns the group that an INVALID_KE_PAYLOAD in response asks for, if it is in allowed_groups.
[[nodiscard]] std::optional<DhGroup> find_requested_group(const Payloads& response,
                                                          std::span<const DhGroup> allowed_groups);

// For IKE SPIs and SA IDs, where zero means none.
[[nodiscard]] std::uint64_t generate_nonzero_id(RandomSource& random);

}  // namespace ipsecgw::ike
