// The text form of certificates, revocation lists and keys (RFC 7468).
#pragma once

#include <string>
#include <vector>

#include "shared/common/error.h"
#include "shared/common/secret.h"

namespace ipsecgw::crypto {

inline constexpr std::string_view certificate_label = "CERTIFICATE";
inline constexpr std::string_view revocation_list_label = "X509 CRL";
inline constexpr std::string_view private_key_label = "PRIVATE KEY";

// Returns the content of each block whose label ends with label, and fails if there is none.
// Ignores other blocks, text between blocks, indentation and blank lines. The error has no field.
[[nodiscard]] Expected<std::vector<SecretBytes>> decode_pem(std::string_view text,
                                                            std::string_view label);

[[nodiscard]] std::string encode_pem(ByteSpan der, std::string_view label);

}  // namespace ipsecgw::crypto
