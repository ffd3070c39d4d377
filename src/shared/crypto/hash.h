// Hash functions and HMAC, on OpenSSL. Every function is thread-safe.
#pragma once

#include <initializer_list>

#include "shared/common/secret.h"

namespace ipsecgw::crypto {

// MD5 is only for RADIUS.
enum class HashAlgorithm : std::uint8_t { sha1, sha256, sha384, sha512, md5 };

[[nodiscard]] std::size_t get_digest_size(HashAlgorithm algorithm);

// Returns the size to which IKE and ESP truncate an HMAC (RFC 2404, RFC 4868).
[[nodiscard]] inline std::size_t get_icv_size(HashAlgorithm algorithm) {
  return algorithm == HashAlgorithm::sha1 ? 12 : get_digest_size(algorithm) / 2;
}

// Each processes the concatenation of parts.
[[nodiscard]] Bytes compute_digest(HashAlgorithm algorithm, std::initializer_list<ByteSpan> parts);
[[nodiscard]] SecretBytes compute_hmac(HashAlgorithm algorithm, ByteSpan key,
                                       std::initializer_list<ByteSpan> parts);

// The running time depends on the sizes only.
[[nodiscard]] bool are_equal_in_constant_time(ByteSpan left, ByteSpan right);

}  // namespace ipsecgw::crypto
