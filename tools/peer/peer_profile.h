// The settings of one kind of customer device.
#pragma once

#include <optional>

#include "control_plane/ike/encoding/algorithms.h"
#include "shared/common/time.h"

namespace ipsecgw::peer {

enum class RekeyInitiator { peer, gateway, both };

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
  bool uses_pfs = true;
  bool uses_esn = false;
  unsigned replay_window = 32;
  bool is_behind_nat = false;
  RekeyInitiator rekey_initiator = RekeyInitiator::both;
  SaLifetimes lifetimes;  // At the ends that rekey_initiator names.
  std::optional<Duration> liveness_interval;

  [[nodiscard]] SaLifetimes get_gateway_lifetimes() const {
    return rekey_initiator == RekeyInitiator::peer ? SaLifetimes{max_sa_lifetime, max_sa_lifetime}
                                                   : lifetimes;
  }
};

}  // namespace ipsecgw::peer
