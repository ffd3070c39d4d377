#include "shared/crypto/distinguished_name_parser.h"

#include <absl/strings/ascii.h>
#include <ldap.h>
#include <openssl/x509.h>

#include <map>
#include <memory>

#include "shared/common/text.h"
#include "shared/crypto/der.h"

namespace ipsecgw::crypto {
namespace {

using ObjectPointer = OpenSslPointer<ASN1_OBJECT, ASN1_OBJECT_free>;

// In the syntax of RFC 4514.
struct StandardName {
  std::string text;
  std::size_t equals_sign_count = 0;  // Of those that are not escaped.
};

bool starts_with_typographic_quote(std::string_view text) {
  return text >= "\u2018" && text < "\u2020";
}

bool is_escapable(char character) {
  return absl::ascii_ispunct(character) || absl::ascii_isspace(character);
}

// libldap reads some of these notations too, but takes a line break for a part of the value, and
// "\2c" within quotes for "2c".
Expected<StandardName> convert_to_standard_syntax(std::string_view text) {
  const bool has_slashes = text.starts_with('/');
  if (has_slashes) text.remove_prefix(1);
  const std::string_view separators = has_slashes ? "/\r\n" : ",;\r\n";
  StandardName name;
  const auto escape_character = [&name](char character) {
    name.text += fmt::format("\\{:02x}", static_cast<std::uint8_t>(character));
  };
  bool is_quoted = false;
  char previous = ',';  // The last character that is not a space, with ',' for any separator.
  while (!text.empty()) {
    char character = text.front();
    std::size_t size = 1;
    if (character == '\\' && text.size() > 2 && parse_hex_digits(text.substr(1, 2))) {
      size = 3;
      name.text += text.substr(0, size);
    } else if (text.starts_with("\\x") && text.size() > 3 && parse_hex_digits(text.substr(2, 2))) {
      size = 4;  // OpenSSL prints each byte outside ASCII so in a name with slashes.
      name.text += fmt::format("\\{}", text.substr(2, 2));
    } else if (character == '\\' && text.size() > 1 && !is_escapable(text[1])) {
      return make_error(ErrorCode::invalid_argument,
                        "the backslash of {} escapes nothing; write a backslash as two",
                        quote_text(text));
    } else if ((character == '\\' && text.size() > 1) || (is_quoted && text.starts_with("\"\""))) {
      size = 2;
      escape_character(text[1]);
    } else if (character == '"' && (is_quoted || previous == '=')) {
      is_quoted = !is_quoted;
    } else if (is_quoted || character == '<' || character == '>' ||
               (has_slashes && (character == ',' || character == ';'))) {
      escape_character(character);
      character = '\\';
    } else if (separators.find(character) != std::string_view::npos) {
      const bool is_line_break = character == '\r' || character == '\n';
      if (!is_line_break || previous != ',') name.text += ',';
      character = ',';
    } else if ((previous == ',' || previous == '+') &&
               equals_ignoring_case(text.substr(0, 4), "OID.")) {
      size = 4;
    } else if (previous == '=' && starts_with_typographic_quote(text)) {
      return make_error(ErrorCode::invalid_argument,
                        "a value starts with a typographic quotation mark; write \" instead");
    } else {
      name.text += character;
      if (character == '=') ++name.equals_sign_count;
    }
    if (character != ' ' && character != '\t') previous = character;
    text.remove_prefix(size);
  }
  if (is_quoted) return make_error(ErrorCode::invalid_argument, "a quotation mark is not closed");
  return name;
}

// By the name in upper case. OpenSSL's own names are case-sensitive, and it lacks the aliases.
std::map<std::string, int> list_attribute_types() {
  std::map<std::string, int> ids{{"E", NID_pkcs9_emailAddress},
                                 {"EA", NID_pkcs9_emailAddress},
                                 {"EMAIL", NID_pkcs9_emailAddress},
                                 {"G", NID_givenName},
                                 {"HOSTNAME", NID_pkcs9_unstructuredName},
                                 {"I", NID_initials},
                                 {"IPADDRESS", NID_pkcs9_unstructuredAddress},
                                 {"S", NID_stateOrProvinceName},
                                 {"T", NID_title},
                                 {"UID", NID_userId}};
  for (int id = 1; id <= NID_organizationIdentifier; ++id) {
    const ASN1_OBJECT* type = OBJ_nid2obj(id);
    const std::string oid = type == nullptr ? "" : format_oid(type);
    // The arcs of X.520, PKCS #9 and RFC 4524.
    if (oid.starts_with("2.5.4.") || oid.starts_with("1.2.840.113549.1.9.") ||
        oid.starts_with("0.9.2342.19200300.100.1.")) {
      ids.emplace(absl::AsciiStrToUpper(OBJ_nid2sn(id)), id);
      ids.emplace(absl::AsciiStrToUpper(OBJ_nid2ln(id)), id);
    }
  }
  return ids;
}

// Returns null if name is unknown.
ObjectPointer find_attribute_type(const std::string& name) {
  static const std::map<std::string, int> ids = list_attribute_types();
  constexpr std::size_t max_abbreviation_size = 3;
  const bool is_exact =
      name.size() > max_abbreviation_size && OBJ_txt2nid(name.c_str()) != NID_undef;
  const auto id = is_exact ? ids.end() : ids.find(absl::AsciiStrToUpper(name));
  ObjectPointer type(id != ids.end() ? OBJ_nid2obj(id->second)
                                     : OBJ_txt2obj(name.c_str(), /*no_name=*/0));
  if (type && format_oid(type.get()).empty()) type.reset();
  return type;
}

Expected<void> add_attribute(const LDAPAVA& attribute, X509_NAME* name) {
  const std::string type_name(attribute.la_attr.bv_val, attribute.la_attr.bv_len);
  const std::string_view value(attribute.la_value.bv_val, attribute.la_value.bv_len);
  const ObjectPointer type = find_attribute_type(type_name);
  if (!type) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not an attribute type; the usual ones are C, ST, L, O, OU, CN, DC, E "
                      "and serialNumber",
                      quote_text(type_name));
  }
  if ((attribute.la_flags & LDAP_AVA_BINARY) != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "the value of {} starts with '#'; write it as text, and a first '#' as \\#",
                      type_name);
  }
  if (value.empty() ||
      X509_NAME_add_entry_by_OBJ(name, type.get(), MBSTRING_UTF8, as_byte_span(value).data(),
                                 static_cast<int>(value.size()), -1, 0) != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not a valid value of {}, by its length or its characters",
                      quote_text(value), type_name);
  }
  return {};
}

}  // namespace

