// Key derivation and pre-shared key authentication (RFC 7296, sections 2.13 to 2.18).
#pragma once

#include <algorithm>

#include "control_plane/ike/encoding/algorithms.h"
#include "control_plane/ike/encoding/datagram.h"
#include "shared/common/identifiers.h"
#include "shared/common/secret.h"

namespace ipsecgw::ike {

// The role in the exchange that created an SA.
enum class Role : std::uint8_t { initiator, responder };

[[nodiscard]] constexpr Role invert_role(Role role) {
  return role == Role::initiator ? Role::responder : Role::initiator;
}

struct Nonces {
  Bytes initiator;
  Bytes responder;

  // Decides rekey collisions (section 2.8.1).
  [[nodiscard]] const Bytes& get_lowest() const { return std::min(initiator, responder); }
};

// What both ends of an IKE SA share, and which of them the local end is.
struct IkeSaKeys {
  Role local_role = Role::initiator;
  IkeSpi initiator_spi = 0;
  IkeSpi responder_spi = 0;
  IkeSuite suite;
  SecretBytes material;  // SK_d | SK_ai | SK_ar | SK_ei | SK_er | SK_pi | SK_pr.
  // After a rekey that changes the PRF, strongSwan expands SKEYSEED with the old PRF, and not with
  // the new one as section 2.18 requires. This is that result, until a message of the peer shows
  // which of the two it has. Otherwise it is empty.
  SecretBytes alternative_material;
  bool has_ppk = false;  // SK_d depends on a post-quantum pre-shared key.

  // Requires alternative_material.
  [[nodiscard]] IkeSaKeys make_alternative_keys() const {
    return {local_role, initiator_spi, responder_spi, suite, alternative_material, {}, has_ppk};
  }

  // Sets both materials from the other fields. predecessor is the IKE SA that is rekeyed, or null.
  // kem_secret is the result of a rekey's IKE_FOLLOWUP_KE.
  void derive_material(ByteSpan shared_secret, const Nonces& nonces, const IkeSaKeys* predecessor,
                       ByteSpan kem_secret = {});
  // Replaces SK_d, SK_pi and SK_pr (RFC 8784, section 3).
  void mix_ppk(ByteSpan ppk);

  // That of the first IKE_AUTH exchange, which follows IKE_INTERMEDIATE if there is one.
  [[nodiscard]] MessageId get_auth_message_id() const { return suite.kem == Kem::none ? 1 : 2; }

  [[nodiscard]] bool is_initiator() const { return local_role == Role::initiator; }
  [[nodiscard]] IkeSpi get_local_spi() const {
    return is_initiator() ? initiator_spi : responder_spi;
  }

  // The results alias material.
  [[nodiscard]] ByteSpan get_derivation_key() const;
  [[nodiscard]] ByteSpan get_integrity_key(Role sender) const;
  [[nodiscard]] ByteSpan get_encryption_key(Role sender) const;
  [[nodiscard]] ByteSpan get_authentication_key(Role sender) const;
};

struct ChildKeys {
  SecretBytes inbound;
  SecretBytes outbound;
};

// local_role is the role in the exchange that creates the child. shared_secret is empty without
// PFS, and kem_secret without IKE_FOLLOWUP_KE.
[[nodiscard]] ChildKeys derive_child_keys(const IkeSaKeys& keys, Role local_role,
                                          const EspSuite& suite, ByteSpan shared_secret,
                                          const Nonces& nonces, ByteSpan kem_secret = {});
// Returns a nonzero ID. Keys that a repeated response yields again get the same one.
[[nodiscard]] SaId derive_child_id(const ChildKeys& keys, Role local_role);

// The exchanges that IKE_AUTH authenticates.
struct Transcript {
  Bytes request;  // Of IKE_SA_INIT.
  Bytes response;
  Nonces nonces;
  Bytes intermediate_auth;  // IntAuth of RFC 9242, section 3.3.2. Empty without that exchange.
};

// Returns the MAC of an IKE_INTERMEDIATE message under the keys that protected it.
[[nodiscard]] SecretBytes compute_intermediate_auth(const IkeSaKeys& keys, Role sender,
                                                    ByteSpan unprotected_message);

// Returns what signer's AUTH payload covers. id_body is the body of signer's ID payload.
[[nodiscard]] SecretBytes compute_signed_octets(const IkeSaKeys& keys, const Transcript& transcript,
                                                Role signer, ByteSpan id_body);

// Returns the body of signer's AUTH payload.
[[nodiscard]] SecretBytes compute_psk_auth(const IkeSaKeys& keys, const Transcript& transcript,
                                           Role signer, ByteSpan id_body, ByteSpan psk);

}  // namespace ipsecgw::ike
