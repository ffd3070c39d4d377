#include "api/request_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "api/algorithm_fields.h"
#include "common/proto_conversion.h"
#include "common/text.h"
#include "common/units.h"
#include "ike/identity.h"
#include "store/tunnel_secrets.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_name_size = 63;
constexpr Vni max_vni = (1U << 24U) - 1;
constexpr std::uint16_t default_vtep_port = 4789;
constexpr std::size_t max_prefix_count = 64;
constexpr std::size_t max_route_count = 10'000;
constexpr std::uint64_t min_committed_rate = 1'000;
// The sum over all tunnel indexes must fit 64 bits.
constexpr std::uint64_t max_committed_rate = 10'000'000'000'000;
constexpr std::uint64_t default_bits_per_packet = 500 * 8;
constexpr std::size_t max_psk_size = 256;
constexpr Duration min_lifetime = 2s;
constexpr Duration max_lifetime = 30 * 24h;
constexpr std::uint32_t default_child_lifetime_seconds = 3600;
constexpr std::uint32_t default_ike_lifetime_seconds = 8 * 3600;

template <typename T, typename Formatter>
Expected<T> check_range(Expected<T> value, T min, T max, Formatter format_value) {
  if (!value || (min <= *value && *value <= max)) return value;
  return make_error(ErrorCode::invalid_argument, "expected {} to {}, got {}", format_value(min),
                    format_value(max), format_value(*value));
}

Expected<std::uint64_t> parse_committed_rate(std::string_view text) {
  return check_range(parse_bit_rate(text), min_committed_rate, max_committed_rate, format_bit_rate);
}

Expected<std::uint64_t> parse_committed_packet_rate(std::string_view text) {
  return check_range<std::uint64_t>(parse_packet_rate(text), 1, max_committed_rate,
                                    format_packet_rate);
}

// A number without a unit is in seconds, as in responses.
Expected<std::uint32_t> parse_lifetime_seconds(std::string_view text) {
  const auto parsed = parse_number(text) ? parse_duration(fmt::format("{}s", trim_whitespace(text)))
                                         : parse_duration(text);
  ASSIGN_OR_RETURN(const Duration lifetime,
                   check_range(parsed, min_lifetime, max_lifetime, format_duration));
  if (lifetime % 1s != 0s) {
    return make_error(ErrorCode::invalid_argument, "expected whole seconds, got {}",
                      quote_text(text));
  }
  return static_cast<std::uint32_t>(lifetime / 1s);
}

Expected<Endpoint> parse_vtep(std::string_view text) {
  const auto address = IpAddress::parse(text);
  const auto vtep = address ? Endpoint{*address, default_vtep_port} : Endpoint::parse(text);
  if (!vtep || vtep->port == 0 || vtep->address == vtep->address.fill_host_bits(0, false)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a host's IP address with an optional port, got {}",
                      quote_text(text));
  }
  return *vtep;
}

Expected<MacAddress> parse_unicast_mac(std::string_view text) {
  ASSIGN_OR_RETURN(const MacAddress address, MacAddress::parse(text));
  if (address == MacAddress{} || (address.bytes[0] & 1U) != 0) {
    return make_error(ErrorCode::invalid_argument, "{} is not a unicast MAC address",
                      address.to_string());
  }
  return address;
}

// Locally administered, and a function of the VNI, so that a network that is created again needs no
// change in its routers.
MacAddress make_gateway_mac(Vni vni) {
  MacAddress address{{0x02, 0x67}};
  write_big_endian(&address.bytes[2], vni);
  return address;
}

proto::VxlanRoute read_route(FieldReader& reader) {
  proto::VxlanRoute route;
  *route.mutable_prefix() = to_proto(reader.read_required("prefix", IpPrefix::parse));
  *route.mutable_vtep() = to_proto(reader.read_required("vtep", parse_vtep));
  route.set_router_mac(to_proto(reader.read_required("router_mac", parse_unicast_mac)));
  return route;
}

