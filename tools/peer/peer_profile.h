// The settings of one kind of customer device.
#pragma once

#include <algorithm>
#include <optional>

#include "control_plane/ike/encoding/algorithms.h"
#include "shared/common/time.h"

namespace ipsecgw::peer {

enum class RekeyInitiator { peer, gateway, both };

// `fast` makes 12 transmissions of a request in 143 s, the second after 1 s. `strongswan` makes 6
// in 165 s, the second after 4 s. The device then drops its SAs.
enum class Retransmission { fast, strongswan };

struct SaLifetimes {
  Duration child = 1h;
  Duration ike = 8h;
};

// The bounds of the REST API.
inline constexpr Duration min_sa_lifetime = 2s;
inline constexpr Duration max_sa_lifetime = std::chrono::days(30);

struct PeerProfile {
  ike::Cipher esp_cipher = ike::Cipher::aes_256_gcm;
  ike::Integrity esp_hash = ike::Integrity::hmac_sha256;  // For AES-CBC.
  ike::Cipher ike_cipher = ike::Cipher::aes_256_gcm;
  ike::DhGroup dh_group = ike::DhGroup::x25519;
  ike::Kem kem = ike::Kem::none;  // For IKE SAs, and for children with PFS.
  bool uses_pfs = true;
  bool uses_esn = false;
  unsigned replay_window = 32;
  bool is_behind_nat = false;
  // Sends a packet on a new child SA right behind the response that creates it, as RFC 7296,
  // section 2.8, allows.
  bool sends_on_unconfirmed_child = false;
  RekeyInitiator rekey_initiator = RekeyInitiator::both;
  SaLifetimes lifetimes;  // At the ends that rekey_initiator names.
  std::optional<Duration> liveness_interval;
  std::optional<Duration> rekey_margin;  // See get_hard_lifetime().
  Retransmission retransmission = Retransmission::fast;

  // Returns the age at which the device drops an SA, whichever end should have rekeyed it. The
  // default margin is strongSwan's 10%, but at least 30 s: tests shorten lifetimes, but not
  // failovers or retransmission timeouts.
  [[nodiscard]] Duration get_hard_lifetime(Duration lifetime) const {
    return lifetime + rekey_margin.value_or(std::max<Duration>(lifetime / 10, 30s));
  }

  [[nodiscard]] SaLifetimes get_gateway_lifetimes() const {
    return rekey_initiator == RekeyInitiator::peer ? SaLifetimes{max_sa_lifetime, max_sa_lifetime}
                                                   : lifetimes;
  }
};

}  // namespace ipsecgw::peer
