#include "control_plane/api/tunnel_resource.h"

#include <fmt/format.h>

#include "control_plane/api/api_call.h"
#include "control_plane/api/certificate_fields.h"
#include "control_plane/api/fields/bgp_fields.h"
#include "control_plane/api/fields/gateway_id_field.h"
#include "control_plane/api/fields/prefix_lists.h"
#include "control_plane/api/fields/psk_fields.h"
#include "control_plane/api/fields/routing_fields.h"
#include "control_plane/api/fields/tunnel_policy_fields.h"
#include "control_plane/api/fields/tunnel_session_fields.h"
#include "control_plane/api/fields/tunnel_status_fields.h"
#include "control_plane/api/route_actions.h"
#include "control_plane/api/tunnel_diagnosis.h"
#include "control_plane/api/tunnel_events.h"
#include "control_plane/device_config/device_template.h"
#include "control_plane/device_config/libreswan_config.h"
#include "control_plane/device_config/swanctl_config.h"
#include "control_plane/device_config/tunnel_interface.h"
#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/printable_text.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Tunnel = proto::TunnelRecord;
using enum FieldFlag;

constexpr std::size_t max_prefix_count = 64;

// In a creation the scheduler resolves the name. In an update the VNI only detects a change.
void set_network(Tunnel& tunnel, const std::string& network, FieldInput& input) {
  if (input.current_record == nullptr) {
    return input.request.mutable_create_tunnel()->set_network(network);
  }
  const auto& vnis = input.context.state.get_networks_by_name();
  const auto entry = vnis.find({tunnel.tenant(), network});
  if (entry != vnis.end()) tunnel.set_vni(entry->second);
}

Json get_network(const Tunnel& tunnel, const ControllerContext& context) {
  const proto::NetworkRecord* network = context.state.networks.find_record(tunnel.vni());
  return network == nullptr ? Json() : Json(network->name());
}

void set_remote_prefixes(Tunnel& tunnel, const std::vector<IpPrefix>& prefixes, FieldInput& input) {
  *tunnel.mutable_remote_prefixes() =
      encode_disjoint_prefixes(prefixes, "remote_prefixes", input.body);
}

Json get_remote_prefixes(const Tunnel& tunnel) { return format_prefixes(tunnel.remote_prefixes()); }

Expected<std::string> parse_description(std::string_view text) {
  constexpr std::size_t max_size = 256;
  std::string description(trim_whitespace(text));
  if (description.size() <= max_size && escape_control_characters(description) == description) {
    return description;
  }
  return make_error(ErrorCode::invalid_argument,
                    "expected one line of at most {} bytes without control characters, got {}",
                    max_size, quote_text(text));
}

FieldTable<Tunnel> make_tunnel_fields() {
  FieldTable<Tunnel> fields;
  fields.add_setting({"network", FieldType::text, "A network of the same tenant",
                      required | immutable | filter, "NAME"},
                     "vni", parse_resource_name, set_network, get_network);
  fields.add_setting(
      {"peer_id", FieldType::text, "IKE identity of the device", required | filter, "IDENTITY"},
      "peer_id", ike::Identity::parse,
      [](Tunnel& tunnel, const ike::Identity& id) { *tunnel.mutable_peer_id() = id.to_proto(); },
      [](const Tunnel& tunnel) { return ike::to_string(tunnel.peer_id()); });
  fields.add_list_setting({"remote_prefixes", FieldType::text,
                           "Addresses behind the device. Required without bgp_peer_as", none,
                           "PREFIX", nullptr, "--remote-prefix"},
                          "remote_prefixes", {0, max_prefix_count}, IpPrefix::parse,
                          set_remote_prefixes, get_remote_prefixes);
  add_inside_addresses_field(fields);
  add_bgp_fields(fields);
  add_gateway_id_field(fields, GatewayIdKind::tunnel);
  add_tunnel_policy_fields(
      fields, /*default_child_lifetime_seconds=*/3600,
      {ike::Cipher::aes_256_gcm, ike::Cipher::aes_128_gcm, ike::Cipher::aes_256_cbc});
  add_certificate_fields(fields);
  add_tunnel_session_fields(fields);
  add_psk_fields(fields);
  fields.add_setting(
      {"description", FieldType::text, "One line for people, or empty for none", nullable},
      "description", parse_description,
      [](Tunnel& tunnel, const std::string& text) { tunnel.set_description(text); },
      [](const Tunnel& tunnel) {
        return make_nullable(!tunnel.description().empty(), tunnel.description());
      });
  fields.add_setting({"is_disabled", FieldType::boolean,
                      "true ends its SAs and ignores its device. It keeps its commitment", none, "",
                      false, "--disabled"},
                     "is_disabled", parse_boolean, &Tunnel::set_is_disabled, &Tunnel::is_disabled);
  add_tunnel_status_fields(fields);
  return fields;
}

