// X.500 distinguished names: their text form, and the form in which they are compared. Every
// function is thread-safe.
#pragma once

#include <optional>
#include <string>

#include "shared/common/bytes.h"

namespace ipsecgw::crypto {

// Returns "C=KE, O=Acme, CN=office", or nullopt if der is not a name. Each byte of a value that is
// not a letter, a digit, an inner space or one of ".-_@*()&':" is escaped, as in "\2c".
// parse_distinguished_name() reads the result.
[[nodiscard]] std::optional<std::string> format_distinguished_name(ByteSpan der);

// Two names give the same result if they have the same attributes in any order, with values that
// are equal by RFC 4518. It is empty if der is not a name or has no attribute. Tenants' records
// contain it, so a change needs a migration.
[[nodiscard]] std::string fold_distinguished_name(ByteSpan der);

}  // namespace ipsecgw::crypto
