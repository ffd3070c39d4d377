#include "shared/crypto/distinguished_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <openssl/x509.h>

#include <map>

#include "shared/crypto/der.h"

namespace ipsecgw::crypto {
namespace {

using NamePointer = OpenSslPointer<X509_NAME, X509_NAME_free>;

constexpr std::size_t max_abbreviation_size = 3;

// Splits at each separator that is neither quoted nor escaped.
std::vector<std::string> split_attributes(std::string_view text, char separator) {
  std::vector<std::string> attributes(1);
  bool is_quoted = false;
  bool is_escaped = false;
  for (const char character : text) {
    if (character == separator && !is_quoted && !is_escaped) {
      attributes.emplace_back();
      continue;
    }
    if (character == '"' && !is_escaped) is_quoted = !is_quoted;
    is_escaped = character == '\\' && !is_escaped;
    attributes.back() += character;
  }
  return attributes;
}

std::string unescape_value(std::string text) {
  absl::StripAsciiWhitespace(&text);
  std::string value;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '"') continue;
    if (text[index] != '\\' || index + 1 == text.size()) {
      value += text[index];
    } else if (absl::ascii_isxdigit(text[index + 1]) && absl::ascii_isxdigit(text[index + 2])) {
      value += absl::HexStringToBytes(text.substr(index + 1, 2));
      index += 2;
    } else {
      value += text[++index];
    }
  }
  return value;
}

std::string escape_value(ByteSpan value) {
  constexpr std::string_view punctuation = ".-_@*()&':";
  std::string text;
  for (std::size_t index = 0; index < value.size(); ++index) {
    const auto character = static_cast<char>(value[index]);
    const bool is_inner_space = character == ' ' && index > 0 && index + 1 < value.size();
    if (is_inner_space || absl::ascii_isalnum(character) ||
        punctuation.find(character) != std::string_view::npos) {
      text += character;
    } else {
      text += fmt::format("\\{:02x}", value[index]);
    }
  }
  return text;
}

// Returns OpenSSL's spelling of an attribute type, which strongSwan and Windows abbreviate.
std::string normalize_attribute_type(std::string type) {
  static const std::map<std::string, std::string> aliases{{"E", "emailAddress"},
                                                          {"EMAIL", "emailAddress"},
                                                          {"EMAILADDRESS", "emailAddress"},
                                                          {"SERIALNUMBER", "serialNumber"},
                                                          {"STREET", "street"}};
  absl::StripAsciiWhitespace(&type);
  std::string upper_case = absl::AsciiStrToUpper(type);
  if (const auto alias = aliases.find(upper_case); alias != aliases.end()) return alias->second;
  const bool is_abbreviation =
      type.size() <= max_abbreviation_size && OBJ_sn2nid(upper_case.c_str()) != NID_undef;
  return is_abbreviation ? upper_case : type;
}

// Returns the dotted form, or an empty string if type has none or OpenSSL finds it too long.
std::string format_oid(const ASN1_OBJECT* type) {
  std::string digits(std::max(OBJ_obj2txt(nullptr, 0, type, /*no_name=*/1), 0), '\0');
  OBJ_obj2txt(digits.data(), static_cast<int>(digits.size()) + 1, type, /*no_name=*/1);
  return digits;
}

// Splits a multi-valued RDN, such as CN=a+UID=7. A '+' that no type's name follows is in a value.
std::vector<std::string> split_relative_name(const std::string& text) {
  std::vector<std::string> attributes;
  for (const std::string& part : split_attributes(text, '+')) {
    const std::size_t equals_index = part.find('=');
    const std::string type = normalize_attribute_type(part.substr(0, equals_index));
    if (attributes.empty() ||
        (equals_index != std::string::npos && OBJ_txt2nid(type.c_str()) != NID_undef)) {
      attributes.push_back(part);
    } else {
      attributes.back() += "+" + part;
    }
  }
  return attributes;
}

