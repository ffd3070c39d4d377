// GET /v1/capacity: how much is left to sell.
#include "control_plane/api/api_call.h"

namespace ipsecgw {
namespace {

nlohmann::json describe_budget(const proto::CapacityBudget& budget) {
  return {{"committed_utilization", round_utilization(budget.utilization())},
          {"free_rate", budget.free_rate()},
          {"largest_tunnel_rate", budget.largest_tunnel_rate()}};
}

nlohmann::json describe_capacity_report(const proto::CapacityReport& report) {
  nlohmann::json groups = nlohmann::json::array();
  for (const proto::CapacityBudget& budget : report.frontend_groups()) {
    groups.emplace_back(describe_budget(budget))
        .update({{"name", budget.name()}, {"free_transit_rate", budget.free_transit_rate()}});
  }
  return {{"nodes", describe_budget(report.pool())}, {"frontend_groups", std::move(groups)}};
}

Expected<void> get_capacity(ApiCall& call) {
  proto::CapacityQuery query;
  query.set_packet_size(
      call.query.read_optional("packet_size", IntegerParser<std::uint32_t>{20, 9000}).value_or(0));
  const bool is_gcm_only = call.query.read_optional("gcm_only", parse_boolean).value_or(false);
  query.set_cipher_tier(is_gcm_only ? 0 : max_cipher_tier);
  RETURN_IF_ERROR(call.finish_reading());
  call.backend.admin_client.get_capacity_client().request_report(
      query, call.backend.scope.bind_callback([query_call = call.shared_from_this()](
                                                  const Expected<proto::CapacityReport>& report) {
        if (!report) return query_call->send_error(report.error());
        query_call->send_response(
            make_json_response(HttpStatus::ok, describe_capacity_report(*report)));
      }));
  return {};
}

}  // namespace

ApiOperation make_capacity_operation() {
  using enum FieldFlag;
  using enum FieldType;
  const FieldSpecs budget{
      {"committed_utilization", number, "Commitments as a fraction of what admission accepts"},
      {"free_rate", bit_rate, "The total committed_rate of further small tunnels"},
      {"largest_tunnel_rate", bit_rate, "The highest committed_rate of one further tunnel"}};
  FieldSpecs group = budget;
  group.push_back({"name", text, "Its name"});
  group.push_back({"free_transit_rate", bit_rate, "free_rate for networks with transit"});
  return {.id = "get_capacity",
          .method = "GET",
          .path = "/v1/capacity",
          .summary = "Show how much more admission accepts",
          .handler = get_capacity,
          .query = {{"packet_size", integer,
                     "Mean bytes per packet, in place of the default packet rate"},
                    {"gcm_only", boolean, "For tunnels that allow only AES-GCM", none, "", false}},
          .result = make_schema_spec(
              "Capacity",
              {make_object_spec("nodes", "The pool alone", none, budget),
               make_object_spec("frontend_groups",
                                "Each running group. Its rates also fit the pool", list, group)})};
}

}  // namespace ipsecgw