RecordMessage* begin_tunnel_creation(proto::AdminRequest& request, const QualifiedName& name,
                                     RandomSource& random) {
  Tunnel* tunnel = request.mutable_create_tunnel()->mutable_tunnel();
  tunnel->set_uid(random.generate_integer<std::uint64_t>());
  return set_resource_name(tunnel, name);
}

UpdateDraft begin_tunnel_update(proto::AdminRequest& request, const RecordMessage& current_record) {
  const auto& tunnel = static_cast<const Tunnel&>(current_record);
  proto::UpdateTunnelRequest& update = *request.mutable_update_tunnel();
  update.mutable_tunnel()->set_uid(tunnel.uid());
  return {set_resource_name(update.mutable_tunnel(), {tunnel.tenant(), tunnel.name()}),
          update.mutable_paths()};
}

void request_tunnel_deletion(proto::AdminRequest& request, const QualifiedName& name) {
  set_resource_name(request.mutable_delete_tunnel(), name);
}

void send_move_outcome(const std::shared_ptr<ApiCall>& call, const Expected<bool>& is_complete) {
  if (is_complete && !*is_complete) return call->send_response({HttpStatus::accepted});
  call->bind_continuation (&ApiCall::send_changed_resource)(is_complete.map([](bool /*value*/) {}));
}

Expected<void> move_tunnel(ApiCall& call) {
  const std::string node_name =
      call.body.read_optional("to", call.backend.cluster_reporter.make_node_name_parser())
          .value_or("");
  // The scheduler does not tell tunnels from sessions, which share their names.
  if (call.backend.context.state.get_tunnels_by_name().contains(call.resource)) {
    RETURN_IF_ERROR(call.find_record<Tunnel>());
  }
  proto::AdminRequest request;
  set_resource_name(request.mutable_move_tunnel()->mutable_tunnel(), call.resource);
  request.mutable_move_tunnel()->set_node(node_name);
  // The entry belongs to no tenant, because placement is not a tenant's concern.
  *request.mutable_audit_entry() =
      call.make_audit_entry(node_name.empty() ? "" : "to " + node_name);
  request.mutable_audit_entry()->clear_tenant();
  // Since the first attempt, a later change may have assigned the tunnel to another node.
  const std::string expected_node = call.is_applied_repeat() ? "" : node_name;
  return call.submit_change(std::move(request), [expected_node](ApiCall& move) -> Expected<void> {
    const Expected<const Tunnel*> tunnel = move.find_record<Tunnel>();
    if (!tunnel) return move.send_changed_resource();
    move.backend.move_waiter.wait_for_move(
        (*tunnel)->index(), expected_node,
        std::bind_front(send_move_outcome, move.shared_from_this()));
    return {};
  });
}

Expected<void> reset_tunnel(ApiCall& call) {
  ASSIGN_OR_RETURN(const Tunnel* tunnel, call.find_record<Tunnel>());
  proto::AdminRequest request;
  const UpdateDraft draft = begin_tunnel_update(request, *tunnel);
  // Concurrent resets may be applied in any order. A later one still exceeds each of them.
  static_cast<Tunnel*>(draft.record)
      ->set_reset_count(std::max<std::uint64_t>(tunnel->reset_count() + 1,
                                                call.backend.context.state.get_revision()));
  draft.paths->Add("reset_count");
  *request.mutable_audit_entry() = call.make_audit_entry("");
  return call.submit_change(std::move(request), &ApiCall::send_changed_resource);
}

ResourceAction make_reset_action() {
  return {.name = "reset",
          .method = "POST",
          .summary = "End its SAs, so that the device or the gateway connects anew",
          .access = OperationAccess::tenant,
          .handler = reset_tunnel,
          .example = "acme/office"};
}

Expected<void> get_events(ApiCall& call) {
  ASSIGN_OR_RETURN(const Tunnel* tunnel, call.find_record<Tunnel>());
  return call.send_json(list_tunnel_events(call.backend.context, tunnel->index()));
}

std::vector<std::string_view> list_office_devices() {
  std::vector<std::string_view> devices = list_template_devices();
  devices.insert(devices.begin(), {"strongswan", "libreswan"});
  return devices;
}

