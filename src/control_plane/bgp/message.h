// BGP-4 messages (RFC 4271) other than UPDATE, with the capabilities of RFC 2918, 4724, 4760 and
// 6793. A parser's error is the NOTIFICATION with which the session must end.
#pragma once

#include <optional>

#include "shared/common/address.h"
#include "shared/packet/bgp_keepalive.h"

namespace ipsecgw::bgp {

inline constexpr std::size_t header_size = bgp_keepalive.size();
inline constexpr std::size_t max_message_size = 4096;
inline constexpr std::uint32_t as_trans = 23'456;  // Stands for a 4-byte AS in a 2-byte field.

// Only unicast routes are supported.
using FamilySet = std::uint32_t;
inline constexpr std::array all_families{AddressFamily::ipv4, AddressFamily::ipv6};

// A family's bit is also its address family identifier.
[[nodiscard]] constexpr FamilySet get_family_bit(AddressFamily family) {
  return family == AddressFamily::ipv4 ? 1 : 2;
}
[[nodiscard]] constexpr bool has_family(FamilySet families, AddressFamily family) {
  return (families & get_family_bit(family)) != 0;
}
inline constexpr std::uint8_t unicast_safi = 1;
// afi points to 2 bytes. Returns nullopt for an unsupported family.
[[nodiscard]] std::optional<AddressFamily> find_family(const std::uint8_t* afi, std::uint8_t safi);

// The error code of a NOTIFICATION, times 256, plus its subcode.
enum class Failure : std::uint16_t {
  connection_not_synchronized = 0x0101,
  bad_message_length = 0x0102,
  bad_message_type = 0x0103,
  malformed_open = 0x0200,
  unsupported_version = 0x0201,
  bad_peer_as = 0x0202,
  bad_identifier = 0x0203,
  unsupported_optional_parameter = 0x0204,
  unacceptable_hold_time = 0x0206,
  unsupported_capability = 0x0207,
  malformed_attribute_list = 0x0301,
  unrecognized_well_known_attribute = 0x0302,
  optional_attribute_error = 0x0309,
  invalid_network_field = 0x030a,
  hold_timer_expired = 0x0400,
  unexpected_message = 0x0500,
  peer_deconfigured = 0x0603,
  configuration_change = 0x0606,
};

struct Notification {
  Failure failure{};
  std::string reason;  // For people. It is not sent.
  Bytes data;
};

template <typename T>
using Parsed = Expected<T, Notification>;

template <typename... Args>
[[nodiscard]] tl::unexpected<Notification> make_failure(Failure failure,
                                                        fmt::format_string<Args...> format,
                                                        Args&&... args) {
  return make_unexpected(Notification{failure, fmt::format(format, std::forward<Args>(args)...)});
}

enum class MessageType : std::uint8_t { open = 1, update, notification, keepalive, route_refresh };

struct Message {
  MessageType type{};
  ByteSpan body;  // It has at least the type's fixed fields.
};

// Removes the first message from stream, which the result aliases. Returns nullopt and removes
// nothing if that message is incomplete.
[[nodiscard]] Parsed<std::optional<Message>> take_message(ByteSpan& stream);
[[nodiscard]] Bytes encode_message(MessageType type, ByteSpan body);

struct GracefulRestart {
  std::uint16_t restart_time_seconds = 0;  // Below 4096.
  FamilySet families = 0;
  FamilySet forwarding_families = 0;  // Those of families that the sender has kept forwarding.

  bool operator==(const GracefulRestart&) const = default;
};

struct Open {
  std::uint32_t as_number = 0;
  std::uint16_t hold_time_seconds = 0;
  std::uint32_t router_id = 0;
  FamilySet families = 0;  // IPv4 for a speaker without the multiprotocol capability.
  bool has_four_byte_as = false;
  bool has_route_refresh = false;
  std::optional<GracefulRestart> graceful_restart;

  bool operator==(const Open&) const = default;
};

// Each parser takes the body of a Message of its type. Each encoder returns a whole message.
[[nodiscard]] Parsed<Open> parse_open(ByteSpan body);
[[nodiscard]] Bytes encode_open(const Open& open);

// The reason of the result names the error code.
[[nodiscard]] Notification parse_notification(ByteSpan body);
[[nodiscard]] Bytes encode_notification(const Notification& notification);

// Returns nullopt for a request that must be ignored.
[[nodiscard]] std::optional<AddressFamily> parse_route_refresh(ByteSpan body);
[[nodiscard]] Bytes encode_route_refresh(AddressFamily family);

}  // namespace ipsecgw::bgp
