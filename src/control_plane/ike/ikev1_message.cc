#include "control_plane/ike/ikev1_message.h"

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

// RFC 2408, sections 3.1, 3.2 and 3.14, and RFC 2407, sections 4.2 and 4.6.2.
namespace isakmp {
constexpr std::size_t header_size = 28;
constexpr std::size_t cookie_size = 8;
constexpr std::size_t payload_header_size = 4;
constexpr std::size_t identity_header_size = 4;
constexpr std::size_t notification_size = 12;
constexpr std::uint8_t version = 0x10;
constexpr std::uint8_t main_mode = 2;
constexpr std::uint8_t aggressive_mode = 4;
constexpr std::uint8_t informational = 5;
constexpr std::uint8_t identification_payload = 5;
constexpr std::uint8_t notification_payload = 11;
constexpr std::uint32_t ipsec_domain = 1;
constexpr std::uint8_t protocol_id = 1;
constexpr std::uint16_t invalid_major_version = 5;
}  // namespace isakmp

Bytes encode_version_notification(ByteSpan initiator_cookie) {
  WireWriter writer;
  writer.write_bytes(initiator_cookie);
  writer.write_integer<std::uint64_t>(0);
  writer.write_integer<std::uint8_t>(isakmp::notification_payload);
  writer.write_integer<std::uint8_t>(isakmp::version);
  writer.write_integer<std::uint8_t>(isakmp::informational);
  writer.write_integer<std::uint8_t>(0);   // Flags.
  writer.write_integer<std::uint32_t>(0);  // Message ID.
  writer.write_integer<std::uint32_t>(isakmp::header_size + isakmp::notification_size);
  writer.write_integer<std::uint32_t>(isakmp::notification_size);  // No payload follows.
  writer.write_integer<std::uint32_t>(isakmp::ipsec_domain);
  writer.write_integer<std::uint8_t>(isakmp::protocol_id);
  writer.write_integer<std::uint8_t>(0);  // SPI size.
  writer.write_integer<std::uint16_t>(isakmp::invalid_major_version);
  return writer.take_output();
}

// IKEv1 and IKEv2 give the same numbers to the types of identity.
std::optional<Identity> find_ikev1_identity(std::uint8_t payload_type, ByteSpan payloads) {
  while (payload_type != 0 && payloads.size() >= isakmp::payload_header_size) {
    const std::size_t size = read_big_endian<std::uint16_t>(&payloads[2]);
    if (size < isakmp::payload_header_size || size > payloads.size()) break;
    const ByteSpan body = payloads.first(size).subspan(isakmp::payload_header_size);
    if (payload_type == isakmp::identification_payload &&
        body.size() > isakmp::identity_header_size) {
      return Identity{IdentityType{body[0]},
                      Bytes(body.begin() + isakmp::identity_header_size, body.end())};
    }
    payload_type = payloads[0];
    payloads = payloads.subspan(size);
  }
  return std::nullopt;
}

}  // namespace

std::optional<Ikev1Message> parse_ikev1_message(ByteSpan message) {
  if (message.size() < isakmp::header_size + isakmp::notification_size ||
      message[17] != isakmp::version ||
      read_big_endian<std::uint32_t>(&message[24]) != message.size()) {
    return std::nullopt;
  }
  const std::uint8_t exchange_type = message[18];
  if (read_big_endian<std::uint64_t>(&message[isakmp::cookie_size]) != 0 ||
      (exchange_type != isakmp::main_mode && exchange_type != isakmp::aggressive_mode)) {
    return Ikev1Message();
  }
  return Ikev1Message{encode_version_notification(message.first(isakmp::cookie_size)),
                      find_ikev1_identity(message[16], message.subspan(isakmp::header_size))};
}

}  // namespace ipsecgw::ike
