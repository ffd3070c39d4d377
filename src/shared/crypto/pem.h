// The text form of certificates, revocation lists and keys (RFC 7468).
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/error.h"
#include "shared/common/secret.h"

namespace ipsecgw::crypto {

inline constexpr std::string_view certificate_label = "CERTIFICATE";
inline constexpr std::string_view revocation_list_label = "X509 CRL";
inline constexpr std::string_view private_key_label = "PRIVATE KEY";

// Returns the content of each block whose label ends with label, and fails if there is none
// or any block is malformed. Ignores other blocks, text between blocks, indentation and blank
// lines. A block of PKCS #7 stands for the objects in it.
[[nodiscard]] Expected<std::vector<SecretBytes>> decode_pem(std::string_view text,
                                                            std::string_view label);

// Returns the certificates of a file as PEM text of which a TLS library skips nothing.
[[nodiscard]] Expected<std::string> read_certificate_file(const std::filesystem::path& path);

[[nodiscard]] std::string encode_pem(ByteSpan der, std::string_view label);

}  // namespace ipsecgw::crypto
