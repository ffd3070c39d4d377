// X.500 distinguished names: conversion between DER and text. Every function is thread-safe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw::crypto {

// Accepts "C=KE, O=Acme, CN=office" and "/C=KE/O=Acme/CN=office", in the order of the encoding. A
// value may be quoted, and may contain "\," and "\2c". The error has no field.
[[nodiscard]] Expected<Bytes> encode_distinguished_name(std::string_view text);

// Returns "TYPE=value" for each attribute, or nullopt if der is not a name. Each byte of a value
// that is not a letter, a digit, an inner space or one of ".-_@*()&':" is escaped, as in "\2c".
// TYPE is OpenSSL's short name. Stored lookup keys contain the result, so it never changes.
[[nodiscard]] std::optional<std::vector<std::string>> list_name_attributes(ByteSpan der);

// Joins the attributes with ", ", and gives a type its long name if the short one is ambiguous.
// encode_distinguished_name() reads the result.
[[nodiscard]] std::optional<std::string> format_distinguished_name(ByteSpan der);

}  // namespace ipsecgw::crypto
