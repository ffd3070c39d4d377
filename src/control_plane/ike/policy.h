// What the local end proposes and accepts. Every list is in order of preference and is not empty.
// The defaults are those of the gateway. A change applies to the SAs that are negotiated after it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/ike/encoding/algorithms.h"
#include "control_plane/ike/encoding/identity.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"
#include "shared/common/secret.h"
#include "shared/common/time.h"

namespace ipsecgw::ike {

// The part of the policy that IKE_SA_INIT needs, before the tunnel is known.
struct IkePolicy {
  std::vector<Cipher> ciphers{Cipher::aes_256_gcm, Cipher::aes_192_gcm, Cipher::aes_128_gcm,
                              Cipher::aes_256_cbc, Cipher::aes_192_cbc, Cipher::aes_128_cbc};
  std::vector<Prf> prfs{Prf::hmac_sha256, Prf::hmac_sha384, Prf::hmac_sha512};
  std::vector<Integrity> integrity_algorithms{Integrity::hmac_sha256, Integrity::hmac_sha384,
                                              Integrity::hmac_sha512};
  std::vector<DhGroup> groups{DhGroup::x25519,   DhGroup::p_256,     DhGroup::p_384,
                              DhGroup::p_521,    DhGroup::modp_2048, DhGroup::modp_3072,
                              DhGroup::modp_4096};
  // Sends a NAT detection hash that cannot match, so that the peer encapsulates ESP in UDP, and
  // refuses a peer that lacks NAT traversal.
  bool forces_encapsulation = true;
  // A list without none requires ML-KEM. One that an offer has is preferred to none. The gateway's
  // list depends on its build: see algorithm_policy.h.
  std::vector<Kem> kems{Kem::none};
  bool announces_ppk = false;  // An initiator sends USE_PPK, which Policy::ppk needs.
  // The element of Proposal::additional_key_exchanges in which an offer has kems. With nullopt,
  // each element has them and NONE. The local end accepts them in any.
  std::optional<std::uint8_t> offered_kem_index = 0;
};

struct EspPolicy {
  std::vector<Cipher> ciphers{Cipher::aes_256_gcm, Cipher::aes_128_gcm};
  // For the ciphers that are not AEADs.
  std::vector<Integrity> integrity_algorithms{Integrity::hmac_sha256, Integrity::hmac_sha384,
                                              Integrity::hmac_sha512};
  std::vector<Esn> esn_modes{Esn::enabled, Esn::disabled};
  // For CREATE_CHILD_SA. {none} disables PFS, and a list without none requires it.
  std::vector<DhGroup> groups{DhGroup::x25519,    DhGroup::p_256,     DhGroup::p_384,
                              DhGroup::p_521,     DhGroup::modp_2048, DhGroup::modp_3072,
                              DhGroup::modp_4096, DhGroup::none};
  std::vector<Kem> kems{Kem::none};                   // With PFS. It always has none.
  std::optional<std::uint8_t> offered_kem_index = 0;  // As in IkePolicy.
};

// The inbound SPIs [first, first + count). A session uses them in rotation from a random start.
struct SpiRange {
  static constexpr std::uint32_t min_count = 512;

  Spi first = 256;                    // At least 256.
  std::uint32_t count = 0xffff'ff00;  // At least min_count.
};

class InitiatorAuthenticator;
struct LocalCredential;
struct TrustPolicy;

// Receives the identity that the initiator asked for, if any.
using CredentialSelector = std::function<LocalCredential(const std::optional<Identity>&)>;

struct Policy {
  // Only Session::accept_handshake() and an initiator's handshake read these eight.
  Identity local_id;
  std::optional<Identity> alternative_local_id;  // It replaces local_id if the peer asks for it.
  Identity remote_id;
  SecretBytes psk;
  CredentialSelector select_credential;  // If set, it replaces local_id and psk for the local end.
  std::shared_ptr<const TrustPolicy> trust;  // If set, it replaces psk for the peer.
  SecretBytes ppk;     // If not empty, every handshake must use it. See ppk.h.
  std::string ppk_id;  // What an initiator calls ppk.
  // If set, it replaces psk, trust and ppk in the handshakes that the local end starts.
  InitiatorAuthenticator* authenticator = nullptr;

