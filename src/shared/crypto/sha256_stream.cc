#include "shared/crypto/sha256_stream.h"

#include "shared/crypto/hash.h"

namespace ipsecgw::crypto {

Sha256Stream::Sha256Stream() : context_(check_openssl_object(EVP_MD_CTX_new(), "EVP_MD_CTX_new")) {
  check_openssl_status(EVP_DigestInit_ex2(context_.get(), EVP_sha256(), nullptr),
                       "EVP_DigestInit_ex2");
}

void Sha256Stream::add_bytes(ByteSpan bytes) {
  check_openssl_status(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()),
                       "EVP_DigestUpdate");
}

Bytes Sha256Stream::finish_digest() {
  Bytes digest(get_digest_size(HashAlgorithm::sha256));
  check_openssl_status(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr),
                       "EVP_DigestFinal_ex");
  return digest;
}

}  // namespace ipsecgw::crypto
