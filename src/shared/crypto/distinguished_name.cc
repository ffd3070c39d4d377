#include "shared/crypto/distinguished_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <openssl/x509.h>

#include <algorithm>
#include <vector>

#include "shared/common/unicode.h"
#include "shared/crypto/der.h"

namespace ipsecgw::crypto {
namespace {

std::string escape_value(std::string_view value) {
  constexpr std::string_view punctuation = ".-_@*()&':";
  std::string text;
  for (std::size_t index = 0; index < value.size(); ++index) {
    const char character = value[index];
    const bool is_inner_space = character == ' ' && index > 0 && index + 1 < value.size();
    if (is_inner_space || absl::ascii_isalnum(character) ||
        punctuation.find(character) != std::string_view::npos) {
      text += character;
    } else {
      text += fmt::format("\\{:02x}", static_cast<std::uint8_t>(character));
    }
  }
  return text;
}

// Abbreviations ignore case, so the short name "uid" of uniqueIdentifier would be read as UID. And
// RFC 4514 allows only letters, digits and hyphens.
std::string format_attribute_type(const ASN1_OBJECT* type) {
  constexpr std::size_t max_abbreviation_size = 3;
  const int id = OBJ_obj2nid(type);
  if (id == NID_undef) return format_oid(type);
  for (std::string name : {OBJ_nid2sn(id), OBJ_nid2ln(id)}) {
    const bool has_valid_characters = std::ranges::all_of(
        name, [](char character) { return absl::ascii_isalnum(character) || character == '-'; });
    if (has_valid_characters && absl::ascii_isalpha(name[0]) &&
        (name.size() > max_abbreviation_size || name == absl::AsciiStrToUpper(name))) {
      return name;
    }
  }
  return format_oid(type);
}

// Returns the result of format_attribute(type, UTF-8 value) for each attribute.
std::optional<std::vector<std::string>> format_attributes(ByteSpan der,
                                                          const auto& format_attribute) {
  const OpenSslErrorScope error_scope;
  const OpenSslPointer<X509_NAME, X509_NAME_free> name(decode_der<d2i_X509_NAME>(der));
  if (!name) return std::nullopt;
  std::vector<std::string> attributes;
  for (int index = 0; index < X509_NAME_entry_count(name.get()); ++index) {
    const X509_NAME_ENTRY* entry = X509_NAME_get_entry(name.get(), index);
    std::uint8_t* value = nullptr;
    const int size = ASN1_STRING_to_UTF8(&value, X509_NAME_ENTRY_get_data(entry));
    if (size < 0) return std::nullopt;
    attributes.push_back(
        format_attribute(X509_NAME_ENTRY_get_object(entry), as_string_view(ByteSpan(value, size))));
    OPENSSL_free(value);
  }
  return attributes;
}

}  // namespace

std::optional<std::string> format_distinguished_name(ByteSpan der) {
  const auto attributes = format_attributes(der, [](const auto* type, std::string_view value) {
    return format_attribute_type(type) + "=" + escape_value(value);
  });
  return attributes ? std::optional(absl::StrJoin(*attributes, ", ")) : std::nullopt;
}

std::string fold_distinguished_name(ByteSpan der) {
  auto attributes = format_attributes(der, [](const auto* type, std::string_view value) {
    return format_oid(type) + "=" + escape_value(fold_text(value).value_or(std::string(value)));
  });
  if (!attributes) return "";
  std::ranges::sort(*attributes);
  return absl::StrJoin(*attributes, ",");
}

}  // namespace ipsecgw::crypto
