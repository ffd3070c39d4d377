// The nonces and the optional Diffie-Hellman exchange from which every kind of SA gets its keys.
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
};

// Combines local_share with the peer's nonce and KE payloads. Fails with INVALID_SYNTAX.
[[nodiscard]] Negotiated<KeyAgreement> agree_on_keys(const KeyShare& local_share, Role local_role,
                                                     const Payloads& peer_payloads);

// Returns the group that an INVALID_KE_PAYLOAD in response asks for, if it is in allowed_groups.
[[nodiscard]] std::optional<DhGroup> find_requested_group(const Payloads& response,
                                                          std::span<const DhGroup> allowed_groups);

// For IKE SPIs and SA IDs, where zero means none.
[[nodiscard]] std::uint64_t generate_nonzero_id(RandomSource& random);

}  // namespace ipsecgw::ike
