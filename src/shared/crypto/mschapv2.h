// The computations of MS-CHAP-V2 (RFC 2759) and of its keys (RFC 3079). Thread-safe.
#pragma once

#include <string_view>

#include "shared/common/error.h"
#include "shared/common/secret.h"

namespace ipsecgw::crypto {

inline constexpr std::size_t mschap_challenge_size = 16;
inline constexpr std::size_t nt_response_size = 24;

// Fails if OpenSSL has no MD4 or no DES.
[[nodiscard]] Expected<void> check_mschap_support();

// Fails unless password is UTF-8 for 1 to 256 UTF-16 code units. The result is as secret as the
// password, because it suffices to authenticate.
[[nodiscard]] Expected<SecretBytes> compute_nt_password_hash(std::string_view password);

struct MschapChallenge {
  ByteSpan authenticator_challenge;
  ByteSpan peer_challenge;
  std::string_view user_name;  // Without a "DOMAIN\" prefix.
};

struct MschapProofs {
  Bytes nt_response;             // The peer's proof.
  Bytes authenticator_response;  // The authenticator's proof.
  SecretBytes master_session_key;
};

// Requires check_mschap_support().
[[nodiscard]] MschapProofs compute_mschap_proofs(const MschapChallenge& challenge,
                                                 ByteSpan password_hash);

}  // namespace ipsecgw::crypto