void read_remote_prefixes(FieldReader& body, proto::TunnelRecord& tunnel) {
  const auto prefixes =
      read_bounded_list(body, "remote_prefixes", max_prefix_count, IpPrefix::parse);
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    const IpPrefix& prefix = prefixes[index];
    for (const IpPrefix& earlier : std::span(prefixes).first(index)) {
      if (!prefix.overlaps(earlier)) continue;
      body.reject_field(fmt::format("remote_prefixes[{}]", index),
                        fmt::format("{} overlaps {}", prefix.to_string(), earlier.to_string()));
    }
    *tunnel.add_remote_prefixes() = to_proto(prefix);
  }
}

proto::Rate read_commitment(FieldReader& body) {
  proto::Rate rate;
  rate.set_bits_per_second(body.read_required("committed_rate", parse_committed_rate));
  rate.set_packets_per_second(
      body.read_optional("committed_packet_rate", parse_committed_packet_rate)
          .value_or((rate.bits_per_second() + default_bits_per_packet - 1) /
                    default_bits_per_packet));
  return rate;
}

// Returns nullopt for "unlimited".
template <auto ParseLimit>
Expected<std::optional<std::uint64_t>> parse_limit(std::string_view text) {
  if (equals_ignoring_case(trim_whitespace(text), "unlimited")) return std::nullopt;
  return ParseLimit(text);
}

// Reads an optional field of an update, and adds path to the update's paths if it is present.
template <typename Update, typename Parser>
auto read_updated_field(FieldReader& body, std::string_view name, Parser parser, Update& update,
                        const char* path) {
  auto value = body.read_optional(name, parser);
  if (value) update.add_paths(path);
  return value;
}

// Returns 256 random bits as hexadecimal text, which every device accepts.
SecretBytes generate_psk(RandomSource& random) {
  SecretBytes psk(64);
  random.fill_bytes(psk);
  for (std::uint8_t& byte : psk) byte = "0123456789abcdef"[byte % 16];
  return psk;
}

SecretBytes read_psk(FieldReader& body, RandomSource& random) {
  const std::optional<std::string> text = body.read_optional("psk", parse_string);
  if (!text) return generate_psk(random);
  if (text->empty() || text->size() > max_psk_size) {
    body.reject_field("psk",
                      fmt::format("has {} bytes, expected 1 to {}", text->size(), max_psk_size));
  }
  return copy_to_secret(as_byte_span(*text));
}

}  // namespace

Expected<std::string> parse_resource_name(std::string_view text) {
  std::string name(trim_whitespace(text));
  const auto is_permitted = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (name.empty() || name.size() > max_name_size || !absl::ascii_isalnum(name.front()) ||
      !std::all_of(name.begin(), name.end(), is_permitted)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected 1 to {} letters, digits, '-', '_' or '.', starting with a letter "
                      "or digit, got {}",
                      max_name_size, quote_text(text));
  }
  absl::AsciiStrToLower(&name);
  return name;
}

proto::TenantRecord read_tenant(FieldReader& body) {
  return read_tenant_update(body, body.read_required("name", parse_resource_name)).tenant();
}

proto::UpdateTenantRequest read_tenant_update(FieldReader& body, const std::string& name) {
  proto::UpdateTenantRequest update;
  proto::TenantRecord& tenant = *update.mutable_tenant();
  tenant.set_name(name);
  const auto read_quota = [&](const char* field, auto parser) {
    return read_updated_field(body, field, parser, update, field).value_or(std::nullopt);
  };
  if (const auto quota = read_quota("max_tunnels", parse_limit<parse_count>)) {
    tenant.set_max_tunnels(*quota);
  }
  if (const auto quota = read_quota("max_committed_rate", parse_limit<parse_bit_rate>)) {
    tenant.set_max_committed_rate(*quota);
  }
  if (const auto quota = read_quota("max_committed_packet_rate", parse_limit<parse_packet_rate>)) {
    tenant.set_max_committed_packet_rate(*quota);
  }
  return update;
}

