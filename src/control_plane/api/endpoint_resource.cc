#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "control_plane/api/api_call.h"
#include "control_plane/api/fields/gateway_id_field.h"
#include "control_plane/api/fields/prefix_lists.h"
#include "control_plane/api/fields/radius_fields.h"
#include "control_plane/api/fields/tunnel_policy_fields.h"
#include "control_plane/api/remote_access_resources.h"
#include "control_plane/api/tunnel_events.h"
#include "control_plane/api/tunnel_resource.h"

namespace ipsecgw {
namespace {

using RemoteEndpoint = proto::RemoteEndpointRecord;
using Tunnel = proto::TunnelRecord;
using enum FieldFlag;

constexpr ListSizeRange pool_count_range{1, 64};
constexpr ListSizeRange endpoint_route_count_range{0, 64};
constexpr ListSizeRange dns_count_range{0, 8};

Expected<std::string> parse_domain_name(std::string_view text) {
  constexpr std::size_t max_name_size = 253;
  constexpr std::size_t max_label_size = 63;
  std::string name = absl::AsciiStrToLower(std::string(trim_whitespace(text)));
  if (name.ends_with('.')) name.pop_back();
  const auto is_valid_label = [](const std::string& label) {
    return !label.empty() && label.size() <= max_label_size &&
           label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string::npos;
  };
  const std::vector<std::string> labels = absl::StrSplit(name, '.');
  if (name.size() <= max_name_size && std::ranges::all_of(labels, is_valid_label)) return name;
  return make_error(ErrorCode::invalid_argument,
                    "expected a domain name such as corp.example.com, got {}", quote_text(text));
}

void add_dns_fields(FieldTable<RemoteEndpoint>& fields) {
  fields.add_list_setting(
      {"dns_servers", FieldType::text, "DNS servers for the clients", none, "ADDRESS", nullptr,
       "--dns-server"},
      "dns_servers", dns_count_range, IpAddress::parse,
      [](RemoteEndpoint& endpoint, const std::vector<IpAddress>& servers) {
        for (const IpAddress& server : servers) endpoint.add_dns_servers(to_proto(server));
      },
      [](const RemoteEndpoint& endpoint) {
        std::vector<std::string> servers;
        for (const std::string& server : endpoint.dns_servers()) {
          servers.push_back(to_ip_address(server).to_string());
        }
        return servers;
      });
  fields.add_list_setting(
      {"dns_domains", FieldType::text, "The domains that those servers resolve", none, "DOMAIN",
       nullptr, "--dns-domain"},
      "dns_domains", dns_count_range, parse_domain_name,
      [](RemoteEndpoint& endpoint, const std::vector<std::string>& domains) {
        endpoint.mutable_dns_domains()->Assign(domains.begin(), domains.end());
      },
      [](const RemoteEndpoint& endpoint) {
        return std::vector(endpoint.dns_domains().begin(), endpoint.dns_domains().end());
      });
}

FieldTable<Tunnel> make_template_fields() {
  // Windows behind a NAT refuses a rekey by the gateway, so its own hourly one must come first.
  constexpr std::uint32_t default_child_lifetime_seconds = 8 * 3600;
  FieldTable<Tunnel> fields;
  add_tunnel_policy_fields(fields, default_child_lifetime_seconds);
  fields.add_setting(
      {"dpd_delay", FieldType::duration, "Silence after which a client is checked", none, "", 300},
      "dpd_delay_seconds", SecondsParser{1s, 24h}, &Tunnel::set_dpd_delay_seconds,
      &Tunnel::dpd_delay_seconds);
  fields.add_setting({"dpd_timeout", FieldType::duration,
                      "Time without an answer after which its session ends", none, "", 120},
                     "dpd_timeout_seconds", SecondsParser{5s, 1h}, &Tunnel::set_dpd_timeout_seconds,
                     &Tunnel::dpd_timeout_seconds);
  return fields;
}

FieldTable<RemoteEndpoint> make_endpoint_fields() {
  FieldTable<RemoteEndpoint> fields;
  fields.add_list_setting(
      {"address_pools", FieldType::text, "IPv4 and IPv6 addresses that clients lease", required,
       "PREFIX", nullptr, "--address-pool"},
      "address_pools", pool_count_range, IpPrefix::parse,
      [](RemoteEndpoint& endpoint, const std::vector<IpPrefix>& pools, FieldInput& input) {
        *endpoint.mutable_address_pools() =
            encode_disjoint_prefixes(pools, "address_pools", input.body);
      },
      [](const RemoteEndpoint& endpoint) { return format_prefixes(endpoint.address_pools()); });
  fields.add_list_setting(
      {"routes", FieldType::text, "What clients may reach. If empty, the network's prefixes", none,
       "PREFIX", nullptr, "--route"},
      "routes", endpoint_route_count_range, IpPrefix::parse,
      [](RemoteEndpoint& endpoint, const std::vector<IpPrefix>& routes, FieldInput& input) {
        *endpoint.mutable_routes() = encode_disjoint_prefixes(routes, "routes", input.body);
      },
      [](const RemoteEndpoint& endpoint) { return format_prefixes(endpoint.routes()); });
  add_group_route_fields(fields);
  add_dns_fields(fields);
  add_radius_fields(fields);
  fields.add_embedded_fields(make_template_fields(), "tunnel_template",
                             &RemoteEndpoint::mutable_tunnel_template,
                             &RemoteEndpoint::tunnel_template);
  add_gateway_id_field(fields, GatewayIdKind::endpoint);
  return fields;
}

RecordMessage* begin_endpoint_creation(proto::AdminRequest& request, const QualifiedName& name,
                                       RandomSource& random) {
  request.mutable_create_endpoint()->set_uid(random.generate_integer<std::uint64_t>());
  return set_resource_name(request.mutable_create_endpoint(), name);
}

UpdateDraft begin_endpoint_update(proto::AdminRequest& request,
                                  const RecordMessage& current_record) {
  const auto& endpoint = static_cast<const RemoteEndpoint&>(current_record);
  proto::UpdateEndpointRequest& update = *request.mutable_update_endpoint();
  return {set_resource_name(update.mutable_endpoint(), {endpoint.tenant(), endpoint.name()}),
          update.mutable_paths()};
}

void request_endpoint_deletion(proto::AdminRequest& request, const QualifiedName& name) {
  set_resource_name(request.mutable_delete_endpoint(), name);
}

Expected<void> get_endpoint_events(ApiCall& call) {
  ASSIGN_OR_RETURN(const RemoteEndpoint* endpoint, call.find_record<RemoteEndpoint>());
  return call.send_json(list_endpoint_events(call.backend.context.state, *endpoint));
}

}  // namespace

ResourceType make_endpoint_type() {
  const std::string example_name = "acme/prod";
  ResourceAction events_action = make_events_action(example_name);
  events_action.summary = "Show the latest sign-ins, why they failed, and what to change";
  events_action.handler = get_endpoint_events;
  std::erase_if(events_action.result, [](const FieldSpec& spec) { return spec.name != "events"; });
  return {
      .noun = "endpoint",
      .summary = "the remote-access endpoint of the network with the same name",
      .namesake_noun = "network",
      .fields = make_endpoint_fields().get_fields(),
      .source = make_table_source(&ClusterState::endpoints, &ClusterState::get_endpoints_by_name),
      .begin_creation = begin_endpoint_creation,
      .begin_update = begin_endpoint_update,
      .request_deletion = request_endpoint_deletion,
      .actions = {events_action, make_radius_profile_action()},
      .columns = {"address_pools", "committed_rate", "gateway_id"},
      .example_name = example_name,
      .creation_example =
          "--address-pool 10.9.0.0/22 \\\n"
          "    --dns-server 10.2.0.53 --committed-rate 2mbit",
      .update_example = "--route 10.2.0.0/25"};
}

}  // namespace ipsecgw