Expected<void> get_device_config(ApiCall& call) {
  static const std::vector<std::string_view> devices = list_office_devices();
  const std::string_view device =
      devices[call.query.read_required("device", EnumParser<std::size_t>{devices})];
  RETURN_IF_ERROR(call.finish_reading());
  const ControllerContext& context = call.backend.context;
  ASSIGN_OR_RETURN(const Tunnel* tunnel, call.find_record<Tunnel>());
  const proto::NetworkRecord& network = context.state.find_edited_network(tunnel->vni())->record;
  const auto* group = context.state.frontend_groups.find_record(network.frontend_group());
  if (group == nullptr) {
    return make_error(ErrorCode::failed_precondition,
                      "the gateway address is unknown until a front end of group '{}' has joined",
                      network.frontend_group());
  }
  ASSIGN_OR_RETURN(const SecretBytes psk, decrypt_psk(context.master_key, *tunnel));
  ASSIGN_OR_RETURN(const SecretBytes ppk, decrypt_ppk(context.master_key, *tunnel));
  const proto::TenantRecord& tenant = *context.state.tenants.find_record(tunnel->tenant());
  const std::vector<IpPrefix> prefixes = ike::list_selector_prefixes(network);
  const auto& transit_prefixes = context.state.get_transit_prefixes().get_prefixes(network);
  auto selectors = ike::make_tunnel_selectors(*tunnel, prefixes, transit_prefixes);
  auto policy_selectors = make_policy_selectors(*tunnel, prefixes, transit_prefixes);
  ike::add_service_selector(network, *tunnel, selectors);
  ike::add_service_selector(network, *tunnel, policy_selectors);
  if (device == "libreswan") {
    ASSIGN_OR_RETURN(const std::string content,
                     render_libreswan_config(tenant, *tunnel, policy_selectors, *group, psk));
    return call.send_json(
        {{"device", "libreswan"},
         {"file_name", fmt::format("{}-{}.conf", tunnel->tenant(), tunnel->name())},
         {"content", content}});
  }
  if (device != "strongswan") {
    ASSIGN_OR_RETURN(const DeviceFile file,
                     render_device_template(device, {tenant, network, *tunnel, selectors,
                                                     policy_selectors, *group, psk, ppk}));
    return call.send_json(
        {{"device", device}, {"file_name", file.file_name}, {"content", file.content}});
  }
  ASSIGN_OR_RETURN(const std::string content,
                   render_swanctl_config(tenant, *tunnel, selectors, *group, psk, ppk));
  return call.send_json(
      {{"device", "strongswan"}, {"file_name", "swanctl.conf"}, {"content", content}});
}

ResourceAction make_device_config_action() {
  return {
      .name = "device-config",
      .method = "GET",
      .summary = "Print the configuration of the tenant's device, with the pre-shared key",
      .access = OperationAccess::tenant_secret,
      .handler = get_device_config,
      .parameters = {{"device", FieldType::text,
                      fmt::format("{}", fmt::join(list_office_devices(), ", ")), required, "TYPE"}},
      .result = {{"device", FieldType::text, "The type of device"},
                 {"file_name", FieldType::text, "The usual name of the file"},
                 {"content", FieldType::text, "The configuration"}},
      .example = "acme/office --device strongswan > swanctl.conf"};
}

}  // namespace

ResourceAction make_move_action(const std::string& example_name) {
  return {.name = "move",
          .method = "POST",
          .summary = "Move it to another node, and return when it runs there",
          .access = OperationAccess::operator_only,
          .handler = move_tunnel,
          .parameters = {{"to", FieldType::text, "Default: any other node", none, "NODE"}},
          .example = example_name + " --to node-2"};
}

ResourceAction make_events_action(const std::string& example_name) {
  const FieldSpecs event{
      {"kind", FieldType::text, "The type of event"},
      {"message", FieldType::text, "What happened"},
      {"advice", FieldType::text, "What to change", nullable},
      {"is_authenticated", FieldType::boolean, "Whether the peer had proved its identity"},
      {"count", FieldType::integer, "Number of occurrences"},
      {"first_time", FieldType::text, "In RFC 3339 form"},
      {"last_time", FieldType::text, "In RFC 3339 form"}};
  return {.name = "events",
          .method = "GET",
          .summary = "Show why it is down, and what to change",
          .access = OperationAccess::tenant,
          .handler = get_events,
          .result = {{"state", FieldType::text, "pending, down, up or recovering"},
                     {"coverage", FieldType::text, "none, partial or full"},
                     {"advice", FieldType::text,
                      "What to check if it is down without an event, or its coverage is partial",
                      nullable},
                     make_object_spec("events", "Oldest first", list, event)},
          .example = example_name};
}

ResourceType make_tunnel_type() {
  const std::string example_name = "acme/office";
  return {.noun = "tunnel",
          .summary = "a site-to-site tunnel",
          .fields = make_tunnel_fields().get_fields(),
          .source = make_table_source(&ClusterState::tunnels, &ClusterState::get_tunnels_by_name)
                        .filter_records<Tunnel>(
                            [](const Tunnel& tunnel) { return !tunnel.has_remote_session(); }),
          .begin_creation = begin_tunnel_creation,
          .begin_update = begin_tunnel_update,
          .request_deletion = request_tunnel_deletion,
          .actions = {make_move_action(example_name), make_device_config_action(),
                      make_events_action(example_name), make_diagnose_action(example_name),
                      make_tunnel_routes_action(), make_reset_action()},
          .columns = {"state", "coverage", "node", "network", "committed_rate", "remote_prefixes"},
          .creation_fields = {"network", "state", "peer_id", "gateway_id", "gateway_address",
                              "remote_prefixes", "committed_rate"},
          .example_name = example_name,
          .creation_example =
              "--network prod --peer-id office.acme.example \\\n"
              "    --remote-prefix 10.1.0.0/24 --committed-rate 20mbit",
          .update_example = "--committed-rate 50mbit"};
}

}  // namespace ipsecgw