proto::NetworkRecord read_network(FieldReader& body, const std::string& tenant) {
  proto::NetworkRecord network;
  network.set_tenant(tenant);
  network.set_name(body.read_required("name", parse_resource_name));
  network.set_vni(body.read_required("vni", IntegerParser<Vni>{1, max_vni}));
  network.set_gateway_mac(to_proto(make_gateway_mac(network.vni())));
  network.set_frontend_group(
      body.read_optional("frontend_group", parse_resource_name).value_or("default"));
  std::set<IpPrefix> prefixes;
  for (proto::VxlanRoute& route : read_bounded_list(body, "routes", max_route_count, read_route)) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    if (!prefixes.insert(prefix).second) {
      body.reject_field(fmt::format("routes[{}].prefix", network.routes_size()),
                        fmt::format("an earlier route also has {}", prefix.to_string()));
    }
    *network.add_routes() = std::move(route);
  }
  return network;
}

proto::CreateTunnelRequest read_tunnel(FieldReader& body, const std::string& tenant,
                                       const MasterKey& master_key, RandomSource& random) {
  proto::CreateTunnelRequest request;
  proto::TunnelRecord& tunnel = *request.mutable_tunnel();
  tunnel.set_uid(random.generate_integer<std::uint64_t>());
  tunnel.set_tenant(tenant);
  tunnel.set_name(body.read_required("name", parse_resource_name));
  request.set_network(body.read_required("network", parse_resource_name));
  tunnel.set_peer_id(body.read_required("peer_id", ike::Identity::parse).to_string());
  read_remote_prefixes(body, tunnel);
  *tunnel.mutable_committed_rate() = read_commitment(body);
  const auto peak_rate = body.read_optional("peak_rate", parse_limit<parse_committed_rate>);
  if (peak_rate) tunnel.set_peak_bits_per_second(peak_rate->value_or(0));
  tunnel.set_child_lifetime_seconds(body.read_optional("child_lifetime", parse_lifetime_seconds)
                                        .value_or(default_child_lifetime_seconds));
  tunnel.set_ike_lifetime_seconds(body.read_optional("ike_lifetime", parse_lifetime_seconds)
                                      .value_or(default_ike_lifetime_seconds));
  read_algorithm_fields(body, tunnel);
  encrypt_psk(master_key, random, read_psk(body, random), tunnel);
  return request;
}

proto::UpdateTunnelRequest read_tunnel_update(FieldReader& body, const std::string& tenant,
                                              const std::string& name) {
  proto::UpdateTunnelRequest update;
  proto::TunnelRecord& tunnel = *update.mutable_tunnel();
  tunnel.set_tenant(tenant);
  tunnel.set_name(name);
  if (const auto rate = read_updated_field(body, "committed_rate", parse_committed_rate, update,
                                           "committed_rate.bits_per_second")) {
    tunnel.mutable_committed_rate()->set_bits_per_second(*rate);
  }
  if (const auto rate =
          read_updated_field(body, "committed_packet_rate", parse_committed_packet_rate, update,
                             "committed_rate.packets_per_second")) {
    tunnel.mutable_committed_rate()->set_packets_per_second(*rate);
  }
  if (const auto rate = read_updated_field(body, "peak_rate", parse_limit<parse_committed_rate>,
                                           update, "peak_bits_per_second")) {
    tunnel.set_peak_bits_per_second(rate->value_or(0));
  }
  if (const auto seconds = read_updated_field(body, "child_lifetime", parse_lifetime_seconds,
                                              update, "child_lifetime_seconds")) {
    tunnel.set_child_lifetime_seconds(*seconds);
  }
  if (const auto seconds = read_updated_field(body, "ike_lifetime", parse_lifetime_seconds, update,
                                              "ike_lifetime_seconds")) {
    tunnel.set_ike_lifetime_seconds(*seconds);
  }
  for (const std::string& path : read_algorithm_fields(body, tunnel)) update.add_paths(path);
  return update;
}

}  // namespace ipsecgw