  // Proposed as traffic selectors, and what the peer's selectors are narrowed to. 1 to 255 each.
  std::vector<IpPrefix> local_prefixes;
  std::vector<IpPrefix> remote_prefixes;
  // The session requests one child for each pair of prefixes instead of one child for all.
  bool creates_child_per_prefix_pair = false;
  // An initiator that has no other IKE SA says so, and the responder drops its older ones.
  bool sends_initial_contact = true;
  // For a responder: the handshake started before an earlier one was accepted, so the peer may have
  // abandoned it for that one. It then displaces no SA, and its own liveness is checked.
  bool may_be_abandoned = false;
  // The caller starts a handshake whenever Session::needs_handshake().
  bool initiates_handshakes = false;
  // The session requests children for the addresses that have none. See child_requests.h.
  bool requests_missing_children = false;
  // The peer may accept no second child, so none is requested unless the prefixes need several. A
  // child that the prefixes exclude entirely stays, and is rekeyed with its negotiated selectors.
  // It carries nothing until one of its prefixes returns.
  bool peer_has_one_child = false;
  // The prefixes only bound what the peer may select. The session then requests a child only if it
  // has none, or has lost one.
  bool accepts_partial_coverage = false;

  IkePolicy ike;
  EspPolicy esp;
  SpiRange inbound_spis;

  // The local end rekeys an SA at a random point in the last rekey_jitter of its lifetime. If the
  // peer still refuses at 1.1 lifetimes, it deletes the SA. nullopt leaves rekeying to the peer.
  std::optional<Duration> child_lifetime = 1h;
  std::optional<Duration> ike_lifetime = 4h;
  double rekey_jitter = 0.1;
  // An IKE SA and its successors by rekeying end this long after their handshake.
  std::optional<Duration> authentication_lifetime;
  // The authentication_lifetime before it was last raised or removed. It limits the IKE SAs from
  // before that change, also if no step of the session ran while it applied.
  struct FormerLifetime {
    std::uint64_t change_count = 0;
    Duration lifetime{};
  } former_authentication_lifetime;

  // How long a replaced child stays installed for inbound packets after its deletion.
  Duration inbound_linger_time = 5s;
  // Checks liveness after this long without a message from the peer. nullopt: only on command.
  std::optional<Duration> liveness_interval;
  // Maintains Session::is_liveness_unconfirmed(), for one more exchange after each handshake.
  bool confirms_liveness = false;

  // The timeout doubles with each transmission, up to 16 times this value. An IKE SA is removed
  // when max_transmission_count transmissions of a request time out: after 143 s by default.
  Duration retransmission_timeout = 1s;
  unsigned max_transmission_count = 12;
  std::optional<Duration> last_transmission_timeout;  // Replaces the doubled one.

  [[nodiscard]] Duration get_transmission_timeout(unsigned transmission_index) const {
    if (last_transmission_timeout && transmission_index + 1 == max_transmission_count) {
      return *last_transmission_timeout;
    }
    return (1U << std::min(transmission_index, 4U)) * retransmission_timeout;
  }
  [[nodiscard]] Duration get_request_timeout() const {
    Duration timeout{};
    for (unsigned index = 0; index < max_transmission_count; ++index)
      timeout += get_transmission_timeout(index);
    return timeout;
  }
  // Makes the transmissions of a request take timeout in all.
  void set_request_timeout(Duration timeout) {
    last_transmission_timeout.reset();
    max_transmission_count = 1;
    while (timeout > get_transmission_timeout(max_transmission_count - 1)) {
      timeout -= get_transmission_timeout(max_transmission_count++ - 1);
    }
    last_transmission_timeout = timeout;
  }
};

}  // namespace ipsecgw::ike
