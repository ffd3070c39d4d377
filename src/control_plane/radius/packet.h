// RADIUS packets and their authenticators: RFC 2865, 2866, 3579 and 5176.
#pragma once

#include <array>
#include <optional>

#include "shared/common/error.h"
#include "shared/common/secret.h"

namespace ipsecgw::radius {

inline constexpr std::uint16_t authentication_port = 1812;
inline constexpr std::uint16_t disconnect_port = 3799;
inline constexpr std::size_t max_packet_size = 4'096;
inline constexpr std::size_t max_value_size = 253;

// A parsed value of either type may be any other number too.
enum class Code : std::uint8_t {
  access_request = 1,
  access_accept = 2,
  access_reject = 3,
  accounting_request = 4,
  accounting_response = 5,
  access_challenge = 11,
  disconnect_request = 40,
  disconnect_ack = 41,
  disconnect_nak = 42,
  coa_request = 43,
  coa_nak = 45,
};

enum class AttributeType : std::uint8_t {
  user_name = 1,
  nas_ip_address = 4,
  service_type = 6,
  framed_ip_address = 8,
  filter_id = 11,
  framed_mtu = 12,
  reply_message = 18,
  state = 24,
  class_value = 25,
  vendor_specific = 26,
  session_timeout = 27,
  calling_station_id = 31,
  nas_identifier = 32,
  proxy_state = 33,
  acct_status_type = 40,
  acct_input_octets = 42,
  acct_output_octets = 43,
  acct_session_id = 44,
  acct_session_time = 46,
  acct_input_packets = 47,
  acct_output_packets = 48,
  acct_input_gigawords = 52,
  acct_output_gigawords = 53,
  event_timestamp = 55,
  nas_port_type = 61,
  port_limit = 62,
  eap_message = 79,
  message_authenticator = 80,
  acct_interim_interval = 85,
  error_cause = 101,
  framed_ipv6_address = 168,
};

using Authenticator = std::array<std::uint8_t, 16>;

struct Attribute {
  AttributeType type{};
  Bytes value;

  bool operator==(const Attribute&) const = default;
};

struct Packet {
  // A value above max_value_size becomes consecutive attributes, and an empty one none.
  void add_bytes(AttributeType type, ByteSpan value);
  void add_text(AttributeType type, std::string_view text) { add_bytes(type, as_byte_span(text)); }
  void add_integer(AttributeType type, std::uint32_t value);

  // The results alias this object.
  [[nodiscard]] std::vector<ByteSpan> list_values(AttributeType type) const;
  [[nodiscard]] std::optional<ByteSpan> find_value(AttributeType type) const;
  // Returns nullopt unless the first attribute of that type has four bytes.
  [[nodiscard]] std::optional<std::uint32_t> find_integer(AttributeType type) const;

  bool operator==(const Packet&) const = default;

  Code code{};
  std::uint8_t identifier = 0;
  Authenticator authenticator{};
  std::vector<Attribute> attributes;
};

// Ignores the bytes after the length that the header states. It authenticates nothing.
[[nodiscard]] Expected<Packet> parse_packet(ByteSpan datagram);
[[nodiscard]] Expected<std::vector<Attribute>> parse_attributes(ByteSpan input);

// Each sets the authenticator, except that of an Access-Request, and puts a Message-Authenticator
// first, except for accounting. Each fails if the packet would exceed max_packet_size.
[[nodiscard]] Expected<Bytes> encode_request(Packet& request, ByteSpan secret);
[[nodiscard]] Expected<Bytes> encode_response(Packet response, const Packet& request,
                                              ByteSpan secret);

// An Access-Request and its response need a Message-Authenticator, because their other
// authenticator can be forged (CVE-2024-3596). In any other packet it is checked if present.
[[nodiscard]] Expected<void> verify_request(const Packet& request, ByteSpan secret);
[[nodiscard]] Expected<void> verify_response(const Packet& response, const Packet& request,
                                             ByteSpan secret);

}  // namespace ipsecgw::radius
