// The API and the scheduler with records that do not parse.
#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

class DamagedConfigurationTest : public ApiServiceTest {
 protected:
  DamagedConfigurationTest() {
    add_frontend_group(500, 4500);
    post_json(tunnels_path, make_tunnel());
    post_json("/v1/tenants/acme/tokens", {{"name", "admin"}});
    loop.run_for(1s);
    office_index_ = state.get_tunnels_by_name().at({"acme", "office"});
  }

  // No scheduler sees the write, so none restores the previous value.
  void damage_record(const std::string& key) {
    control_plane.get_controller(0).service.reset();
    control_plane.put_raw_value(key, "damaged");
    control_plane.elect_scheduler(0);
    loop.run_for(1s);
  }

  TunnelIndex office_index_ = 0;
};

TEST_F(DamagedConfigurationTest, RunningSchedulerRestoresThePreviousValue) {
  const nlohmann::json expected_tunnel = get_json(office_path);
  for (const StoreCondition& record :
       {state.tenants.get_condition("acme"), state.networks.get_condition(100),
        state.tunnels.get_condition(office_index_), state.assignments.get_condition(office_index_),
        state.tokens.get_condition({"acme", "admin"})}) {
    control_plane.put_raw_value(record.key, "\1\xff");
    loop.run_for(1s);
    EXPECT_TRUE(state.plan_damage_removal().empty()) << record.key;
    EXPECT_EQ(get_json(office_path), expected_tunnel) << record.key;
  }
}

TEST_F(DamagedConfigurationTest, RecordThatTheSchedulerCannotRestoreIsCreatedAgain) {
  MemoryStoreClient& store = control_plane.get_controller(0).store;
  store.set_watch_coalescing(true);
  store.set_watch_stalled(true);
  control_plane.put_raw_value(state.tunnels.get_condition(office_index_).key, "damaged");
  control_plane.put_raw_value(state.tokens.get_condition({"acme", "admin"}).key, "damaged");
  loop.run_for(10ms);
  store.set_watch_stalled(false);
  loop.run_for(1s);
  ASSERT_EQ(send_request("GET", office_path).status, HttpStatus::not_found);

  EXPECT_EQ(send_request("POST", tunnels_path, make_tunnel()).status, HttpStatus::created);
  EXPECT_EQ(send_request("POST", "/v1/tenants/acme/tokens", {{"name", "admin"}}).status,
            HttpStatus::created);
}

TEST_F(DamagedConfigurationTest, EveryRecordInTurnLeavesTheApiWorking) {
  int tenant_count = 0;
  for (const StoreEvent& event : control_plane.get_snapshot().events) {
    if (event.key.starts_with(state.leases.get_prefix())) continue;
    damage_record(event.key);
    for (const char* path : {"/v1/tenants", "/v1/networks", "/v1/tunnels", "/v1/tokens",
                             "/v1/nodes", "/v1/cluster", "/v1/audit", "/v1/export/tunnels"}) {
      EXPECT_EQ(send_request("GET", path).status, HttpStatus::ok) << event.key << " " << path;
    }
    EXPECT_TRUE(run_request(make_create_tenant(fmt::format("tenant-{}", ++tenant_count))));
  }
  EXPECT_GT(state.plan_damage_removal().size(), 10);
}

TEST_F(DamagedConfigurationTest, TunnelIsCreatedAgainUnderAnotherIndex) {
  damage_record(state.tunnels.get_condition(office_index_).key);
  EXPECT_EQ(send_request("GET", office_path).status, HttpStatus::not_found);

  EXPECT_EQ(send_request("POST", tunnels_path, make_tunnel()).status, HttpStatus::created);
  EXPECT_NE(state.get_tunnels_by_name().at({"acme", "office"}), office_index_);
}

TEST_F(DamagedConfigurationTest, OnlyTheTenantOfItsTunnelsCreatesANetworkAgain) {
  damage_record(state.networks.get_condition(100).key);
  ASSERT_TRUE(run_request(make_create_tenant("globex")));

  EXPECT_FALSE(run_request(make_create_network({"globex", "lan"}, 100)));
  EXPECT_EQ(send_request("POST", networks_path, make_network()).status, HttpStatus::created);
  EXPECT_EQ(get_json(office_path)["network"], "lan");
  EXPECT_TRUE(state.plan_damage_removal().empty());
}

TEST_F(DamagedConfigurationTest, TenantOfADamagedNetworkIsDeletedOnlyAfterItsResources) {
  const std::string tenant_path = "/v1/tenants/acme";
  const auto delete_path = [&](const std::string& path) {
    return send_request("DELETE", path).status;
  };
  post_json(tenant_path + "/users",
            {{"name", "alice"}, {"password", "long password"}, {"networks", {"lan"}}});
  ASSERT_EQ(delete_path(tenant_path + "/tokens/admin"), HttpStatus::no_content);
  ASSERT_TRUE(run_request(make_delete_network({"acme", "prod"})));
  damage_record(state.networks.get_condition(100).key);

  for (const std::string& path : {tenant_path + "/users/alice", office_path}) {
    EXPECT_EQ(delete_path(tenant_path), HttpStatus::conflict) << path;
    EXPECT_EQ(delete_path(path), HttpStatus::no_content);
  }
  EXPECT_EQ(delete_path(tenant_path), HttpStatus::no_content);
}

TEST_F(DamagedConfigurationTest, DeletesTheEndpointOfADamagedNetwork) {
  ASSERT_EQ(send_request("POST", endpoints_path, make_endpoint()).status, HttpStatus::created);
  damage_record(state.networks.get_condition(100).key);
  ASSERT_EQ(send_request("GET", endpoints_path + "/lan").status, HttpStatus::ok);

  EXPECT_EQ(send_request("DELETE", endpoints_path + "/lan").status, HttpStatus::no_content);

  EXPECT_TRUE(state.endpoints.get_entries().empty());
  EXPECT_EQ(send_request("DELETE", endpoints_path + "/lan").status, HttpStatus::not_found);
}

TEST_F(DamagedConfigurationTest, NewSchedulerAssignsATunnelWhereItIsPlaced) {
  const std::string expected_node = get_json(office_path)["node"];
  control_plane.set_shards_paused(true);
  damage_record(state.assignments.get_condition(office_index_).key);

  EXPECT_EQ(get_node_name(get_assignment({"acme", "office"}).worker()), expected_node);
  EXPECT_THAT(list_violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace ipsecgw
