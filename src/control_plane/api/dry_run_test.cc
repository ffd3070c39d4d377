#include "control_plane/scheduler/dry_run.h"

#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"
#include "control_plane/scheduler/free_capacity.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

const std::string dry_run_path = "/v1/apply?dry_run=true";

Json declare_tunnel(int number, int subnet, const char* rate = "1mbit") {
  Json tunnel = make_tunnel();
  tunnel.update(
      {{"tenant", "acme"}, {"name", fmt::format("t{}", number)}, {"committed_rate", rate}});
  tunnel["remote_prefixes"] = Json::array({fmt::format("10.1.{}.0/24", subnet)});
  return tunnel;
}

using DryRunTest = ApiServiceTest;

TEST_F(DryRunTest, GivesTheResultsOfTheRealRequestAndStoresNothing) {
  Json file{{"networks", Json::array({make_network(R"({"tenant": "acme", "name": "same-vni"})")})},
            {"tunnels", Json::array({declare_tunnel(0, 0), declare_tunnel(1, 0)})}};
  for (int number = 2; number < 6; ++number) {
    file["tunnels"].push_back(declare_tunnel(number, number, "900mbit"));
  }
  const Revision start_revision = state.get_revision();

  const Json predictions = post_json(dry_run_path, file)["results"];

  EXPECT_EQ(state.get_revision(), start_revision);
  EXPECT_EQ(predictions.at(0).at("error").at("field"), "vni");
  EXPECT_EQ(predictions.at(1).at("action"), "create");
  EXPECT_EQ(predictions.at(2).at("error").at("field"), "remote_prefixes");
  EXPECT_EQ(predictions.back().at("error").at("code"), "resource_exhausted");
  const Json results = post_json("/v1/apply", file)["results"];
  for (std::size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(predictions.at(index).at("action"), results[index].at("action")) << index;
  }
}

TEST_F(DryRunTest, TenantsDryRunAndQuotaMatchTheSchedulerWhereCapacityIsScarce) {
  TestControlPlane::Controller& scheduler = control_plane.get_controller(0);
  const FreeCapacityPublisher publisher(scheduler.context,
                                        {1, state.leases.get_condition(scheduler_lease_index)},
                                        scheduler.service->get_reservations(), [] { return true; });
  post_json("/v1/tenants", {{"name", "other"}});
  post_json("/v1/tenants/other/networks", make_network(R"({"vni": 200})"));
  post_json("/v1/tenants/other/tunnels", make_tunnel(R"({"committed_rate": "900mbit"})"));
  ASSERT_EQ(create_tunnels(1, {.rate = {20'000'000, 100}}), 1);
  EXPECT_EQ(get_json("/v1/tenants/acme")["enforced_max_committed_rate"], nullptr);
  post_json("/v1/tenants/acme/tokens", {{"name", "admin"}});
  loop.run_for(2 * FreeCapacityPublisher::interval);
  const Json tenant = get_json("/v1/tenants/acme");

  DryRun dry_run(controller_.context, {}, "acme");
  while (dry_run.load_next_record()) {
  }
  std::vector<proto::AdminRequest> requests;
  std::vector<std::string> predictions;
  for (std::uint32_t number = 1; number < 50; ++number) {
    requests.push_back(make_create_tunnel({.number = number, .rate = {20'000'000, 100}}));
    predictions.push_back(format_outcome(dry_run.check_request(requests.back())));
  }

  std::vector<std::string> outcomes;
  outcomes.reserve(requests.size());
  for (const auto& request : requests) outcomes.push_back(format_outcome(run_request(request)));
  EXPECT_EQ(predictions, outcomes);
  EXPECT_THAT(outcomes.back(), testing::HasSubstr("at most the capacity that stays free"));
  EXPECT_EQ(tenant["enforced_max_committed_rate"].get<std::int64_t>() / 20'000'000,
            1 + std::ranges::count(outcomes, "ok"));
  EXPECT_EQ(tenant["enforced_max_tunnels"], 1000);
}

