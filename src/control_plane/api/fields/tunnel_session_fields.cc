#include "control_plane/api/fields/tunnel_session_fields.h"

#include "control_plane/store/tunnel_liveness.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using Tunnel = proto::TunnelRecord;

// Returns a parser that also accepts "none", as the record's empty value.
template <typename Value, typename Parser>
auto make_optional_parser(Parser parser) {
  return [parser](std::string_view text) -> Expected<Value> {
    if (equals_ignoring_case(trim_whitespace(text), "none")) return Value{};
    return parser(text);
  };
}

Expected<std::string> parse_address_bytes(std::string_view text) {
  ASSIGN_OR_RETURN(const IpAddress address, IpAddress::parse(text));
  return to_proto(address);
}

bool is_public_unicast(const IpAddress& address) {
  const auto is_within = [&](const char* prefix) {
    return IpPrefix::parse(prefix)->contains(address);
  };
  constexpr auto reserved_prefixes =
      std::to_array({"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16",
                     "172.16.0.0/12", "192.168.0.0/16", "224.0.0.0/3"});
  return is_within("2000::/3") ||
         (is_within("0.0.0.0/0") &&
          std::none_of(reserved_prefixes.begin(), reserved_prefixes.end(), is_within));
}

// The gateway sends to this address, so a tenant must not name one in the provider's network.
void set_peer_address(Tunnel& tunnel, const std::string& bytes, FieldInput& input) {
  tunnel.set_peer_address(bytes);
  const auto* current = static_cast<const Tunnel*>(input.current_record);
  if (input.principal.is_operator() || bytes.empty() || is_public_unicast(to_ip_address(bytes)))
    return;
  input.depends_on_current_record = true;
  if (current != nullptr && current->peer_address() == bytes) return;
  input.body.reject_field("peer_address",
                          fmt::format("{} is not a public address, so only an operator can set it",
                                      to_ip_address(bytes).to_string()));
}

nlohmann::json get_peer_address(const Tunnel& tunnel) {
  if (tunnel.peer_address().empty()) return nullptr;
  return to_ip_address(tunnel.peer_address()).to_string();
}

}  // namespace

void add_tunnel_session_fields(FieldTable<Tunnel>& fields) {
  const auto add_number = [&](FieldSpec spec, const char* path, auto parser, auto setter,
                              auto getter) {
    spec.flags = FieldFlag::nullable;
    fields.add_setting(spec, path, make_optional_parser<std::uint32_t>(parser), setter,
                       [getter](const Tunnel& tunnel) {
                         return make_nullable((tunnel.*getter)() != 0, (tunnel.*getter)());
                       });
  };
  fields.add_setting({"peer_address", FieldType::text,
                      "The device's public address, to which the gateway then initiates, or none",
                      FieldFlag::nullable, "ADDRESS"},
                     "peer_address", make_optional_parser<std::string>(parse_address_bytes),
                     set_peer_address, get_peer_address);
  fields.add_setting(
      {"default_identity", FieldType::text,
       "The gateway's identity for a device with a key that asks for none: gateway_address or "
       "gateway_id",
       FieldFlag::none, "FIELD", "gateway_address"},
      "uses_address_identity",
      [](std::string_view text) {
        return parse_choice(text, {"gateway_id", "gateway_address"});
      },
      [](Tunnel& tunnel, std::size_t choice) { tunnel.set_uses_address_identity(choice == 1); },
      [](const Tunnel& tunnel) {
        return tunnel.uses_address_identity() ? "gateway_address" : "gateway_id";
      });
  add_number({"route_priority", FieldType::integer,
              "Lets tunnels share a remote prefix: the lowest that is up carries it. Or none"},
             "route_priority", IntegerParser<std::uint32_t>{1, 65'535}, &Tunnel::set_route_priority,
             &Tunnel::route_priority);
  add_number({"dpd_delay", FieldType::duration,
              "Silence after which the gateway checks the device, or none for the default"},
             "dpd_delay_seconds", SecondsParser{1s, 24h}, &Tunnel::set_dpd_delay_seconds,
             &Tunnel::dpd_delay_seconds);
  add_number({"dpd_timeout", FieldType::duration,
              "Time for which the device may leave a request unanswered, or none for 143 s"},
             "dpd_timeout_seconds", SecondsParser{5s, 1h}, &Tunnel::set_dpd_timeout_seconds,
             &Tunnel::dpd_timeout_seconds);
  add_number({"reauth_lifetime", FieldType::duration,
              "Time within which the device must authenticate again, or none"},
             "reauth_lifetime_seconds", SecondsParser{10s, 30 * 24h},
             &Tunnel::set_reauth_lifetime_seconds, &Tunnel::reauth_lifetime_seconds);
  fields.add_setting(
      {"child_lifetime_bytes", FieldType::integer,
       "Bytes in either direction after which a child SA is rekeyed, or unlimited",
       FieldFlag::nullable, "SIZE"},
      "child_lifetime_bytes", parse_limit<parse_byte_lifetime>,
      [](Tunnel& tunnel, std::optional<std::uint64_t> byte_count) {
        tunnel.set_child_lifetime_bytes(byte_count.value_or(0));
      },
      [](const Tunnel& tunnel) {
        return make_nullable(tunnel.child_lifetime_bytes() != 0, tunnel.child_lifetime_bytes());
      });
  fields.add_status({"are_routes_withdrawn", FieldType::boolean,
                     "Whether it has a route_priority or BGP, and is down or its device is silent"},
                    [](const Tunnel& tunnel, const ControllerContext& context) {
                      return are_routes_withdrawn(
                          tunnel, context.state.sessions.find_record(tunnel.index()));
                    });
}

}  // namespace ipsecgw
