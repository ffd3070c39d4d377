// What the dashboard reads besides resources: the caller's identity, and the pool's load and
// history.
#include <cmath>

#include "control_plane/api/api_call.h"
#include "control_plane/api/fields/timestamp.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using enum FieldFlag;
using enum FieldType;

constexpr std::size_t max_listed_target_count = 8;

double round_utilization(double value) { return std::round(value * 1e4) / 1e4; }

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
          {"committed_demand", number, "The sum of the nodes' committed utilizations"},
          {"measured_demand", number, "The sum of the nodes' measured utilizations"},
          {"rate", bit_rate, "Offered bits per second, in both directions together"}};
}

// Lists assign each field, because an initializer list copies every value.
Json describe_sample(const PoolSample& sample) {
  Json result;
  result["time"] = format_timestamp(to_unix_milliseconds(sample.time));
  result["node_count"] = sample.node_count;
  result["committed_demand"] = round_utilization(sample.committed_demand);
  result["measured_demand"] = round_utilization(sample.measured_demand);
  result["rate"] = std::llround(sample.bits_per_second);
  return result;
}

FieldSpec make_pool_spec() {
  FieldSpecs specs = make_sample_specs();
  specs.push_back(make_object_spec(
      "nodes", "By name", list,
      {{"name", text, "The name of the process"},
       {"state", text, "As in a Node"},
       {"failure_domain", text, "Its machine or rack"},
       {"tunnel_count", integer, "Tunnels that it holds"},
       {"committed_utilization", number, "Its tunnels' commitments as a fraction of its capacity"},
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
    node["name"] = usage.descriptor->name();
    node["state"] = usage.state;
    node["failure_domain"] = usage.descriptor->failure_domain();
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
      {{"kind", text, "move or failover"},
       {"time", text, "When the group's last tunnel was active again, in RFC 3339 form"},
       {"source_node", text, "The node that the tunnels left"},
       {"target_nodes", text, "At most 8 of the nodes that took them", list},
       {"target_node_count", integer, "Nodes that took them"},
       {"first_tunnel", text, "As TENANT/NAME. Null if it is a remote user's session", nullable},
       {"tunnel_count", integer, "Tunnels in the group"}});
}

Expected<void> get_pool_transfers(ApiCall& call) {
  Json result{{"transfers", Json::array()}};
  for (const TransferGroup& group : call.backend.transfer_log.get_groups()) {
    Json& transfer = result["transfers"].emplace_back();
    transfer["kind"] = group.is_failover ? "failover" : "move";
    transfer["time"] = format_timestamp(to_unix_milliseconds(group.last_time));
    transfer["source_node"] = group.source_name;
    transfer["target_node_count"] = group.target_names.size();
    transfer["first_tunnel"] = to_nullable_text(format_resource_name(group.first_tunnel));
    transfer["tunnel_count"] = group.tunnel_count;
    Json& targets = transfer["target_nodes"];
    for (const auto& [owner, name] : group.target_names) {
      if (targets.size() < max_listed_target_count) targets.push_back(name);
    }
  }
  return call.send_json(result);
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
           .summary = "Show the latest moves and failovers since this controller started",
           .handler = get_pool_transfers,
           .result = make_schema_spec("PoolTransfers", {make_transfers_spec()})}};
}

}  // namespace ipsecgw
