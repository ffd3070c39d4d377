// IKE identities (RFC 7296, section 3.5): their text form and the rule by which they match.
#pragma once

#include <string>
#include <string_view>

#include "proto/certificates.pb.h"
#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw::ike {

enum class IdentityType : std::uint8_t {
  ipv4 = 1,
  fqdn = 2,
  email = 3,
  ipv6 = 5,
  distinguished_name = 9,
  key_id = 11
};

struct Identity {
  static constexpr std::size_t max_size = 255;
  static constexpr std::size_t max_distinguished_name_size = 1024;

  IdentityType type = IdentityType::fqdn;  // A peer may send a value that is not an enumerator.
  Bytes data;

  // Accepts an IP address, "user@example.com", "office.example.com", "keyid:TEXT", "keyid:#HEX" and
  // a distinguished name such as "C=KE, O=Acme, CN=office", also after the words by which common
  // programs and devices name the type, such as "fqdn:" or "DNS Name=". Ignores surrounding white
  // space and invisible characters. The error has no field.
  [[nodiscard]] static Expected<Identity> parse(std::string_view text);

  [[nodiscard]] static Identity from_domain_name(std::string_view name);
  [[nodiscard]] static Identity from_proto(const proto::IkeIdentity& message);
  [[nodiscard]] proto::IkeIdentity to_proto() const;

  // Two identities match if and only if their keys are equal. The key ignores the type, because
  // devices send the same configured text under different types, and it ignores what RFC 4518 does
  // (letter case, spacing and Unicode forms), a final dot, the spelling of an IP address and the
  // order of a distinguished name's attributes.
  [[nodiscard]] std::string get_lookup_key() const;

  // Returns text without double quotes or control characters, whatever data holds. If the identity
  // came from parse(), parse() reads the text back, and so does strongSwan unless it is a
  // distinguished name. It may contain '#'.
  // Only a distinguished name contains spaces, commas and backslashes.
  [[nodiscard]] std::string to_string() const;

  // Returns the type and the value, as in "ID_FQDN office.example.com".
  [[nodiscard]] std::string to_typed_string() const;

  bool operator==(const Identity&) const = default;
};

// The same for a stored identity.
[[nodiscard]] std::string get_lookup_key(const proto::IkeIdentity& identity);
[[nodiscard]] std::string to_string(const proto::IkeIdentity& identity);

}  // namespace ipsecgw::ike
