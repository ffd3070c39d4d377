// Ephemeral Diffie-Hellman, with values in the encoding of IKEv2 (RFC 7296, RFC 5903, RFC 8031).
// Every function is thread-safe.
#pragma once

#include "shared/common/error.h"
#include "shared/common/random.h"
#include "shared/common/secret.h"

namespace ipsecgw::crypto {

enum class KeyExchangeMethod : std::uint8_t {
  modp_1024,
  modp_2048,
  modp_3072,
  modp_4096,
  p_256,
  p_384,
  p_521,
  x25519,
};

// Plain bytes, so that an exchange can be stored and finished by another process.
struct KeyPair {
  SecretBytes private_key;
  Bytes public_value;
};

// random is the only source of the private key, so a seeded source reproduces the pair.
[[nodiscard]] KeyPair generate_key_pair(KeyExchangeMethod method, RandomSource& random);

// Fails if peer_value does not pass the checks of RFC 6989 or RFC 8031.
[[nodiscard]] Expected<SecretBytes> compute_shared_secret(KeyExchangeMethod method,
                                                          const KeyPair& key_pair,
                                                          ByteSpan peer_value);

}  // namespace ipsecgw::crypto
