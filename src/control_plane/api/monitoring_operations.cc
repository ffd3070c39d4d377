// What the dashboard reads besides resources: the caller's identity, and the pool's load and
// history.
#include <cmath>

#include "control_plane/api/api_call.h"
#include "control_plane/api/fields/timestamp.h"
#include "control_plane/catalog/not_found_error.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using enum FieldFlag;
using enum FieldType;

constexpr std::size_t max_listed_target_count = 8;

Json to_nullable_text(const std::string& value) { return value.empty() ? Json() : Json(value); }

Expected<void> get_identity(ApiCall& call) {
  const Principal& principal = call.principal;
  return call.send_json({{"role", principal.is_operator() ? "operator" : "tenant"},
                         {"tenant", to_nullable_text(principal.tenant)},
                         {"token", to_nullable_text(principal.token_name)},
                         {"is_read_only", principal.is_read_only}});
}

FieldSpecs make_sample_specs() {
  return {{"time", text, "In RFC 3339 form"},
          {"node_count", integer, "Nodes that have not failed"},
          {"active_node_count", integer, "Nodes that accept tunnels"},
          {"committed_demand", number, "The sum of the nodes' committed utilizations"},
          {"measured_demand", number, "The sum of the nodes' measured utilizations"},
          {"rate", bit_rate, "Offered bits per second, in both directions together"}};
}

// Lists assign each field, because an initializer list copies every value.
Json describe_sample(const PoolSample& sample) {
  Json result;
  result["time"] = format_timestamp(to_unix_milliseconds(sample.time));
  result["node_count"] = sample.node_count;
  result["active_node_count"] = sample.active_node_count;
  result["committed_demand"] = round_utilization(sample.committed_demand);
  result["measured_demand"] = round_utilization(sample.measured_demand);
  result["rate"] = std::llround(sample.bits_per_second);
  return result;
}

FieldSpec make_pool_spec() {
  FieldSpecs specs = make_sample_specs();
  specs.push_back(make_object_spec(
      "nodes", "By name. A failed one stays until it returns or is forgotten", list,
      {{"name", text, "The name of the process"},
       {"state", text, "As in a Node"},
       {"failure_domain", text, "Its zone, rack or machine"},
       {"tunnel_count", integer, "Tunnels that it holds"},
       {"committed_utilization", number,
        "Its tunnels' commitments and an even part of the shared ones, as a fraction of its "
        "capacity"},
       {"utilization", number, "Offered traffic as a fraction of its capacity"},
       specs.back()}));
  return make_schema_spec("Pool", std::move(specs));
}

Expected<void> get_pool(ApiCall& call) {
  const std::vector<NodeUsage> usages = call.backend.cluster_reporter.list_node_usages();
  Json pool = describe_sample(sum_node_usages(usages, call.backend.context.loop.get_wall_time()));
  Json& nodes = pool["nodes"] = Json::array();
  for (const NodeUsage& usage : usages) {
    Json& node = nodes.emplace_back();
    node["name"] = usage.name;
    node["state"] = usage.state;
    node["failure_domain"] = usage.failure_domain;
    node["tunnel_count"] = usage.tunnel_count;
    node["committed_utilization"] = round_utilization(usage.committed_utilization);
    node["utilization"] = round_utilization(usage.utilization);
    node["rate"] = std::llround(usage.bits_per_second);
  }
  return call.send_json(pool);
}

Expected<void> get_pool_history(ApiCall& call) {
  const auto range =
      call.query.read_optional("range", EnumParser<HistoryRange>{{"10m", "1h", "1d", "7d"}});
  Json history{{"samples", Json::array()}};
  for (const PoolSample& sample :
       call.backend.pool_history.get_samples(range.value_or(HistoryRange::ten_minutes))) {
    history["samples"].push_back(describe_sample(sample));
  }
  return call.send_json(history);
}

FieldSpec make_transfers_spec() {
  return make_object_spec(
      "transfers", "The latest 100 groups, newest first", list,
      {{"number", integer, "Identifies the group"},
       {"kind", text, "move or failover"},
       {"time", text, "When the group's last tunnel was active again, in RFC 3339 form"},
       {"source_node", text, "The node that the tunnels left"},
       {"target_nodes", text, "At most 8 of the nodes that took them", list},
       {"target_node_count", integer, "Nodes that took them"},
       {"first_tunnel", text, "As TENANT/NAME. Null if it is a remote user's session", nullable},
       {"tunnel_count", integer, "Tunnels in the group"}});
}

