// Calls of OpenSSL's i2d_* and d2i_* functions. Internal to the crypto module.
#pragma once

#include <openssl/asn1.h>
#include <openssl/err.h>
#include <openssl/x509.h>

#include <algorithm>
#include <string>

#include "shared/common/bytes.h"
#include "shared/crypto/distinguished_name.h"
#include "shared/crypto/openssl_support.h"

namespace ipsecgw::crypto {

// Removes the errors that invalid input leaves in the thread's queue, which TLS also reads.
struct OpenSslErrorScope {
  OpenSslErrorScope() = default;
  OpenSslErrorScope(const OpenSslErrorScope&) = delete;
  ~OpenSslErrorScope() { ERR_clear_error(); }
};

template <auto encode_object, typename Output = Bytes>
[[nodiscard]] Output encode_der(const auto* object) {
  const int size = encode_object(object, nullptr);
  check_openssl_call(size > 0, "DER encoding");
  Output der(size);
  std::uint8_t* cursor = der.data();
  encode_object(object, &cursor);
  return der;
}

// Returns an object that the caller owns, or null if der is malformed.
template <auto decode_object>
[[nodiscard]] auto* decode_der(ByteSpan der) {
  const std::uint8_t* cursor = der.data();
  return decode_object(nullptr, &cursor, std::ssize(der));
}

// Returns the dotted form, or an empty string if type has none or OpenSSL finds it too long.
[[nodiscard]] inline std::string format_oid(const ASN1_OBJECT* type) {
  std::string digits(std::max(OBJ_obj2txt(nullptr, 0, type, /*no_name=*/1), 0), '\0');
  OBJ_obj2txt(digits.data(), static_cast<int>(digits.size()) + 1, type, /*no_name=*/1);
  return digits;
}

// Returns at most 255 bytes of format_distinguished_name().
[[nodiscard]] inline std::string format_name(const X509_NAME* name) {
  constexpr std::size_t max_size = 255;
  return format_distinguished_name(encode_der<i2d_X509_NAME>(name))
      .value_or("")
      .substr(0, max_size);
}

// The result aliases string.
[[nodiscard]] inline ByteSpan get_string_bytes(const ASN1_STRING* string) {
  return {ASN1_STRING_get0_data(string), static_cast<std::size_t>(ASN1_STRING_length(string))};
}

}  // namespace ipsecgw::crypto
