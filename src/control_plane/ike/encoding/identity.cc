#include "control_plane/ike/encoding/identity.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>

#include "shared/common/address.h"
#include "shared/common/text.h"
#include "shared/common/unicode.h"
#include "shared/crypto/distinguished_name.h"
#include "shared/crypto/distinguished_name_parser.h"

namespace ipsecgw::ike {
namespace {

constexpr std::size_t max_text_size = 8 * Identity::max_distinguished_name_size;
constexpr std::string_view name_punctuation = ".-_";
constexpr std::string_view email_punctuation = ".-_+@'";

bool is_alphanumeric_or(std::string_view punctuation, std::string_view text) {
  return std::all_of(text.begin(), text.end(), [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

Expected<Identity> make_identity(IdentityType type, std::string_view data) {
  const std::size_t max_size = type == IdentityType::distinguished_name
                                   ? Identity::max_distinguished_name_size
                                   : Identity::max_size;
  if (data.empty() || data.size() > max_size) {
    return make_error(ErrorCode::invalid_argument, "identity has {} bytes, expected 1 to {}",
                      data.size(), max_size);
  }
  return Identity{type, Bytes(data.begin(), data.end())};
}

Expected<Identity> parse_fqdn(std::string_view text) {
  if (!is_alphanumeric_or(name_punctuation, text) || text.starts_with('.') ||
      text.find("..") != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "expected an IP address, an e-mail address, a domain name of letters, "
                      "digits, '-' and '_', or \"keyid:\" followed by other text");
  }
  return make_identity(IdentityType::fqdn, text);
}

Expected<Identity> parse_email(std::string_view text) {
  if (!is_alphanumeric_or(email_punctuation, text) || text.starts_with('@') ||
      text.starts_with('\'') || text.ends_with('@') || std::ranges::count(text, '@') != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "expected an e-mail address USER@DOMAIN of letters, digits and .-_+', or "
                      "\"keyid:\" followed by other text");
  }
  return make_identity(IdentityType::email, text);
}

Expected<Identity> parse_address(std::string_view text) {
  ASSIGN_OR_RETURN(const IpAddress address, IpAddress::parse(text));
  return make_identity(address.is_ipv4() ? IdentityType::ipv4 : IdentityType::ipv6,
                       as_string_view(address.get_bytes()));
}

Expected<Identity> parse_hex_key_id(std::string_view digits) {
  const std::optional<std::string> key_id = parse_hex_digits(digits);
  if (!key_id) {
    return make_error(ErrorCode::invalid_argument,
                      "expected an even number of hexadecimal digits after '#'");
  }
  return make_identity(IdentityType::key_id, *key_id);
}

Expected<Identity> parse_key_id(std::string_view text) {
  return make_identity(IdentityType::key_id, text);
}

Expected<Identity> parse_name(std::string_view text) {
  ASSIGN_OR_RETURN(const Bytes der, crypto::parse_distinguished_name(text));
  return make_identity(IdentityType::distinguished_name, as_string_view(der));
}

Expected<Identity> parse_untyped_identity(std::string_view text) {
  if (text.find('=') != std::string_view::npos) return parse_name(text);
  if (text.find('@') != std::string_view::npos) return parse_email(text);
  if (Expected<Identity> address = parse_address(text)) return address;
  if (text.find_first_not_of(".0123456789") == std::string_view::npos &&
      std::ranges::count(text, '.') >= 2) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not an IPv4 address; write four numbers up to 255 without leading "
                      "zeros, or \"fqdn:\" before a name of digits",
                      quote_text(text));
  }
  return parse_fqdn(text);
}

struct TypePrefix {
  std::string_view text;
  Expected<Identity> (*parse_value)(std::string_view text);
};

// The first that matches applies.
constexpr auto type_prefixes = std::to_array<TypePrefix>({
    // strongSwan and Libreswan.
    {"keyid:#", parse_hex_key_id},
    {"@#", parse_hex_key_id},
    {"keyid:", parse_key_id},
    {"@@", parse_email},
    {"@", parse_fqdn},
    {"fqdn:", parse_fqdn},
    {"dns:", parse_fqdn},
    {"email:", parse_email},
    {"rfc822:", parse_email},
    {"userfqdn:", parse_email},
    {"ipv4:", parse_address},
    {"ipv6:", parse_address},
    {"asn1dn:", parse_name},
    // OpenSSL.
    {"subject=", parse_name},
    {"subject:", parse_name},
    {"dirname:", parse_name},
    {"ip address:", parse_address},
    {"ip:", parse_address},
    // Windows.
    {"dns name=", parse_fqdn},
    {"rfc822 name=", parse_email},
    {"principal name=", parse_email},
    {"ip address=", parse_address},
    // Cisco IOS.
    {"address ", parse_address},
    {"fqdn ", parse_fqdn},
    {"key-id ", parse_key_id},
    // Tunnels' events.
    {"id_fqdn ", parse_fqdn},
    {"id_rfc822_addr ", parse_email},
    {"id_ipv4_addr ", parse_address},
    {"id_ipv6_addr ", parse_address},
    {"id_der_asn1_dn ", parse_name},
});

bool is_distinguished_name(const Identity& identity) {
  return identity.type == IdentityType::distinguished_name &&
         identity.data.size() <= Identity::max_distinguished_name_size;
}

std::optional<IpAddress> get_address(const Identity& identity) {
  if (identity.type == IdentityType::ipv4 && identity.data.size() == IpAddress::ipv4_size) {
    return IpAddress::read_ipv4(identity.data.data());
  }
  if (identity.type == IdentityType::ipv6 && identity.data.size() == IpAddress::ipv6_size) {
    return IpAddress::read_ipv6(identity.data.data());
  }
  return std::nullopt;
}

std::string get_type_name(IdentityType type) {
  switch (type) {
    case IdentityType::ipv4:
      return "ID_IPV4_ADDR";
    case IdentityType::fqdn:
      return "ID_FQDN";
    case IdentityType::email:
      return "ID_RFC822_ADDR";
    case IdentityType::ipv6:
      return "ID_IPV6_ADDR";
    case IdentityType::distinguished_name:
      return "ID_DER_ASN1_DN";
    case IdentityType::key_id:
      return "ID_KEY_ID";
  }
  return fmt::format("ID type {}", static_cast<unsigned>(type));
}

}  // namespace

