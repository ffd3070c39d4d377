// The key encapsulation mechanism ML-KEM (FIPS 203). Every function is thread-safe, and takes all
// its randomness from its parameter random. See journal/post-quantum.md.
#pragma once

#include "shared/crypto/key_exchange.h"

namespace ipsecgw::crypto {

enum class MlKemParameterSet : std::uint8_t { ml_kem_768, ml_kem_1024 };

struct Encapsulation {
  Bytes ciphertext;
  SecretBytes shared_secret;
};

// Fails if the program was built without OpenSSL 3.5. So does each function below.
[[nodiscard]] Expected<void> check_ml_kem_support();

// The private key is the 64-byte seed.
[[nodiscard]] Expected<KeyPair> generate_ml_kem_key_pair(MlKemParameterSet parameter_set,
                                                         RandomSource& random);

// Fails if public_key does not pass the checks of section 7.2.
[[nodiscard]] Expected<Encapsulation> encapsulate_secret(MlKemParameterSet parameter_set,
                                                         ByteSpan public_key, RandomSource& random);

// Fails if ciphertext has the wrong size. Any other invalid ciphertext yields an unrelated secret.
[[nodiscard]] Expected<SecretBytes> decapsulate_secret(MlKemParameterSet parameter_set,
                                                       ByteSpan private_key, ByteSpan ciphertext);

}  // namespace ipsecgw::crypto
