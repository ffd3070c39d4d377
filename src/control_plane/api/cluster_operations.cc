// The operations on nodes and on the cluster as a whole. Only operators may call them.
#include <fmt/format.h>

#include "control_plane/api/api_call.h"
#include "control_plane/scheduler/drain_manager.h"
#include "control_plane/store/lost_members.h"
#include "control_plane/store/unknown_vnis.h"

namespace ipsecgw {
namespace {

using enum FieldFlag;
using enum FieldType;

FieldSpec make_version_spec() {
  return {"version", text, "The release that it runs. Null if it is silent", nullable};
}

FieldSpec make_node_spec() {
  const FieldSpecs rate{{"rate", bit_rate, "Bits per second"},
                        {"packet_rate", packet_rate, "Packets per second"}};
  const FieldSpecs cost{{"cipher", text, "An ESP cipher"},
                        {"nanoseconds_per_packet", number, "CPU time for each packet"},
                        {"nanoseconds_per_byte", number, "CPU time for each byte"}};
  return make_schema_spec(
      "Node", {{"name", text, "The name of the process"},
               {"state", text, "joining, active, draining, drained, unresponsive or failed"},
               {"failure_domain", text, "Its zone, rack or machine"},
               {"rack", text, "Its rack if its failure domain is a zone, and otherwise empty"},
               make_version_spec(),
               {"worker_count", integer, "Packet threads"},
               {"witness_count", integer, "Nodes and controllers that hold its counters"},
               {"tunnel_count", integer, "Tunnels that it holds"},
               {"is_draining", boolean, "Whether it is excluded from new work"},
               {"is_drained", boolean, "Whether it can be stopped"},
               make_object_spec("capacity", "What it can commit", none, rate),
               make_object_spec("committed", "The commitments of its tunnels", none, rate),
               make_object_spec("cost_model", "Measured at its start", nullable,
                                {{"cpu_share", number, "Share of a core that each worker has"},
                                 {"link_rate", bit_rate,
                                  "What its workers can commit together on its slowest link, "
                                  "headers included. Null if unlimited",
                                  nullable},
                                 make_object_spec("costs", "By cipher", list, cost)})});
}

FieldSpec make_cluster_spec() {
  const FieldSpec name{"name", text, "Its name"};
  return make_schema_spec(
      "Cluster",
      {{"is_ready", boolean, "Whether it is operational and has lost no redundancy"},
       {"is_operational", boolean, "Whether every role is present, and every member works"},
       {"unready_reasons", text, "Why it is not ready", list},
       {"is_store_available", boolean, "Whether the store answers"},
       {"revision", integer, "The store's revision"},
       {"tenant_count", integer, "Number of tenants"},
       {"network_count", integer, "Number of networks"},
       {"tunnel_count", integer, "Number of tunnels"},
       {"scheduler", text, "The controller that runs the scheduler", nullable},
       {"shard_count", integer, "Number of control shards"},
       {"leased_shard_count", integer, "Shards that a live controller runs"},
       {"ready_node_count", integer, "Active nodes with a complete witness set"},
       {"lost_nodes", text, "Nodes that have left without a drain, or not returned since", list},
       make_object_spec(
           "controllers", "Live controllers", list,
           {name, make_version_spec(), {"shard_count", integer, "Shards that it runs"}}),
       make_object_spec("frontends", "Live front ends", list,
                        {name,
                         {"failure_domain", text, "Its zone, rack or machine"},
                         make_version_spec(),
                         {"group", text, "Its front-end group"}}),
       make_object_spec("frontend_groups", "Front ends that share addresses", list,
                        {name,
                         {"frontend_count", integer, "Live front ends"},
                         {"ike_endpoint", text, "ADDRESS:PORT for IKE"},
                         {"nat_t_endpoint", text, "ADDRESS:PORT for NAT traversal"},
                         {"vxlan_endpoint", text, "ADDRESS:PORT for VXLAN"}})});
}

Expected<void> list_nodes(ApiCall& call) {
  return call.send_json(call.backend.cluster_reporter.list_nodes());
}

Expected<void> get_node(ApiCall& call) {
  ASSIGN_OR_RETURN(const auto node, call.backend.cluster_reporter.get_node(call.resource.name));
  return call.send_json(node);
}

Expected<void> get_cluster(ApiCall& call) {
  return call.send_json(call.backend.cluster_reporter.describe_cluster(
      call.is_store_available, call.backend.context.store.get_diagnosis()));
}

Expected<void> set_draining(bool is_draining, ApiCall& call) {
  const auto nodes = read_bounded_list(call.body, "nodes", {1, DrainManager::max_node_count},
                                       call.backend.cluster_reporter.make_node_name_parser());
  const std::set<std::string> names(nodes.begin(), nodes.end());
  proto::AdminRequest request;
  request.mutable_set_draining()->mutable_nodes()->Add(nodes.begin(), nodes.end());
  request.mutable_set_draining()->set_is_draining(is_draining);
  *request.mutable_audit_entry() = call.make_audit_entry(fmt::to_string(fmt::join(names, ", ")));
  return call.submit_change(std::move(request), [names](ApiCall& change) {
    return change.send_json(change.backend.cluster_reporter.list_nodes(names));
  });
}

// result_name is the field of the response that says that the call has changed something.
Expected<void> commit_roster_change(const Transaction& transaction, const char* result_name,
                                    ApiCall& call) {
  const auto send_result = call.bind_continuation([result_name](ApiCall& change) {
    return change.send_json({{result_name, true}});
  });
  call.backend.context.store.commit_transaction(
      transaction, call.backend.scope.bind_callback([send_result](CommitOutcome outcome) {
        if (outcome == CommitOutcome::committed) return send_result({});
        send_result(make_error(ErrorCode::unavailable,
                               "the store did not confirm the change, which may still be applied"));
      }));
  return {};
}

Expected<void> forget_member(ApiCall& call) {
  const std::string name = call.body.read_required("name", parse_string);
  RETURN_IF_ERROR(call.finish_reading());
  RETURN_IF_ERROR(call.check_store_available());
  const ClusterState& state = call.backend.context.state;
  Transaction transaction;
  if (list_lost_nodes(state).contains(name)) state.expected_nodes.add_delete(transaction, name);
  if (list_lost_frontends(state).contains(name)) {
    state.expected_frontends.add_delete(transaction, name);
  }
  if (transaction.writes.empty()) return call.send_json({{"was_lost", false}});
  // The audit entry is stored first, so that no fault leaves the change without it.
  call.store_audit_entry(
      call.make_audit_entry(name),
      call.bind_continuation(std::bind_front(commit_roster_change, transaction, "was_lost")));
  return {};
}

Expected<void> confirm_frontends(ApiCall& call) {
  RETURN_IF_ERROR(call.finish_reading());
  RETURN_IF_ERROR(call.check_store_available());
  const ClusterState& state = call.backend.context.state;
  if (!needs_frontend_confirmation(state)) return call.send_json({{"was_needed", false}});
  Transaction transaction;
  add_frontend_confirmation(state, transaction);
  call.store_audit_entry(
      call.make_audit_entry(""),
      call.bind_continuation(std::bind_front(commit_roster_change, transaction, "was_needed")));
  return {};
}

}  // namespace

std::vector<ApiOperation> make_cluster_operations() {
  constexpr OperationAccess access = OperationAccess::operator_only;
  const FieldSpec node = make_node_spec();
  const FieldSpec page = make_page_spec(node);
  const FieldSpecs names{{"nodes", text, "1 to 60 names", required | list}};
  return {
      {"list_nodes", "GET", "/v1/nodes", "List data nodes", access, list_nodes, {}, {}, page},
      {"get_node", "GET", "/v1/nodes/{name}", "Show a data node", access, get_node, {}, {}, node},
      {.id = "drain_nodes",
       .method = "POST",
       .path = "/v1/nodes/drain",
       .summary = "Start to move all work off nodes",
       .handler = std::bind_front(set_draining, true),
       .body = names,
       .result = page},
      {.id = "undrain_nodes",
       .method = "POST",
       .path = "/v1/nodes/undrain",
       .summary = "Let nodes accept work again",
       .handler = std::bind_front(set_draining, false),
       .body = names,
       .result = page},
      {.id = "forget_member",
       .method = "POST",
       .path = "/v1/cluster/forget",
       .summary = "Stop expecting a lost node or front end to return",
       .handler = forget_member,
       .body = {{"name", text, "The name of the process", required}},
       .result = make_schema_spec(
           "ForgottenMember", {{"was_lost", boolean, "False if the call has changed nothing"}})},
      {.id = "confirm_frontends",
       .method = "POST",
       .path = "/v1/cluster/confirm-frontends",
       .summary = "State that no front end runs but the live and the lost ones",
       .handler = confirm_frontends,
       .result =
           make_schema_spec("FrontendConfirmation",
                            {{"was_needed", boolean, "False if the call has changed nothing"}})},
      {.id = "get_cluster",
       .method = "GET",
       .path = "/v1/cluster",
       .summary = "Show readiness and members",
       .handler = get_cluster,
       .result = make_cluster_spec()}};
}

}  // namespace ipsecgw
