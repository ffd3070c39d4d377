#include "control_plane/api/fields/radius_fields.h"

#include <fmt/format.h>

#include <set>

#include "control_plane/radius/packet.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/printable_text.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/unicode.h"

namespace ipsecgw {
namespace {

constexpr ListSizeRange radius_server_count_range{0, 4};
constexpr ListSizeRange group_route_count_range{0, 1'024};
constexpr std::size_t max_routes_per_group = 64;

using GroupRoute = std::pair<std::string, IpPrefix>;

Expected<Endpoint> parse_radius_server(std::string_view text) {
  static const std::array reserved_prefixes{IpPrefix::parse("0.0.0.0/8").value(),
                                            IpPrefix::parse("127.0.0.0/8").value(),
                                            IpPrefix::parse("224.0.0.0/3").value()};
  const Expected<IpAddress> address = IpAddress::parse(text);
  Expected<Endpoint> server =
      address ? Endpoint{*address, radius::authentication_port} : Endpoint::parse(text);
  if (server && server->address.is_ipv4() && server->port != 0 && server->port != UINT16_MAX &&
      std::ranges::none_of(reserved_prefixes, [&](const IpPrefix& prefix) {
        return prefix.contains(server->address);
      })) {
    return server;
  }
  return make_error(ErrorCode::invalid_argument,
                    "expected the IPv4 address of a host in the network, with an optional port "
                    "from 1 to 65534, such as 10.2.0.10 or 10.2.0.10:1645, got {}",
                    quote_text(text));
}

std::vector<std::string> format_radius_servers(const proto::RemoteEndpointRecord& endpoint) {
  std::vector<std::string> servers;
  for (const proto::Endpoint& message : endpoint.radius_servers()) {
    const Endpoint server = to_endpoint(message);
    servers.push_back(server.port == radius::authentication_port ? server.address.to_string()
                                                                 : server.to_string());
  }
  return servers;
}

// The errors omit secret.
void set_radius_secret(proto::RemoteEndpointRecord& endpoint, const std::string& secret,
                       FieldInput& input) {
  constexpr std::size_t min_size = 8;
  constexpr std::size_t max_size = 256;
  if (secret.empty()) return;
  if (secret.size() < min_size || secret.size() > max_size) {
    return input.body.reject_field("radius_secret", fmt::format("has {} bytes, expected {} to {}",
                                                                secret.size(), min_size, max_size));
  }
  if (replace_invisible_characters(secret) != secret ||
      escape_control_characters(secret) != secret) {
    return input.body.reject_field(
        "radius_secret", "has a line break, an invisible character or a space that is not ASCII");
  }
  endpoint.set_encrypted_radius_secret(input.context.master_key.encrypt_secret(
      get_radius_secret_context(endpoint), as_byte_span(secret), input.context.random));
}

nlohmann::json get_radius_secret(const proto::RemoteEndpointRecord& endpoint,
                                 const ControllerContext& context) {
  const Expected<SecretBytes> secret = decrypt_radius_secret(context.master_key, endpoint);
  return secret ? nlohmann::json(as_string_view(*secret)) : nlohmann::json();
}

// The name of a group may contain "=" itself.
Expected<GroupRoute> parse_group_route(std::string_view text) {
  const std::size_t index = text.rfind('=');
  if (index == std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "expected GROUP=PREFIX, such as contractors=10.2.5.0/24, got {}",
                      quote_text(text));
  }
  ASSIGN_OR_RETURN(std::string group, parse_group_name(text.substr(0, index)));
  ASSIGN_OR_RETURN(const IpPrefix prefix, IpPrefix::parse(trim_whitespace(text.substr(index + 1))));
  return GroupRoute{std::move(group), prefix};
}

void set_group_routes(proto::RemoteEndpointRecord& endpoint, const std::vector<GroupRoute>& routes,
                      FieldInput& input) {
  std::map<std::string, std::size_t> route_counts;
  for (const auto& [group, prefix] : std::set(routes.begin(), routes.end())) {
    if (++route_counts[group] > max_routes_per_group) {
      return input.body.reject_field(
          "group_routes",
          fmt::format("group {} has over {} routes", quote_text(group), max_routes_per_group));
    }
    proto::GroupRoute& route = *endpoint.add_group_routes();
    route.set_group(group);
    *route.mutable_prefix() = to_proto(prefix);
  }
}

std::vector<std::string> format_group_routes(const proto::RemoteEndpointRecord& endpoint) {
  std::vector<std::string> routes;
  for (const proto::GroupRoute& route : endpoint.group_routes()) {
    routes.push_back(route.group() + "=" + to_ip_prefix(route.prefix()).to_string());
  }
  return routes;
}

}  // namespace

void add_radius_fields(FieldTable<proto::RemoteEndpointRecord>& fields) {
  using Record = proto::RemoteEndpointRecord;
  fields.add_list_setting(
      {"radius_servers", FieldType::text,
       "They check each EAP sign-in. The first that answers is used", FieldFlag::none,
       "ADDRESS[:PORT]", nullptr, "--radius-server"},
      "radius_servers", radius_server_count_range, parse_radius_server,
      [](Record& endpoint, const std::vector<Endpoint>& servers) {
        std::set<Endpoint> added_servers;
        for (const Endpoint& server : servers) {
          if (added_servers.insert(server).second)
            *endpoint.add_radius_servers() = to_proto(server);
        }
      },
      format_radius_servers);
  fields.add_setting({"radius_secret", FieldType::text,
                      "Shared with the radius_servers, or empty for none", FieldFlag::secret},
                     "encrypted_radius_secret", parse_string, set_radius_secret, get_radius_secret);
  fields.add_setting({"radius_timeout", FieldType::duration,
                      "How long the server may wait, as for a push approval", FieldFlag::none, "",
                      default_radius_timeout / 1s},
                     "radius_timeout_seconds", SecondsParser{5s, max_radius_timeout},
                     &Record::set_radius_timeout_seconds,
                     [](const Record& endpoint) { return get_radius_timeout(endpoint) / 1s; });
  fields.add_setting(
      {"radius_accounting", FieldType::boolean,
       "Whether the server is told of sessions, on the port after its own", FieldFlag::none, "",
       true},
      "disables_radius_accounting", parse_boolean,
      [](Record& endpoint, bool is_on) { endpoint.set_disables_radius_accounting(!is_on); },
      [](const Record& endpoint) { return !endpoint.disables_radius_accounting(); });
  fields.add_status(
      {"service_address", FieldType::text,
       "The gateway's address as a client of the radius_servers", FieldFlag::nullable},
      [](const Record& endpoint) {
        return make_nullable(!endpoint.service_address().empty(),
                             to_ip_address(endpoint.service_address()).to_string());
      });
}

void add_group_route_fields(FieldTable<proto::RemoteEndpointRecord>& fields) {
  using Record = proto::RemoteEndpointRecord;
  fields.add_list_setting(
      {"group_routes", FieldType::text, "What the members of a group may reach, instead of routes",
       FieldFlag::none, "GROUP=PREFIX", nullptr, "--group-route"},
      "group_routes", group_route_count_range, parse_group_route, set_group_routes,
      format_group_routes);
  fields.add_setting(
      {"requires_group", FieldType::boolean,
       "true refuses a user who is in no group of group_routes", FieldFlag::none, "", false},
      "requires_group", parse_boolean, &Record::set_requires_group, &Record::requires_group);
}

}  // namespace ipsecgw
