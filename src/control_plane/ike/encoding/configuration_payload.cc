#include "control_plane/ike/encoding/configuration_payload.h"

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

constexpr std::size_t header_size = 4;  // Of the body, and of each attribute.
constexpr std::uint32_t request_type = 1;
constexpr std::uint32_t reply_type = 2;

enum class AttributeType : std::uint16_t {
  ipv4_address = 1,
  ipv4_dns = 3,
  ipv6_address = 8,
  ipv6_dns = 10,
  ipv4_subnet = 13,
  ipv6_subnet = 15,
  dns_domain = 25,
};

bool has_family(const std::vector<IpAddress>& addresses, const IpAddress& example) {
  return std::ranges::count(addresses, example.get_family(), &IpAddress::get_family) > 0;
}

void write_attribute(WireWriter& writer, AttributeType type, ByteSpan value, ByteSpan suffix = {}) {
  writer.write_integer<std::uint16_t>(type);
  writer.write_integer<std::uint16_t>(value.size() + suffix.size());
  writer.write_bytes(value);
  writer.write_bytes(suffix);
}

void write_address(WireWriter& writer, const IpAddress& address) {
  // The length that clients expect. The traffic selectors confine each to its one address.
  constexpr std::uint8_t ipv6_prefix_length = 64;
  if (address.is_ipv4()) {
    write_attribute(writer, AttributeType::ipv4_address, address.get_bytes());
  } else {
    write_attribute(writer, AttributeType::ipv6_address, address.get_bytes(),
                    Bytes{ipv6_prefix_length});
  }
}

void write_route(WireWriter& writer, const IpPrefix& route) {
  if (route.address.is_ipv4()) {
    const IpAddress mask = IpAddress().fill_host_bits(0, true).fill_host_bits(route.length, false);
    write_attribute(writer, AttributeType::ipv4_subnet, route.address.get_bytes(),
                    mask.get_bytes());
  } else {
    write_attribute(writer, AttributeType::ipv6_subnet, route.address.get_bytes(),
                    Bytes{route.length});
  }
}

// Whether the routes, as both traffic selectors and attributes, leave room for the other payloads
// in the 10,000 bytes that strongSwan accepts.
bool has_room_for_routes(const ClientConfiguration& configuration) {
  constexpr std::size_t max_size = 7200;
  constexpr std::size_t ipv4_route_size = 16 + 12;
  constexpr std::size_t ipv6_route_size = 40 + 21;
  std::size_t size = 0;
  for (const IpPrefix& route : configuration.routes) {
    if (!has_family(configuration.addresses, route.address)) continue;
    size += route.address.is_ipv4() ? ipv4_route_size : ipv6_route_size;
  }
  return size <= max_size;
}

}  // namespace

Expected<std::vector<IpAddress>> parse_requested_addresses(ByteSpan body) {
  constexpr std::uint16_t type_mask = 0x7fff;
  WireReader reader(body);
  ASSIGN_OR_RETURN(const ByteSpan header, reader.read_bytes("CP payload", header_size));
  if (header[0] != request_type) {
    return make_field_error(ErrorCode::invalid_argument, "CP payload", "has type {}, expected {}",
                            header[0], request_type);
  }
  std::vector<IpAddress> addresses;
  while (!reader.is_empty()) {
    ASSIGN_OR_RETURN(const ByteSpan attribute, reader.read_bytes("CP attribute", header_size));
    ASSIGN_OR_RETURN(
        const ByteSpan value,
        reader.read_bytes("CP attribute", read_big_endian<std::uint16_t>(&attribute[2])));
    const auto type =
        static_cast<AttributeType>(read_big_endian<std::uint16_t>(attribute.data()) & type_mask);
    if (type != AttributeType::ipv4_address && type != AttributeType::ipv6_address) continue;
    Bytes bytes = copy_to_bytes(value);
    bytes.resize(type == AttributeType::ipv4_address ? IpAddress::ipv4_size : IpAddress::ipv6_size);
    const IpAddress address = IpAddress::from_bytes(bytes).value();
    if (!has_family(addresses, address)) addresses.push_back(address);
  }
  return addresses;
}

Bytes encode_configuration_reply(const ClientConfiguration& configuration) {
  WireWriter writer;
  writer.write_integer<std::uint32_t>(reply_type << 24U);
  for (const IpAddress& address : configuration.addresses) write_address(writer, address);
  bool has_dns_server = false;
  for (const IpAddress& server : configuration.dns_servers) {
    if (!has_family(configuration.addresses, server)) continue;
    write_attribute(writer, server.is_ipv4() ? AttributeType::ipv4_dns : AttributeType::ipv6_dns,
                    server.get_bytes());
    has_dns_server = true;
  }
  for (const std::string& domain : configuration.dns_domains) {
    if (has_dns_server) write_attribute(writer, AttributeType::dns_domain, as_byte_span(domain));
  }
  if (!has_room_for_routes(configuration)) return writer.take_output();
  for (const IpPrefix& route : configuration.routes) {
    if (has_family(configuration.addresses, route.address)) write_route(writer, route);
  }
  return writer.take_output();
}

}  // namespace ipsecgw::ike