TEST_F(DryRunTest, TokenContinuesOneDryRunOnce) {
  const Json first{{"tunnels", Json::array({declare_tunnel(0, 0)})}};
  const Json overlapping{{"tunnels", Json::array({declare_tunnel(1, 0)})}};
  const auto start_dry_run = [&] {
    return dry_run_path +
           "&dry_run_token=" + post_json(dry_run_path, first).value("dry_run_token", "");
  };
  const std::string path = start_dry_run();
  const std::string expiring_path = start_dry_run();

  EXPECT_EQ(post_json(dry_run_path, overlapping)["results"][0]["action"], "create");
  EXPECT_EQ(post_json(path, overlapping)["results"][0]["action"], "fail");
  EXPECT_EQ(post_json(path, overlapping)["field"], "dry_run_token");
  loop.run_for(DryRunCache::retention);
  EXPECT_EQ(post_json(expiring_path, overlapping)["field"], "dry_run_token");
}

TEST_F(DryRunTest, TunnelThatIsCreatedAgainDuringTheLoadCountsOnce) {
  int duplicate_count = 0;
  for (int step_count = 0; step_count < 40; ++step_count) {
    post_json(tunnels_path, make_tunnel());
    const TunnelIndex first_index = state.get_tunnels_by_name().at({"acme", "office"});
    DryRun dry_run(controller_.context, {}, "");
    for (int step = 0; step < step_count % 20; ++step) std::ignore = dry_run.load_next_record();
    send_request("DELETE", office_path);
    post_json(tunnels_path, make_tunnel(R"({"remote_prefixes": ["10.7.0.0/24"]})"));
    duplicate_count += state.get_tunnels_by_name().at({"acme", "office"}) > first_index ? 1 : 0;
    while (dry_run.load_next_record()) {
    }

    proto::AdminRequest request;
    set_resource_name(request.mutable_delete_tunnel(), {"acme", "office"});
    std::ignore = dry_run.check_request(request);
    set_resource_name(request.mutable_delete_network(), {"acme", "lan"});
    ASSERT_EQ(format_outcome(dry_run.check_request(request)), "ok") << step_count;
    send_request("DELETE", office_path);
  }
  EXPECT_GT(duplicate_count, 0);
}

TEST_F(DryRunTest, FieldCheckRefusesWhatTheSchedulerFindsInvalid) {
  post_json(tunnels_path, make_tunnel());
  const auto make_new_tunnel = [](const char* field, const char* value) {
    Json tunnel = declare_tunnel(0, 9, "20mbit");
    tunnel[field] = value;
    return tunnel;
  };
  const std::vector<std::tuple<std::string, Json, std::string>> cases{
      {"tunnels", make_new_tunnel("peak_rate", "10mbit"), "peak_rate"},
      {"tunnels", make_new_tunnel("peer_address", "127.0.0.2"), "peer_address"},
      {"tunnels", {{"tenant", "acme"}, {"name", "office"}, {"peak_rate", "1mbit"}}, "peak_rate"},
      {"endpoints", make_endpoint(R"({"tenant": "acme", "peak_rate": "1kbit"})"), "peak_rate"},
      {"tenants", {{"name", "sale"}, {"extra_rate", "10mbit"}}, "extra_rate_until"},
      {"tenants", {{"name", "acme"}, {"committed_packet_rate", 5000}}, "committed_rate"}};

  for (const auto& [kind, declaration, expected_field] : cases) {
    Json response =
        post_json(dry_run_path + "&fields_only=true", {{kind, Json::array({declaration})}});
    EXPECT_EQ(response["results"][0]["error"]["field"], expected_field) << declaration;
  }
}

TEST_F(DryRunTest, OnlyARealUpdateIsChargedForItsWholeRecord) {
  post_json(tunnels_path, make_tunnel());
  const Json file =
      Json::parse(R"({"tunnels": [{"tenant": "acme", "name": "office", "mtu": 1300}]})");
  const std::size_t record_size = state.tunnels.get_entries().begin()->second.record.ByteSizeLong();

  EXPECT_EQ(send_request("POST", dry_run_path, file).rewritten_byte_count, 0);
  EXPECT_GE(send_request("POST", "/v1/apply", file).rewritten_byte_count, record_size);
  EXPECT_GE(send_request("PATCH", office_path, {{"mtu", 1400}}).rewritten_byte_count, record_size);
}

}  // namespace
}  // namespace ipsecgw
