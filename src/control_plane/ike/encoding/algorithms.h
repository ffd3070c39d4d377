// The algorithms that IKE can negotiate. To add one, add its enumerator, its row in the table of
// algorithms.cc, its entry in algorithm_policy.cc and, if it is allowed by default, its entry in
// policy.h.
#pragma once

#include <string>

#include "proto/types.pb.h"
#include "shared/crypto/hash.h"
#include "shared/crypto/key_exchange.h"
#include "shared/crypto/ml_kem.h"

namespace ipsecgw::ike {

// The enumerators below are transform codes: the IANA transform ID in the low 16 bits and the Key
// Length attribute, if there is one, in the high 16 bits. They are stored, so they never change.
using TransformCode = std::uint32_t;

[[nodiscard]] constexpr TransformCode make_transform_code(std::uint16_t transform_id,
                                                          std::uint16_t key_bit_count) {
  return TransformCode{key_bit_count} << 16U | transform_id;
}

enum class Cipher : TransformCode {
  aes_128_cbc = make_transform_code(12, 128),
  aes_192_cbc = make_transform_code(12, 192),
  aes_256_cbc = make_transform_code(12, 256),
  aes_128_gcm = make_transform_code(20, 128),
  aes_192_gcm = make_transform_code(20, 192),
  aes_256_gcm = make_transform_code(20, 256),
  chacha20_poly1305 = 28,  // For ESP only.
};
enum class Prf : TransformCode { hmac_sha1 = 2, hmac_sha256 = 5, hmac_sha384 = 6, hmac_sha512 = 7 };
enum class Integrity : TransformCode {
  none = 0,
  hmac_sha1 = 2,
  hmac_sha256 = 12,
  hmac_sha384 = 13,
  hmac_sha512 = 14,
};
enum class DhGroup : TransformCode {
  none = 0,
  modp_1024 = 2,
  modp_2048 = 14,
  modp_3072 = 15,
  modp_4096 = 16,
  p_256 = 19,
  p_384 = 20,
  p_521 = 21,
  x25519 = 31,
};
// The method of an additional key exchange (RFC 9370), which follows that of a DhGroup.
enum class Kem : TransformCode { none = 0, ml_kem_768 = 36, ml_kem_1024 = 37 };
enum class Esn : TransformCode { disabled = 0, enabled = 1 };

struct IkeSuite {
  Cipher cipher = Cipher::aes_256_gcm;
  Prf prf = Prf::hmac_sha256;
  Integrity integrity = Integrity::none;  // none if and only if cipher is an AEAD.
  DhGroup group = DhGroup::x25519;
  Kem kem = Kem::none;
  std::uint8_t kem_index = 0;  // In Proposal::additional_key_exchanges.

  [[nodiscard]] std::string to_string() const;
};

struct EspSuite {
  Cipher cipher = Cipher::aes_256_gcm;
  Esn esn = Esn::disabled;
  DhGroup group = DhGroup::none;
  Integrity integrity = Integrity::none;  // none if and only if cipher is an AEAD.
  Kem kem = Kem::none;                    // none if group is none.
  std::uint8_t kem_index = 0;             // In Proposal::additional_key_exchanges.

  [[nodiscard]] proto::EspCipher get_esp_cipher() const;
  [[nodiscard]] std::string to_string() const;
};

struct CipherProperties {
  Cipher algorithm;
  std::string_view name;
  std::size_t key_size;
  std::size_t salt_size;  // The salt follows the key in the keying material.
  bool is_aead;
  proto::EspCipher esp_cipher;  // Specified for the AEADs that the packet path has.
};

struct PrfProperties {
  Prf algorithm;
  std::string_view name;
  crypto::HashAlgorithm hash;
};

// The key is as long as the digest.
struct IntegrityProperties {
  Integrity algorithm;
  std::string_view name;
  crypto::HashAlgorithm hash;
  Prf prf;                      // With the same hash.
  proto::EspCipher esp_cipher;  // Together with AES-CBC.
};

struct DhGroupProperties {
  DhGroup algorithm;
  std::string_view name;
  crypto::KeyExchangeMethod method;
};

struct KemProperties {
  Kem algorithm;
  std::string_view name;
  crypto::MlKemParameterSet parameter_set;
};

// Whether each algorithm of suite is an enumerator.
[[nodiscard]] bool is_implemented(const IkeSuite& suite);
[[nodiscard]] bool is_implemented(const EspSuite& suite);

// algorithm must be an enumerator other than none.
[[nodiscard]] const CipherProperties& get_properties(Cipher algorithm);
[[nodiscard]] const PrfProperties& get_properties(Prf algorithm);
[[nodiscard]] const IntegrityProperties& get_properties(Integrity algorithm);
[[nodiscard]] const DhGroupProperties& get_properties(DhGroup algorithm);
[[nodiscard]] const KemProperties& get_properties(Kem algorithm);

// Each returns the keyword of strongSwan's proposal syntax, or the number of an unknown algorithm.
[[nodiscard]] std::string to_string(Cipher algorithm);
[[nodiscard]] std::string to_string(Prf algorithm);
[[nodiscard]] std::string to_string(Integrity algorithm);
[[nodiscard]] std::string to_string(DhGroup algorithm);
[[nodiscard]] std::string to_string(Kem algorithm);
[[nodiscard]] std::string to_string(Esn algorithm);

}  // namespace ipsecgw::ike
