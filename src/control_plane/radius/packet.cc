#include "control_plane/radius/packet.h"

#include <algorithm>

#include "shared/crypto/hash.h"

namespace ipsecgw::radius {
namespace {

constexpr std::size_t length_offset = 2;
constexpr std::size_t authenticator_offset = 4;
constexpr std::size_t header_size = 20;
constexpr std::size_t attribute_header_size = 2;

// authenticator replaces that of packet.
Bytes serialize_packet(const Packet& packet, const Authenticator& authenticator) {
  Bytes bytes(header_size);
  bytes[0] = static_cast<std::uint8_t>(packet.code);
  bytes[1] = packet.identifier;
  std::ranges::copy(authenticator, &bytes[authenticator_offset]);
  for (const auto& [type, value] : packet.attributes) {
    bytes.push_back(static_cast<std::uint8_t>(type));
    bytes.push_back(static_cast<std::uint8_t>(attribute_header_size + value.size()));
    bytes.insert(bytes.end(), value.begin(), value.end());
  }
  write_big_endian(&bytes[length_offset], static_cast<std::uint16_t>(bytes.size()));
  return bytes;
}

// In the following functions, base stands in the authenticator's field during the computation: the
// authenticator of the Access-Request or of the answered request, and otherwise zeros.

Authenticator compute_authenticator(const Packet& packet, const Authenticator& base,
                                    ByteSpan secret) {
  Authenticator authenticator;
  std::ranges::copy(
      crypto::compute_digest(crypto::HashAlgorithm::md5, {serialize_packet(packet, base), secret}),
      authenticator.begin());
  return authenticator;
}

SecretBytes compute_message_authenticator(Packet packet, const Authenticator& base,
                                          ByteSpan secret) {
  for (Attribute& attribute : packet.attributes) {
    if (attribute.type == AttributeType::message_authenticator) {
      attribute.value.assign(attribute.value.size(), 0);
    }
  }
  return crypto::compute_hmac(crypto::HashAlgorithm::md5, secret, {serialize_packet(packet, base)});
}

Authenticator get_request_base(const Packet& request) {
  return request.code == Code::access_request ? request.authenticator : Authenticator{};
}

Expected<Bytes> sign_packet(Packet& packet, const Authenticator& base, ByteSpan secret) {
  std::erase_if(packet.attributes, [](const Attribute& attribute) {
    return attribute.type == AttributeType::message_authenticator;
  });
  if (packet.code != Code::accounting_request && packet.code != Code::accounting_response) {
    packet.attributes.insert(packet.attributes.begin(),
                             {AttributeType::message_authenticator, Bytes(base.size())});
    std::ranges::copy(compute_message_authenticator(packet, base, secret),
                      packet.attributes.front().value.begin());
  }
  if (packet.code != Code::access_request) {
    packet.authenticator = compute_authenticator(packet, base, secret);
  }
  Bytes bytes = serialize_packet(packet, packet.authenticator);
  if (bytes.size() <= max_packet_size) return bytes;
  return make_error(ErrorCode::invalid_argument,
                    "the RADIUS packet would have {} bytes, above the limit of {}", bytes.size(),
                    max_packet_size);
}

Expected<void> check_authenticator(const Packet& packet, const Authenticator& base,
                                   ByteSpan secret) {
  if (crypto::are_equal_in_constant_time(packet.authenticator,
                                         compute_authenticator(packet, base, secret))) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument, "its authenticator does not match radius_secret");
}

Expected<void> check_message_authenticator(const Packet& packet, const Authenticator& base,
                                           ByteSpan secret, bool is_required) {
  const std::vector<ByteSpan> values = packet.list_values(AttributeType::message_authenticator);
  if (values.empty()) {
    if (!is_required) return {};
    return make_error(ErrorCode::invalid_argument, "it has no Message-Authenticator");
  }
  if (values.size() == 1 && crypto::are_equal_in_constant_time(
                                values[0], compute_message_authenticator(packet, base, secret))) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "its Message-Authenticator does not match radius_secret");
}

}  // namespace

