#include "shared/crypto/hash.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <array>
#include <string>

#include "shared/crypto/openssl_support.h"

namespace ipsecgw::crypto {
namespace {

using MacContext = OpenSslPointer<EVP_MAC_CTX, EVP_MAC_CTX_free>;

struct Implementation {
  OpenSslPointer<EVP_MD, EVP_MD_free> digest;
  MacContext hmac_prototype;  // Has the digest but no key. Only ever copied.
};

Implementation fetch_implementation(std::string name) {
  const OpenSslPointer<EVP_MAC, EVP_MAC_free> hmac(
      check_openssl_object(EVP_MAC_fetch(nullptr, "HMAC", nullptr), "EVP_MAC_fetch"));
  Implementation implementation;
  implementation.digest.reset(
      check_openssl_object(EVP_MD_fetch(nullptr, name.c_str(), nullptr), "EVP_MD_fetch"));
  implementation.hmac_prototype.reset(
      check_openssl_object(EVP_MAC_CTX_new(hmac.get()), "EVP_MAC_CTX_new"));
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, name.data(), 0),
      OSSL_PARAM_construct_end()};
  check_openssl_status(
      EVP_MAC_CTX_set_params(implementation.hmac_prototype.get(), parameters.data()),
      "EVP_MAC_CTX_set_params");
  return implementation;
}

// Fetching an algorithm by name takes a global lock, so each is fetched once.
const Implementation& get_implementation(HashAlgorithm algorithm) {
  // It is fetched separately, because a provider may lack it.
  if (algorithm == HashAlgorithm::md5) {
    static const Implementation md5 = fetch_implementation("MD5");
    return md5;
  }
  static const std::array implementations{
      fetch_implementation("SHA1"), fetch_implementation("SHA256"), fetch_implementation("SHA384"),
      fetch_implementation("SHA512")};
  return implementations.at(static_cast<std::size_t>(algorithm));
}

}  // namespace

std::size_t get_digest_size(HashAlgorithm algorithm) {
  return EVP_MD_get_size(get_implementation(algorithm).digest.get());
}

Bytes compute_digest(HashAlgorithm algorithm, std::initializer_list<ByteSpan> parts) {
  const OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(
      check_openssl_object(EVP_MD_CTX_new(), "EVP_MD_CTX_new"));
  check_openssl_status(
      EVP_DigestInit_ex2(context.get(), get_implementation(algorithm).digest.get(), nullptr),
      "EVP_DigestInit_ex2");
  for (const ByteSpan part : parts) {
    check_openssl_status(EVP_DigestUpdate(context.get(), part.data(), part.size()),
                         "EVP_DigestUpdate");
  }
  Bytes digest(get_digest_size(algorithm));
  check_openssl_status(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr),
                       "EVP_DigestFinal_ex");
  return digest;
}

SecretBytes compute_hmac(HashAlgorithm algorithm, ByteSpan key,
                         std::initializer_list<ByteSpan> parts) {
  const MacContext context(check_openssl_object(
      EVP_MAC_CTX_dup(get_implementation(algorithm).hmac_prototype.get()), "EVP_MAC_CTX_dup"));
  // To OpenSSL, a null key means the previous key rather than an empty one.
  if (key.empty()) key = as_byte_span("");
  check_openssl_status(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr),
                       "EVP_MAC_init");
  for (const ByteSpan part : parts) {
    check_openssl_status(EVP_MAC_update(context.get(), part.data(), part.size()), "EVP_MAC_update");
  }
  SecretBytes mac(get_digest_size(algorithm));
  std::size_t mac_size = 0;
  check_openssl_status(EVP_MAC_final(context.get(), mac.data(), &mac_size, mac.size()),
                       "EVP_MAC_final");
  return mac;
}

bool are_equal_in_constant_time(ByteSpan left, ByteSpan right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace ipsecgw::crypto