Expected<void> add_attribute(const std::string& attribute, X509_NAME* name) {
  const std::size_t equals_index = attribute.find('=');
  if (equals_index == std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "expected TYPE=VALUE, but found '{}'; write a comma in a value as \\,",
                      escape_value(as_byte_span(unescape_value(attribute))));
  }
  const std::string type = normalize_attribute_type(attribute.substr(0, equals_index));
  const std::string value = unescape_value(attribute.substr(equals_index + 1));
  const OpenSslPointer<ASN1_OBJECT, ASN1_OBJECT_free> oid(OBJ_txt2obj(type.c_str(), /*no_name=*/0));
  if (value.empty() || !oid || format_oid(oid.get()).empty() ||
      X509_NAME_add_entry_by_OBJ(name, oid.get(), MBSTRING_UTF8, as_byte_span(value).data(),
                                 static_cast<int>(value.size()), -1, 0) != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}={}' is not a valid attribute of a distinguished name; the usual types "
                      "are C, ST, L, O, OU, CN, DC, E and serialNumber",
                      escape_value(as_byte_span(type)), escape_value(as_byte_span(value)));
  }
  return {};
}

std::string format_short_type(const ASN1_OBJECT* type) {
  const int id = OBJ_obj2nid(type);
  return id == NID_undef ? format_oid(type) : OBJ_nid2sn(id);
}

// Abbreviations ignore case, so the short name "uid" of uniqueIdentifier would be read as UID.
// Release 0.3.0 reads no abbreviation that has a lower-case letter.
std::string format_unambiguous_type(const ASN1_OBJECT* type) {
  const int id = OBJ_obj2nid(type);
  std::string name = format_short_type(type);
  const bool is_ambiguous = id != NID_undef && name.size() <= max_abbreviation_size &&
                            name != absl::AsciiStrToUpper(name);
  return is_ambiguous ? OBJ_nid2ln(id) : name;
}

std::optional<std::vector<std::string>> format_attributes(
    ByteSpan der, std::string (*format_type)(const ASN1_OBJECT*)) {
  const OpenSslErrorScope error_scope;
  const NamePointer name(decode_der<d2i_X509_NAME>(der));
  if (!name) return std::nullopt;
  std::vector<std::string> attributes;
  for (int index = 0; index < X509_NAME_entry_count(name.get()); ++index) {
    const X509_NAME_ENTRY* entry = X509_NAME_get_entry(name.get(), index);
    std::uint8_t* value = nullptr;
    const int size = ASN1_STRING_to_UTF8(&value, X509_NAME_ENTRY_get_data(entry));
    if (size < 0) return std::nullopt;
    attributes.push_back(format_type(X509_NAME_ENTRY_get_object(entry)) + "=" +
                         escape_value(ByteSpan(value, size)));
    OPENSSL_free(value);
  }
  return attributes;
}

}  // namespace

Expected<Bytes> encode_distinguished_name(std::string_view text) {
  const OpenSslErrorScope error_scope;
  const NamePointer name(check_openssl_object(X509_NAME_new(), "X509_NAME_new"));
  for (const std::string& relative_name : text.starts_with('/')
                                              ? split_attributes(text.substr(1), '/')
                                              : split_attributes(text, ',')) {
    for (const std::string& attribute : split_relative_name(relative_name)) {
      RETURN_IF_ERROR(add_attribute(attribute, name.get()));
    }
  }
  return encode_der<i2d_X509_NAME>(name.get());
}

std::optional<std::vector<std::string>> list_name_attributes(ByteSpan der) {
  return format_attributes(der, format_short_type);
}

std::optional<std::string> format_distinguished_name(ByteSpan der) {
  const auto attributes = format_attributes(der, format_unambiguous_type);
  return attributes ? std::optional(absl::StrJoin(*attributes, ", ")) : std::nullopt;
}

}  // namespace ipsecgw::crypto
