// The list of front ends, with their capacity and load.
#include "control_plane/api/api_call.h"
#include "control_plane/store/lost_members.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using enum FieldFlag;
using enum FieldType;

Json describe_frontend_rate(auto bits_per_second, auto packets_per_second) {
  return {{"rate", std::llround(bits_per_second)},
          {"packet_rate", std::llround(packets_per_second)}};
}

Json describe_frontend(const FrontendUsage& usage, const char* state) {
  const proto::FrontendRecord& record = *usage.record;
  return {{"name", record.name()},
          {"group", record.has_group() ? Json(record.group().name()) : Json()},
          {"state", state},
          {"failure_domain", record.failure_domain()},
          {"capacity", describe_frontend_rate(record.capacity().bits_per_second(),
                                              record.capacity().packets_per_second())},
          {"committed", describe_frontend_rate(usage.committed.bits_per_second,
                                               usage.committed.packets_per_second)},
          {"load", describe_frontend_rate(usage.load.bits_per_second / 2,
                                          usage.load.packets_per_second / 2)},
          {"committed_utilization", round_utilization(usage.committed_utilization)},
          {"utilization", round_utilization(usage.utilization)}};
}

Expected<void> list_frontends(ApiCall& call) {
  const AdminClient& client = call.backend.admin_client;
  Json items = Json::array();
  for (const auto& [name, usage] : client.get_frontend_usage().list_usages()) {
    const IncarnationId incarnation = to_incarnation_id(usage.record->incarnation());
    const char* state = client.get_frontend_usage().is_ready(incarnation) ? "active" : "withdrawn";
    items.push_back(describe_frontend(
        usage, client.get_liveness().is_live(incarnation) ? state : "unresponsive"));
  }
  for (const auto& [name, member] : list_lost_frontends(call.backend.context.state)) {
    proto::FrontendRecord record;
    record.set_name(std::string(name));
    record.set_failure_domain(member->failure_domain());
    items.push_back(describe_frontend({&record}, "failed"));
  }
  return call.send_json({{"items", std::move(items)}, {"next_page_token", nullptr}});
}

}  // namespace

ApiOperation make_frontend_operation() {
  const FieldSpecs rate{{"rate", bit_rate, "Bits per second, as the mean of both directions"},
                        {"packet_rate", packet_rate, "Packets per second"}};
  const FieldSpec frontend = make_schema_spec(
      "Frontend",
      {{"name", text, "The name of the process"},
       {"group", text, "Null if it has failed", nullable},
       {"state", text, "active, withdrawn, unresponsive or failed"},
       {"failure_domain", text, "Its zone, rack or machine"},
       make_object_spec("capacity", "What it can commit", none, rate),
       make_object_spec("committed",
                        "Its even part of the group's commitments after any one failure", none,
                        rate),
       make_object_spec("load", "What it received in the last second", none, rate),
       {"committed_utilization", number, "committed as a fraction of its capacity"},
       {"utilization", number, "load as a fraction of its capacity"}});
  return {.id = "list_frontends",
          .method = "GET",
          .path = "/v1/frontends",
          .summary = "List front ends",
          .handler = list_frontends,
          .result = make_page_spec(frontend)};
}

}  // namespace ipsecgw
