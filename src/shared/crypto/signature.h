// RSA and ECDSA signatures, on OpenSSL. Keys are immutable, cheap to copy and thread-safe.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>

#include "shared/common/error.h"
#include "shared/crypto/hash.h"

namespace ipsecgw::crypto {

enum class KeyType : std::uint8_t { rsa, p_256, p_384, p_521 };

enum class SignatureFormat : std::uint8_t {
  rsa_pkcs1,
  rsa_pss,  // MGF1 has the hash of the message.
  ecdsa_der,
  ecdsa_concatenated,  // r | s (RFC 4754).
};

struct SignatureScheme {
  SignatureFormat format;
  HashAlgorithm hash;

  bool operator==(const SignatureScheme&) const = default;
};

// Each converts the AlgorithmIdentifier of RFC 7427, appendix A, for SHA-2 only.
[[nodiscard]] std::optional<SignatureScheme> decode_signature_scheme(ByteSpan der);
[[nodiscard]] Bytes encode_signature_scheme(const SignatureScheme& scheme);

class PublicKey {
 public:
  // The upper bound limits the cost of one signature.
  static constexpr int min_rsa_bit_count = 2048;
  static constexpr int max_rsa_bit_count = 4096;

  // Shares key, which may be null. Fails for another type or size of key.
  [[nodiscard]] static Expected<PublicKey> share_key(EVP_PKEY* key);

  [[nodiscard]] KeyType get_type() const { return type_; }
  [[nodiscard]] EVP_PKEY* get_handle() const { return key_.get(); }
  [[nodiscard]] bool has_same_public_value(const PublicKey& other) const;
  [[nodiscard]] bool verify_signature(const SignatureScheme& scheme, ByteSpan message,
                                      ByteSpan signature) const;

 private:
  PublicKey(EVP_PKEY* key, KeyType type);

  std::shared_ptr<EVP_PKEY> key_;
  KeyType type_;
};

class PrivateKey : public PublicKey {
 public:
  // An RSA key has min_rsa_bit_count bits.
  [[nodiscard]] static PrivateKey generate(KeyType type);
  // Accepts PKCS #8, PKCS #1 and SEC 1.
  [[nodiscard]] static Expected<PrivateKey> parse(ByteSpan der);

  [[nodiscard]] SecretBytes encode_pkcs8() const;
  // scheme.format must be one for get_type(). A key whose components are inconsistent gives an
  // invalid or empty signature.
  [[nodiscard]] Bytes sign_message(const SignatureScheme& scheme, ByteSpan message) const;

 private:
  explicit PrivateKey(PublicKey key) : PublicKey(std::move(key)) {}
};

}  // namespace ipsecgw::crypto