Expected<Identity> Identity::parse(std::string_view text) {
  if (text.size() > max_text_size) {
    return make_error(ErrorCode::invalid_argument,
                      "identity has {} characters, expected at most {}", text.size(),
                      max_text_size);
  }
  const std::string visible_text = replace_invisible_characters(text);
  const std::string_view value = trim_whitespace(visible_text);
  for (const auto& [prefix, parse_value] : type_prefixes) {
    if (equals_ignoring_case(value.substr(0, prefix.size()), prefix)) {
      return parse_value(trim_whitespace(value.substr(prefix.size())));
    }
  }
  return parse_untyped_identity(value);
}

Identity Identity::from_domain_name(std::string_view name) {
  return {IdentityType::fqdn, Bytes(name.begin(), name.end())};
}

Identity Identity::from_proto(const proto::IkeIdentity& message) {
  return {static_cast<IdentityType>(message.type()),
          Bytes(message.data().begin(), message.data().end())};
}

proto::IkeIdentity Identity::to_proto() const {
  proto::IkeIdentity message;
  message.set_type(static_cast<std::uint8_t>(type));
  message.set_data(copy_to_string(data));
  return message;
}

// Folded text has no upper-case letter, so it equals no key that starts with "DN" or "HEX".
std::string Identity::get_lookup_key() const {
  if (const auto address = get_address(*this)) return address->to_string();
  const std::string name =
      is_distinguished_name(*this) ? crypto::fold_distinguished_name(data) : "";
  if (!name.empty()) return "DN" + name;
  const std::string_view text = as_string_view(data);
  std::optional<std::string> folded_text;
  if (data.size() <= max_size && replace_invisible_characters(text) == text)
    folded_text = fold_text(text);
  if (!folded_text) return fmt::format("HEX{:02x}", fmt::join(data, ""));
  if (folded_text->ends_with('.')) folded_text->pop_back();
  const auto address = IpAddress::parse(*folded_text);
  return address ? address->to_string() : *folded_text;
}

std::string Identity::to_string() const {
  if (const auto address = get_address(*this)) return address->to_string();
  std::string name =
      is_distinguished_name(*this) ? crypto::format_distinguished_name(data).value_or("") : "";
  if (!name.empty()) return name;
  const ByteSpan bounded_data = ByteSpan(data).first(std::min(data.size(), max_size));
  std::string text = copy_to_string(bounded_data);
  if (is_alphanumeric_or(email_punctuation, text) && parse(text) == *this) return text;
  const std::string_view prefix = type == IdentityType::fqdn     ? "fqdn:"
                                  : type == IdentityType::email  ? "email:"
                                  : type == IdentityType::key_id ? "keyid:"
                                                                 : "";
  if (is_alphanumeric_or(email_punctuation, text)) return fmt::format("{}{}", prefix, text);
  return fmt::format("{}#{:02x}", prefix, fmt::join(bounded_data, ""));
}

std::string Identity::to_typed_string() const {
  return fmt::format("{} {}", get_type_name(type), to_string());
}

std::string get_lookup_key(const proto::IkeIdentity& identity) {
  return Identity::from_proto(identity).get_lookup_key();
}

std::string to_string(const proto::IkeIdentity& identity) {
  return Identity::from_proto(identity).to_string();
}

}  // namespace ipsecgw::ike