Expected<Bytes> parse_distinguished_name(std::string_view text) {
  const OpenSslErrorScope error_scope;
  ASSIGN_OR_RETURN(const StandardName standard_name, convert_to_standard_syntax(text));
  LDAPDN relative_names = nullptr;
  if (standard_name.text.find('\0') != std::string::npos ||
      ldap_str2dn(standard_name.text.c_str(), &relative_names, LDAP_DN_FORMAT_LDAPV3) !=
          LDAP_SUCCESS ||
      relative_names == nullptr) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a name such as \"C=KE, O=Acme, CN=office\", got {}; put double "
                      "quotes around a value that has one of , ; + = #",
                      quote_text(text));
  }
  const std::unique_ptr<LDAPRDN, decltype(&ldap_dnfree)> owner(relative_names, ldap_dnfree);
  const OpenSslPointer<X509_NAME, X509_NAME_free> name(
      check_openssl_object(X509_NAME_new(), "X509_NAME_new"));
  for (const LDAPRDN* relative_name = relative_names; *relative_name != nullptr; ++relative_name) {
    for (LDAPAVA* const* attribute = *relative_name; *attribute != nullptr; ++attribute) {
      RETURN_IF_ERROR(add_attribute(**attribute, name.get()));
    }
  }
  if (std::cmp_not_equal(X509_NAME_entry_count(name.get()), standard_name.equals_sign_count)) {
    return make_error(ErrorCode::invalid_argument,
                      "a value of {} contains '='; put a comma before each attribute, or double "
                      "quotes around that value",
                      quote_text(text));
  }
  return encode_der<i2d_X509_NAME>(name.get());
}

}  // namespace ipsecgw::crypto
