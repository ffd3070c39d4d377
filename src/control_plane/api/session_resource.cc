#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/fields/tunnel_status_fields.h"
#include "control_plane/api/remote_access_resources.h"
#include "control_plane/api/tunnel_resource.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Tunnel = proto::TunnelRecord;
using enum FieldFlag;

Expected<std::string> parse_session_name(std::string_view text) {
  constexpr std::string_view prefix = "session-";
  constexpr std::size_t digit_count = 16;
  ASSIGN_OR_RETURN(std::string name, parse_resource_name(text));
  if (name.size() == prefix.size() + digit_count && name.starts_with(prefix) &&
      name.find_first_not_of("0123456789abcdef", prefix.size()) == std::string::npos) {
    return name;
  }
  return make_error(ErrorCode::invalid_argument, "expected '{}' and {} hexadecimal digits, got {}",
                    prefix, digit_count, quote_text(text));
}

FieldTable<Tunnel> make_session_fields() {
  FieldTable<Tunnel> fields;
  fields.add_status({"user", FieldType::text, "The user who signed in", filter, "NAME"},
                    [](const Tunnel& tunnel) { return tunnel.remote_session().user(); });
  fields.add_status({"network", FieldType::text, "The network of its endpoint", filter, "NAME"},
                    [](const Tunnel& tunnel, const ControllerContext& context) {
                      return context.state.networks.find_record(tunnel.vni())->name();
                    });
  fields.add_status({"addresses", FieldType::text, "The leased addresses", list},
                    [](const Tunnel& tunnel) {
                      std::vector<std::string> addresses;
                      for (const proto::IpPrefix& lease : tunnel.remote_prefixes()) {
                        addresses.push_back(to_ip_address(lease.address()).to_string());
                      }
                      return addresses;
                    });
  fields.add_status({"authentication", FieldType::text, "How the user signed in", none,
                     "password|certificate|radius"},
                    [](const Tunnel& tunnel) {
                      if (tunnel.remote_session().uses_radius()) return "radius";
                      return tunnel.remote_session().uses_password() ? "password" : "certificate";
                    });
  fields.add_status({"groups", FieldType::text, "The user's at the sign-in", list},
                    [](const Tunnel& tunnel) {
                      const auto& groups = tunnel.remote_session().groups();
                      return std::vector(groups.begin(), groups.end());
                    });
  fields.add_status({"start_time", FieldType::text, "In RFC 3339 form"}, [](const Tunnel& tunnel) {
    return format_timestamp(tunnel.remote_session().start_unix_milliseconds());
  });
  fields.add_status({"committed_rate", FieldType::bit_rate, "The endpoint's at the sign-in"},
                    [](const Tunnel& tunnel) { return tunnel.committed_rate().bits_per_second(); });
  fields.add_status({"gateway_id", FieldType::text, "The gateway's IKE identity"},
                    &Tunnel::gateway_id);
  add_tunnel_status_fields(fields);
  return fields;
}

}  // namespace

ResourceType make_session_type() {
  const std::string example_name = "acme/session-5f0c2a91d4e7b368";
  return {.noun = "session",
          .summary = "the session of a remote user",
          .parse_name = parse_session_name,
          .fields = make_session_fields().get_fields(),
          .source = make_table_source(&ClusterState::tunnels, &ClusterState::get_tunnels_by_name)
                        .filter_records<Tunnel>(
                            [](const Tunnel& tunnel) { return tunnel.has_remote_session(); }),
          .request_deletion =
              [](proto::AdminRequest& request, const QualifiedName& name) {
                set_resource_name(request.mutable_delete_tunnel(), name);
                request.mutable_deletion_scope()->set_is_session(true);
              },
          .actions = {make_move_action(example_name)},
          .is_declarative = false,
          .columns = {"user", "network", "state", "addresses", "peer_endpoint", "start_time"},
          .example_name = example_name};
}

}  // namespace ipsecgw
