// Reads a distinguished name as users, OpenSSL, Windows and routers write it. Thread-safe.
#pragma once

#include <string_view>

#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw::crypto {

// Returns DER with the attributes in the order of text. It accepts RFC 4514, and:
// - a semicolon or a line break in place of a comma, and the form "/C=KE/O=Acme/CN=office";
// - a value in double quotes;
// - a type in any letter case, with the prefix "OID.", or as Windows and Cisco IOS abbreviate it.
// An '=' or a '+' in a value must be escaped or quoted, since a missing separator looks the same.
// The error has no field.
[[nodiscard]] Expected<Bytes> parse_distinguished_name(std::string_view text);

}  // namespace ipsecgw::crypto