// Returns an empty string for a session, and for a tunnel that was deleted since the transfer.
std::string find_tunnel_name(const ClusterState& state, TunnelIndex index,
                             Revision transfer_revision) {
  const Stored<proto::TunnelRecord>* tunnel = state.tunnels.find_entry(index);
  if (tunnel == nullptr || tunnel->create_revision > transfer_revision ||
      tunnel->record.is_deleted() || tunnel->record.has_remote_session()) {
    return "";
  }
  return format_resource_name({tunnel->record.tenant(), tunnel->record.name()});
}

Expected<void> get_pool_transfers(ApiCall& call) {
  const ClusterState& state = call.backend.context.state;
  Json::array_t transfers;
  for (const auto& [group_number, entry] : state.transfer_groups.get_entries()) {
    const proto::TransferGroupRecord& group = entry.record;
    if (group.tunnel_indexes().empty()) continue;
    Json& transfer = transfers.emplace_back();
    transfer["number"] = group_number;
    transfer["kind"] = group.is_failover() ? "failover" : "move";
    transfer["time"] = format_timestamp(group.unix_milliseconds());
    transfer["source_node"] = group.source_node();
    transfer["target_node_count"] = group.target_nodes_size();
    transfer["first_tunnel"] =
        to_nullable_text(find_tunnel_name(state, group.tunnel_indexes(0), entry.mod_revision));
    transfer["tunnel_count"] = group.tunnel_indexes_size();
    Json& targets = transfer["target_nodes"];
    for (const std::string& name : group.target_nodes()) {
      if (targets.size() < max_listed_target_count) targets.push_back(name);
    }
  }
  std::ranges::reverse(transfers);
  return call.send_json({{"transfers", std::move(transfers)}});
}

Expected<void> get_pool_transfer(ApiCall& call) {
  const ClusterState& state = call.backend.context.state;
  std::uint32_t group_number = 0;
  const auto* group = parse_key(call.resource.name, group_number)
                          ? state.transfer_groups.find_entry(group_number)
                          : nullptr;
  if (group == nullptr) return make_not_found_error("transfer", call.resource.name);
  std::set<std::string> names;
  for (const TunnelIndex index : group->record.tunnel_indexes()) {
    names.insert(find_tunnel_name(state, index, group->mod_revision));
  }
  names.erase("");
  return call.send_json({{"tunnels", names}});
}

}  // namespace

std::vector<ApiOperation> make_monitoring_operations() {
  const FieldSpecs identity{
      {"role", text, "operator or tenant"},
      {"tenant", text, "The tenant that the token is limited to", nullable},
      {"token", text, "The token's name, unless it is that of the role file", nullable},
      {"is_read_only", boolean, "Whether the token can change nothing"}};
  const FieldSpec samples = make_object_spec(
      "samples", "At most 300, oldest first. Each has the maximums of its interval", list,
      make_sample_specs());
  return {{.id = "get_identity",
           .method = "GET",
           .path = "/v1/identity",
           .summary = "Show whose token the request has",
           .access = OperationAccess::tenant,
           .handler = get_identity,
           .result = make_schema_spec("Identity", identity)},
          {.id = "get_pool",
           .method = "GET",
           .path = "/v1/pool",
           .summary = "Show the load of the pool and of each node",
           .handler = get_pool,
           .result = make_pool_spec()},
          {.id = "get_pool_history",
           .method = "GET",
           .path = "/v1/pool/history",
           .summary = "Show demand and pool size since this controller started",
           .handler = get_pool_history,
           .query = {{"range", text, "The period to cover", none, "10m|1h|1d|7d", "10m"}},
           .result = make_schema_spec("PoolHistory", {samples})},
          {.id = "get_pool_transfers",
           .method = "GET",
           .path = "/v1/pool/transfers",
           .summary = "Show the latest moves and failovers",
           .handler = get_pool_transfers,
           .result = make_schema_spec("PoolTransfers", {make_transfers_spec()})},
          {.id = "get_pool_transfer",
           .method = "GET",
           .path = "/v1/pool/transfers/{name}",
           .summary = "List the tunnels of the group of moves or failovers with this number",
           .handler = get_pool_transfer,
           .result = make_schema_spec(
               "PoolTransfer",
               {{"tunnels", text, "As TENANT/NAME, without deleted ones and sessions", list}})}};
}

}  // namespace ipsecgw
