#pragma once

#include <openssl/evp.h>

#include "shared/common/secret.h"
#include "shared/crypto/openssl_support.h"

namespace ipsecgw::crypto {

// SHA-256 of an input that need not fit in memory.
class Sha256Stream {
 public:
  Sha256Stream();

  void add_bytes(ByteSpan bytes);
  // Call it once.
  [[nodiscard]] Bytes finish_digest();

 private:
  OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context_;
};

}  // namespace ipsecgw::crypto
