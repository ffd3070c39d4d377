// The binary forms in which authorities export certificates, revocation lists and keys.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "shared/common/error.h"
#include "shared/common/secret.h"

namespace ipsecgw::crypto {

// Each is DER.
struct CredentialFile {
  std::vector<SecretBytes> certificates;
  std::vector<SecretBytes> revocation_lists;
  std::vector<SecretBytes> private_keys;

  // label is one of those in pem.h.
  [[nodiscard]] const std::vector<SecretBytes>& get_objects(std::string_view label) const;
};

// Returns nullopt unless content is PKCS #7.
[[nodiscard]] std::optional<CredentialFile> decode_pkcs7(ByteSpan content);

// Accepts one object in DER, PKCS #7 and PKCS #12. Returns nullopt for any other content. Fails
// with unauthenticated if password does not open a PKCS #12 file. That file chooses how long this
// takes.
[[nodiscard]] Expected<std::optional<CredentialFile>> decode_credential_file(
    ByteSpan content, const std::string& password);

}  // namespace ipsecgw::crypto
