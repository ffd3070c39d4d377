#include "control_plane/ike/encoding/identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "shared/common/address.h"
#include "shared/common/text.h"
#include "shared/crypto/distinguished_name.h"

namespace ipsecgw::ike {
namespace {

constexpr std::string_view name_punctuation = ".-_";
constexpr std::string_view email_punctuation = ".-_+@";

bool is_alphanumeric_or(std::string_view punctuation, std::string_view text) {
  return std::all_of(text.begin(), text.end(), [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

// Removes prefix from text, in either letter case, and returns whether it was there.
bool consume_prefix(std::string& text, const std::string& prefix) {
  if (!absl::StartsWithIgnoreCase(text, prefix)) return false;
  text.erase(0, prefix.size());
  return true;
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
      text.ends_with('@') || std::count(text.begin(), text.end(), '@') != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "expected an e-mail address USER@DOMAIN of letters, digits, '.', '-', '_' "
                      "and '+'");
  }
  return make_identity(IdentityType::email, text);
}

Expected<Identity> parse_hex_key_id(const std::string& digits) {
  const std::optional<std::string> key_id = parse_hex_digits(digits);
  if (!key_id) {
    return make_error(ErrorCode::invalid_argument,
                      "expected an even number of hexadecimal digits after '#'");
  }
  return make_identity(IdentityType::key_id, *key_id);
}

Expected<Identity> parse_distinguished_name(std::string text) {
  consume_prefix(text, "subject=");  // As `openssl x509 -subject` prints it.
  absl::StripAsciiWhitespace(&text);
  ASSIGN_OR_RETURN(const Bytes der, crypto::encode_distinguished_name(text));
  return make_identity(IdentityType::distinguished_name, as_string_view(der));
}

// Returns no attribute unless identity is a well-formed distinguished name.
std::vector<std::string> list_attributes(const Identity& identity) {
  if (identity.type != IdentityType::distinguished_name ||
      identity.data.size() > Identity::max_distinguished_name_size) {
    return {};
  }
  return crypto::list_name_attributes(identity.data).value_or(std::vector<std::string>());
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
  std::string value(text);
  absl::StripAsciiWhitespace(&value);
  if (consume_prefix(value, "keyid:#") || consume_prefix(value, "@#")) {
    return parse_hex_key_id(value);
  }
  if (consume_prefix(value, "keyid:")) return make_identity(IdentityType::key_id, value);
  if (consume_prefix(value, "fqdn:") || consume_prefix(value, "@")) return parse_fqdn(value);
  if (absl::StrContains(value, '=')) return parse_distinguished_name(value);
  if (consume_prefix(value, "email:") || absl::StrContains(value, '@')) return parse_email(value);
  if (const auto address = IpAddress::parse(value)) {
    return make_identity(address->is_ipv4() ? IdentityType::ipv4 : IdentityType::ipv6,
                         as_string_view(address->get_bytes()));
  }
  return parse_fqdn(value);
}

std::string Identity::get_lookup_key() const {
  if (const auto address = get_address(*this)) return address->to_string();
  if (std::vector<std::string> attributes = list_attributes(*this); !attributes.empty()) {
    for (std::string& attribute : attributes) absl::AsciiStrToLower(&attribute);
    std::ranges::sort(attributes);
    return fmt::format("DN{}", fmt::join(attributes, ","));
  }
  if (!std::all_of(data.begin(), data.end(), absl::ascii_isprint)) {
    // The key of printable data has no upper case, so it equals neither this one nor a DN's.
    return fmt::format("HEX{:02x}", fmt::join(data, ""));
  }
  std::string text = absl::AsciiStrToLower(copy_to_string(data));
  if (text.ends_with('.')) text.pop_back();
  const auto address = IpAddress::parse(text);
  return address ? address->to_string() : text;
}

std::string Identity::to_string() const {
  if (const auto address = get_address(*this)) return address->to_string();
  if (!list_attributes(*this).empty()) return crypto::format_distinguished_name(data).value_or("");
  const ByteSpan bounded_data = ByteSpan(data).first(std::min(data.size(), max_size));
  std::string text = copy_to_string(bounded_data);
  if (parse(text) == *this) return text;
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

}  // namespace ipsecgw::ike