void Packet::add_bytes(AttributeType type, ByteSpan value) {
  while (!value.empty()) {
    const ByteSpan part = value.first(std::min(value.size(), max_value_size));
    attributes.push_back({type, {part.begin(), part.end()}});
    value = value.subspan(part.size());
  }
}

void Packet::add_integer(AttributeType type, std::uint32_t value) {
  std::array<std::uint8_t, sizeof(value)> bytes{};
  write_big_endian(bytes.data(), value);
  add_bytes(type, bytes);
}

std::vector<ByteSpan> Packet::list_values(AttributeType type) const {
  std::vector<ByteSpan> values;
  for (const Attribute& attribute : attributes) {
    if (attribute.type == type) values.emplace_back(attribute.value);
  }
  return values;
}

std::optional<ByteSpan> Packet::find_value(AttributeType type) const {
  const auto attribute = std::ranges::find(attributes, type, &Attribute::type);
  if (attribute == attributes.end()) return std::nullopt;
  return attribute->value;
}

std::optional<std::uint32_t> Packet::find_integer(AttributeType type) const {
  const std::optional<ByteSpan> value = find_value(type);
  if (!value || value->size() != sizeof(std::uint32_t)) return std::nullopt;
  return read_big_endian<std::uint32_t>(value->data());
}

Expected<std::vector<Attribute>> parse_attributes(ByteSpan input) {
  std::vector<Attribute> attributes;
  while (!input.empty()) {
    const std::size_t size = input.size() < attribute_header_size ? 0 : input[1];
    if (size < attribute_header_size || size > input.size()) {
      return make_error(ErrorCode::invalid_argument,
                        "attribute {} has length {}, expected {} to the remaining {} bytes",
                        input[0], size, attribute_header_size, input.size());
    }
    const ByteSpan value = input.first(size).subspan(attribute_header_size);
    attributes.push_back({AttributeType{input[0]}, {value.begin(), value.end()}});
    input = input.subspan(size);
  }
  return attributes;
}

Expected<Packet> parse_packet(ByteSpan datagram) {
  const std::size_t size =
      datagram.size() < header_size ? 0 : read_big_endian<std::uint16_t>(&datagram[length_offset]);
  if (size < header_size || size > std::min(datagram.size(), max_packet_size)) {
    return make_error(ErrorCode::invalid_argument,
                      "a RADIUS packet has length {} in a datagram of {} bytes", size,
                      datagram.size());
  }
  Packet packet{.code = Code{datagram[0]}, .identifier = datagram[1]};
  std::copy_n(&datagram[authenticator_offset], packet.authenticator.size(),
              packet.authenticator.begin());
  ASSIGN_OR_RETURN(packet.attributes, parse_attributes(datagram.first(size).subspan(header_size)));
  return packet;
}

Expected<Bytes> encode_request(Packet& request, ByteSpan secret) {
  return sign_packet(request, get_request_base(request), secret);
}

Expected<Bytes> encode_response(Packet response, const Packet& request, ByteSpan secret) {
  response.identifier = request.identifier;
  for (const ByteSpan value : request.list_values(AttributeType::proxy_state)) {
    response.add_bytes(AttributeType::proxy_state, value);
  }
  return sign_packet(response, request.authenticator, secret);
}

Expected<void> verify_request(const Packet& request, ByteSpan secret) {
  const bool is_access = request.code == Code::access_request;
  if (!is_access) RETURN_IF_ERROR(check_authenticator(request, {}, secret));
  return check_message_authenticator(request, get_request_base(request), secret, is_access);
}

Expected<void> verify_response(const Packet& response, const Packet& request, ByteSpan secret) {
  RETURN_IF_ERROR(check_authenticator(response, request.authenticator, secret));
  // Servers differ in the base of the Message-Authenticator of an Accounting-Response, for which no
  // RFC defines it.
  if (request.code == Code::accounting_request) return {};
  return check_message_authenticator(response, request.authenticator, secret,
                                     request.code == Code::access_request);
}

}  // namespace ipsecgw::radius
