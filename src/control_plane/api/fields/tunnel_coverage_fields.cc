#include "control_plane/api/fields/tunnel_coverage_fields.h"

#include <fmt/ranges.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

std::vector<std::string> format_stored_prefixes(
    const google::protobuf::RepeatedPtrField<proto::IpPrefix>& prefixes) {
  std::vector<std::string> texts;
  for (const proto::IpPrefix& prefix : prefixes) texts.push_back(to_ip_prefix(prefix).to_string());
  return texts;
}

const proto::SessionRecord& get_partial_session(const ClusterState& state, TunnelIndex index) {
  return get_tunnel_coverage(state, index) == "partial" ? *state.sessions.find_record(index)
                                                        : proto::SessionRecord::default_instance();
}

nlohmann::json list_missing_selectors(const ClusterState& state, TunnelIndex index) {
  nlohmann::json list = nlohmann::json::array();
  for (const auto& selectors : get_partial_session(state, index).missing_selectors()) {
    list.push_back({{"network_prefixes", format_stored_prefixes(selectors.network_prefixes())},
                    {"remote_prefixes", format_stored_prefixes(selectors.remote_prefixes())}});
  }
  return list;
}

bool has_more_missing_selectors(const ClusterState& state, TunnelIndex index) {
  return get_partial_session(state, index).has_more_missing_selectors();
}

}  // namespace

void add_tunnel_coverage_fields(FieldTable<proto::TunnelRecord>& fields) {
  using enum FieldType;
  const auto add_field = [&](const FieldSpec& spec, auto get_value) {
    fields.add_status(
        spec, [get_value](const proto::TunnelRecord& tunnel, const ControllerContext& context) {
          return nlohmann::json(get_value(context.state, tunnel.index()));
        });
  };
  add_field({"coverage", text, "Whether child SAs cover none, a part or all of its prefixes",
             FieldFlag::filter, "none|partial|full"},
            get_tunnel_coverage);
  add_field(make_object_spec(
                "missing_selectors", "With partial coverage, the addresses that have no child SA",
                FieldFlag::list,
                {{"network_prefixes", text, "They reach none of remote_prefixes", FieldFlag::list},
                 {"remote_prefixes", text, "On the device's side", FieldFlag::list}}),
            list_missing_selectors);
  add_field({"has_more_missing_selectors", boolean, "Whether missing_selectors is truncated"},
            has_more_missing_selectors);
}

std::string_view get_tunnel_coverage(const ClusterState& state, TunnelIndex index) {
  const proto::SessionRecord* session = state.sessions.find_record(index);
  if (session == nullptr || session->is_liveness_unconfirmed() || session->child_sa_count() == 0)
    return "none";
  return session->missing_selectors().empty() ? "full" : "partial";
}

std::string describe_missing_selectors(const ClusterState& state, TunnelIndex index) {
  std::vector<std::string> pairs;
  for (const auto& selectors : get_partial_session(state, index).missing_selectors()) {
    pairs.push_back(
        fmt::format("between {} in the network and {} at the device",
                    fmt::join(format_stored_prefixes(selectors.network_prefixes()), ", "),
                    fmt::join(format_stored_prefixes(selectors.remote_prefixes()), ", ")));
  }
  if (has_more_missing_selectors(state, index)) pairs.emplace_back("between further addresses");
  return fmt::format(
      "No child SA carries packets {}, or only those of some protocols or ports. Give the device "
      "the current `tunnel device-config`, or list exactly its subnets in the tunnel's "
      "remote_prefixes and the network's selectors.",
      fmt::join(pairs, ", or "));
}

}  // namespace ipsecgw
