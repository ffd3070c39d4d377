#include "control_plane/bgp/message.h"

#include <map>

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::bgp {
namespace {

constexpr std::size_t marker_size = 16;
constexpr std::uint8_t protocol_version = 4;
constexpr std::size_t open_fixed_size = 10;
constexpr std::uint8_t capabilities_parameter = 2;
constexpr std::uint8_t extended_parameters_type = 255;  // RFC 9072.
constexpr std::uint16_t restart_time_mask = 0x0fff;
constexpr std::uint8_t forwarding_state_flag = 0x80;

enum CapabilityCode : std::uint8_t {
  multiprotocol_capability = 1,
  route_refresh_capability = 2,
  graceful_restart_capability = 64,
  four_byte_as_capability = 65,
};

bool is_valid_body_size(MessageType type, std::size_t size) {
  switch (type) {
    case MessageType::open:
      return size >= open_fixed_size;
    case MessageType::update:
    case MessageType::route_refresh:
      return size >= 4;
    case MessageType::notification:
      return size >= 2;
    case MessageType::keepalive:
      return size == 0;
  }
  return false;
}

struct OpenElement {
  std::uint8_t type = 0;
  ByteSpan value;
};

// Splits optional parameters or capabilities, whose length field has length_size bytes.
Parsed<std::vector<OpenElement>> split_elements(ByteSpan bytes, std::size_t length_size) {
  std::vector<OpenElement> elements;
  while (bytes.size() > length_size) {
    const std::size_t size =
        length_size == 1 ? bytes[1] : read_big_endian<std::uint16_t>(&bytes[1]);
    if (1 + length_size + size > bytes.size()) break;
    elements.push_back({bytes[0], bytes.subspan(1 + length_size, size)});
    bytes = bytes.subspan(1 + length_size + size);
  }
  if (bytes.empty()) return elements;
  return make_failure(Failure::malformed_open,
                      "the OPEN's parameter or capability {} exceeds the remaining {} bytes",
                      bytes[0], bytes.size());
}

Parsed<std::vector<OpenElement>> list_capabilities(ByteSpan body) {
  std::size_t size = body[open_fixed_size - 1];
  ByteSpan bytes = body.subspan(open_fixed_size);
  const bool is_extended = size != 0 && bytes.size() >= 3 && bytes[0] == extended_parameters_type;
  if (is_extended) {
    size = read_big_endian<std::uint16_t>(&bytes[1]);
    bytes = bytes.subspan(3);
  }
  if (size != bytes.size()) {
    return make_failure(Failure::malformed_open,
                        "the OPEN's parameters have length {}, but {} bytes remain", size,
                        bytes.size());
  }
  ASSIGN_OR_RETURN(const auto parameters, split_elements(bytes, is_extended ? 2 : 1));
  std::vector<OpenElement> capabilities;
  for (const OpenElement& parameter : parameters) {
    if (parameter.type != capabilities_parameter) {
      return make_failure(Failure::unsupported_optional_parameter,
                          "the OPEN has the unsupported parameter {}", parameter.type);
    }
    ASSIGN_OR_RETURN(const auto elements, split_elements(parameter.value, 1));
    capabilities.insert(capabilities.end(), elements.begin(), elements.end());
  }
  return capabilities;
}

bool is_valid_capability(const OpenElement& capability) {
  switch (capability.type) {
    case multiprotocol_capability:
    case four_byte_as_capability:
      return capability.value.size() == 4;
    case graceful_restart_capability:
      return capability.value.size() % 4 == 2;
    default:
      return true;
  }
}

GracefulRestart parse_graceful_restart(ByteSpan value) {
  GracefulRestart restart{
      static_cast<std::uint16_t>(read_big_endian<std::uint16_t>(value.data()) & restart_time_mask)};
  for (value = value.subspan(2); !value.empty(); value = value.subspan(4)) {
    const std::optional<AddressFamily> family = find_family(value.data(), value[2]);
    if (!family) continue;
    restart.families |= get_family_bit(*family);
    if ((value[3] & forwarding_state_flag) != 0) {
      restart.forwarding_families |= get_family_bit(*family);
    }
  }
  return restart;
}

Bytes encode_graceful_restart(const GracefulRestart& restart) {
  ike::WireWriter writer;
  writer.write_integer<std::uint16_t>(restart.restart_time_seconds);
  for (const AddressFamily family : all_families) {
    if (!has_family(restart.families, family)) continue;
    writer.write_integer<std::uint16_t>(get_family_bit(family));
    writer.write_integer<std::uint8_t>(unicast_safi);
    writer.write_integer<std::uint8_t>(
        has_family(restart.forwarding_families, family) ? forwarding_state_flag : 0);
  }
  return writer.take_output();
}

// The value of a multiprotocol capability, and the body of a ROUTE-REFRESH.
Bytes encode_family(AddressFamily family) {
  return {0, static_cast<std::uint8_t>(get_family_bit(family)), 0, unicast_safi};
}

Bytes encode_capabilities(const Open& open) {
  ike::WireWriter writer;
  const auto write_capability = [&](CapabilityCode code, ByteSpan value) {
    writer.write_integer<std::uint8_t>(code);
    writer.write_integer<std::uint8_t>(value.size());
    writer.write_bytes(value);
  };
  for (const AddressFamily family : all_families) {
    if (has_family(open.families, family)) {
      write_capability(multiprotocol_capability, encode_family(family));
    }
  }
  if (open.has_route_refresh) write_capability(route_refresh_capability, {});
  if (open.graceful_restart) {
    write_capability(graceful_restart_capability, encode_graceful_restart(*open.graceful_restart));
  }
  if (open.has_four_byte_as) {
    std::array<std::uint8_t, 4> value{};
    write_big_endian(value.data(), open.as_number);
    write_capability(four_byte_as_capability, value);
  }
  return writer.take_output();
}

std::string_view describe_failure(std::uint16_t failure) {
  static const std::map<unsigned, std::string_view> descriptions{
      {0x0100, "message header error"},
      {0x0200, "OPEN message error"},
      {0x0202, "bad peer AS"},
      {0x0203, "bad BGP identifier"},
      {0x0206, "unacceptable hold time"},
      {0x0207, "unsupported capability"},
      {0x0300, "UPDATE message error"},
      {0x0400, "hold timer expired"},
      {0x0500, "finite state machine error"},
      {0x0600, "cease"},
      {0x0601, "maximum number of prefixes reached"},
      {0x0602, "administrative shutdown"},
      {0x0603, "peer de-configured"},
      {0x0604, "administrative reset"},
      {0x0606, "configuration change"}};
  auto entry = descriptions.find(failure);
  if (entry == descriptions.end()) entry = descriptions.find(failure & 0xff00U);
  return entry != descriptions.end() ? entry->second : "unknown error";
}

}  // namespace

std::optional<AddressFamily> find_family(const std::uint8_t* afi, std::uint8_t safi) {
  for (const AddressFamily family : all_families) {
    if (safi == unicast_safi && read_big_endian<std::uint16_t>(afi) == get_family_bit(family)) {
      return family;
    }
  }
  return std::nullopt;
}

Parsed<std::optional<Message>> take_message(ByteSpan& stream) {
  if (stream.size() < header_size) return std::nullopt;
  if (!std::ranges::equal(stream.first(marker_size), ByteSpan(bgp_keepalive).first(marker_size))) {
    return make_failure(Failure::connection_not_synchronized, "a message has no marker");
  }
  const std::size_t size = read_big_endian<std::uint16_t>(&stream[marker_size]);
  const std::uint8_t code = stream[header_size - 1];
  const auto type = static_cast<MessageType>(code);
  if (type < MessageType::open || type > MessageType::route_refresh) {
    return make_unexpected(Notification{
        Failure::bad_message_type, fmt::format("a message has the unknown type {}", code), {code}});
  }
  if (size < header_size || size > max_message_size ||
      !is_valid_body_size(type, size - header_size)) {
    return make_unexpected(
        Notification{Failure::bad_message_length,
                     fmt::format("a message of type {} has the invalid length {}", code, size),
                     ike::copy_to_bytes(stream.subspan(marker_size, 2))});
  }
  if (stream.size() < size) return std::nullopt;
  const Message message{type, stream.first(size).subspan(header_size)};
  stream = stream.subspan(size);
  return message;
}

Bytes encode_message(MessageType type, ByteSpan body) {
  IPSECGW_CHECK(header_size + body.size() <= max_message_size, "a body of {} bytes", body.size());
  ike::WireWriter writer;
  writer.write_bytes(Bytes(marker_size, 0xff));
  writer.write_integer<std::uint16_t>(header_size + body.size());
  writer.write_integer<std::uint8_t>(type);
  writer.write_bytes(body);
  return writer.take_output();
}

Parsed<Open> parse_open(ByteSpan body) {
  if (body[0] != protocol_version) {
    return make_unexpected(
        Notification{Failure::unsupported_version,
                     fmt::format("the OPEN has version {}, expected {}", body[0], protocol_version),
                     {0, protocol_version}});
  }
  Open open{.as_number = read_big_endian<std::uint16_t>(&body[1]),
            .hold_time_seconds = read_big_endian<std::uint16_t>(&body[3]),
            .router_id = read_big_endian<std::uint32_t>(&body[5])};
  if (open.router_id == 0) return make_failure(Failure::bad_identifier, "the router ID is zero");
  ASSIGN_OR_RETURN(const auto capabilities, list_capabilities(body));
  bool is_multiprotocol = false;
  for (const OpenElement& capability : capabilities) {
    const auto& [code, value] = capability;
    if (!is_valid_capability(capability)) {
      return make_failure(Failure::malformed_open, "capability {} has the invalid length {}", code,
                          value.size());
    }
    if (code == multiprotocol_capability) {
      is_multiprotocol = true;
      const std::optional<AddressFamily> family = find_family(value.data(), value[3]);
      if (family) open.families |= get_family_bit(*family);
    } else if (code == route_refresh_capability) {
      open.has_route_refresh = true;
    } else if (code == graceful_restart_capability) {
      open.graceful_restart = parse_graceful_restart(value);
    } else if (code == four_byte_as_capability) {
      open.has_four_byte_as = true;
      open.as_number = read_big_endian<std::uint32_t>(value.data());
    }
  }
  if (!is_multiprotocol) open.families = get_family_bit(AddressFamily::ipv4);
  return open;
}

Bytes encode_open(const Open& open) {
  const Bytes capabilities = encode_capabilities(open);
  ike::WireWriter writer;
  writer.write_integer<std::uint8_t>(protocol_version);
  writer.write_integer<std::uint16_t>(open.as_number > 0xffff ? as_trans : open.as_number);
  writer.write_integer<std::uint16_t>(open.hold_time_seconds);
  writer.write_integer<std::uint32_t>(open.router_id);
  writer.write_integer<std::uint8_t>(2 + capabilities.size());
  writer.write_integer<std::uint8_t>(capabilities_parameter);
  writer.write_integer<std::uint8_t>(capabilities.size());
  writer.write_bytes(capabilities);
  return encode_message(MessageType::open, writer.take_output());
}

Notification parse_notification(ByteSpan body) {
  const auto failure = read_big_endian<std::uint16_t>(body.data());
  return {static_cast<Failure>(failure),
          fmt::format("{} (code {}, subcode {})", describe_failure(failure), body[0], body[1]),
          ike::copy_to_bytes(body.subspan(2))};
}

Bytes encode_notification(const Notification& notification) {
  ike::WireWriter writer;
  writer.write_integer<std::uint16_t>(notification.failure);
  writer.write_bytes(notification.data);
  return encode_message(MessageType::notification, writer.take_output());
}

std::optional<AddressFamily> parse_route_refresh(ByteSpan body) {
  // Any other subtype is a marker of enhanced route refresh (RFC 7313).
  return body[2] == 0 ? find_family(body.data(), body[3]) : std::nullopt;
}

Bytes encode_route_refresh(AddressFamily family) {
  return encode_message(MessageType::route_refresh, encode_family(family));
}

}  // namespace ipsecgw::bgp
