// Placement under measured load and across front-end groups, verified from the stored records.
#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/load_harness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class RebalancerTest : public testing::Test, public LoadHarness {};

TEST_F(RebalancerTest, MovesTheSmallestTunnelThatSuffices) {
  add_nodes(1);
  ASSERT_EQ(create_tunnels(6), 6);
  add_nodes(2);
  utilizations = {{get_index(0), 0.5}, {get_index(1), 0.3},  {get_index(2), 0.1},
                  {get_index(3), 0.1}, {get_index(4), 0.05}, {get_index(5), 0.05}};

  run_traffic(1min);

  EXPECT_EQ(move_count, 1);
  EXPECT_NE(get_node_name(state.assignments.find_record(get_index(1))->worker()), "n0");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RebalancerTest, UsesAnotherWorkerOfTheSameNode) {
  add_nodes(1, {.worker_count = 2});
  ASSERT_EQ(create_tunnels(4), 4);
  for (const auto& [index, entry] : state.assignments.get_entries()) {
    if (entry.record.worker().index() == 0) utilizations[index] = 0.6;
  }

  run_traffic(1min);

  EXPECT_EQ(move_count, 1);
  EXPECT_DOUBLE_EQ(max_utilization, 0.6);
}

TEST_F(RebalancerTest, LeavesATunnelThatFillsAWorkerAndMovesItsBusyNeighbors) {
  add_nodes(1);
  ASSERT_EQ(create_tunnels(10), 10);
  add_nodes(2);
  utilizations = {{get_index(0), 3}, {get_index(1), 0.1}, {get_index(2), 0.1}};

  run_traffic(1min);

  EXPECT_EQ(move_count, 2);
  EXPECT_EQ(get_node_name(state.assignments.find_record(get_index(0))->worker()), "n0");
}

TEST_F(RebalancerTest, MovesNothingForABurstOrIfEveryWorkerIsHot) {
  add_nodes(1);
  ASSERT_EQ(create_tunnels(2), 2);
  add_nodes(1);
  ASSERT_EQ(create_tunnels(2), 2);
  run_traffic(5s);

  utilizations = {{get_index(0), 0.8}, {get_index(1), 0.8}};
  run_traffic(report_interval);
  utilizations.clear();
  run_traffic(5s);
  utilizations = {
      {get_index(0), 0.6}, {get_index(1), 0.6}, {get_index(2), 0.5}, {get_index(3), 0.5}};
  run_traffic(1min);

  EXPECT_EQ(move_count, 0);
}

TEST_F(RebalancerTest, DoesNotRepeatMovesThatAreUnfinished) {
  add_nodes(1);
  ASSERT_EQ(create_tunnels(200), 200);
  add_nodes(3);
  run_traffic(1s);
  set_utilizations(0.008);

  control_plane.set_shards_paused(true);
  run_traffic(20s);
  control_plane.set_shards_paused(false);
  run_traffic(1min);

  EXPECT_LE(move_count, 94);  // From 1.6 to the target of 0.85.
  EXPECT_LE(max_utilization, PoolOptions().get_hot_utilization());
}

TEST(PlacementBasisTest, CommitmentsDisablesRebalancing) {
  LoadHarness harness({.placement = PlacementBasis::commitments});
  harness.add_nodes(1);
  ASSERT_EQ(harness.create_tunnels(4), 4);
  harness.add_nodes(2);
  harness.set_utilizations(0.5);

  harness.run_traffic(1min);

  EXPECT_EQ(harness.move_count, 0);
}

class FrontendGroupTest : public testing::Test, public LoadHarness {
 protected:
  QualifiedName add_group(const std::string& name, int frontend_count, const Rate& capacity) {
    for (int count = 0; count < frontend_count; ++count) control_plane.add_frontend(name, capacity);
    proto::AdminRequest request = make_create_network({"acme", name}, ++last_vni_);
    request.mutable_create_network()->set_frontend_group(name);
    EXPECT_EQ(format_outcome(run_request(request)), "ok");
    return {"acme", name};
  }

  Vni last_vni_ = 1;
};

TEST_F(FrontendGroupTest, AdmitsWhatTheGroupCarriesAfterOneFailure) {
  add_nodes(4);
  const QualifiedName east = add_group("east", 2, {20'000'000, 100'000});
  const QualifiedName west = add_group("west", 3, {10'000'000, 100'000});

  ASSERT_EQ(create_tunnels(1, {.network = east}), 1);
  loop.post_delayed_task(2ms, [this] { control_plane.elect_scheduler(1); });
  EXPECT_EQ(create_tunnels(30, {.network = east}), 19);
  EXPECT_THAT(
      format_outcome(run_request(make_update_commitment({"acme", "t0"}, {1'000'001, 100}))),
      HasSubstr("group 'east' has free beside its failure reserve, which is at most 1 Mbit/s"));
  EXPECT_EQ(create_tunnels(1, {.rate = {11'000'000, 1}, .network = west}), 0);
  EXPECT_EQ(create_tunnels(1, {.rate = {10'000'000, 1}, .network = west}), 1);
}

TEST_F(FrontendGroupTest, AdmitsNothingBeforeTheFirstFrontendJoins) {
  add_nodes(4);
  const QualifiedName east = add_group("east", 0, {});
  EXPECT_THAT(format_outcome(run_request(make_create_tunnel({.network = east}))),
              HasSubstr("group 'east' has no capacity, because it has no running front end"));

  control_plane.add_frontend("east", {5'500'000, 100'000});
  loop.run_for(10ms);
  EXPECT_EQ(create_tunnels(10, {.network = east}), 5);
}

TEST_F(FrontendGroupTest, NewSchedulerAdmitsNoIncreaseWhileAllFrontendsAreDown) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(1), 1);
  Transaction eviction;
  state.frontends.add_delete(eviction, state.frontends.get_entries().begin()->first);
  control_plane.get_controller(0).context.store.commit_transaction(std::move(eviction),
                                                                   [](const auto& /*result*/) {});
  ASSERT_TRUE(loop.run_until([&] { return state.frontends.get_entries().empty(); }, 1s));
  control_plane.elect_scheduler(1);
  loop.run_for(10ms);

  EXPECT_EQ(create_tunnels(1), 0);
  EXPECT_THAT(format_outcome(run_request(make_update_commitment({"acme", "t0"}, {2'000'000, 100}))),
              HasSubstr("no running front end"));
  EXPECT_TRUE(run_request(make_update_commitment({"acme", "t0"}, {500'000, 100})));
  EXPECT_TRUE(run_request(make_delete_tunnel({"acme", "t0"})));
}

TEST_F(FrontendGroupTest, DefaultQuotaLeavesAsMuchFreeAsTheTenantHas) {
  add_nodes(2, {.capacity = {101'000'000, 1'000'000}});
  const QualifiedName east = add_group("east", 2, {21'000'000, 100'000});
  proto::AdminRequest token_creation;
  token_creation.mutable_create_token()->set_tenant("acme");
  token_creation.mutable_create_token()->set_name("admin");
  ASSERT_EQ(format_outcome(run_request(token_creation)), "ok");

  EXPECT_EQ(create_tunnels(1, {.rate = {1, 50'001}, .network = east}), 0);
  ASSERT_EQ(create_tunnels(1, {.network = east}), 1);
  EXPECT_EQ(create_tunnels(30, {.network = east}), 9);
  EXPECT_EQ(create_tunnels(100), 40);  // Only the nodes limit the network "prod".
  EXPECT_THAT(format_outcome(run_request(make_update_commitment({"acme", "t1"}, {2'000'000, 100}))),
              HasSubstr("tenant 'acme' would exceed its quota"));
  EXPECT_EQ(format_outcome(run_request(make_update_commitment({"acme", "t1"}, {500'000, 100}))),
            "ok");
}

TEST_F(FrontendGroupTest, GroupPrefersItsShareOfTheNodesButCanUseAll) {
  add_nodes(40);
  const Rate capacity{100'000'000'000, 100'000'000};
  const QualifiedName east = add_group("east", 2, capacity);
  add_group("west", 5, capacity);  // The group "default" has the eighth front end.

  ASSERT_EQ(create_tunnels(200, {.network = east}), 200);
  EXPECT_EQ(count_tunnels_by_node().size(), 10);

  EXPECT_EQ(create_tunnels(300, {.rate = {100'000'000, 1}, .network = east}), 300);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FrontendGroupTest, NetworkTakesItsCommitmentsToAnotherGroup) {
  add_nodes(4);
  const QualifiedName east = add_group("east", 2, {20'000'000, 100'000});
  const QualifiedName west = add_group("west", 2, {20'000'000, 100'000});
  ASSERT_EQ(create_tunnels(15, {.network = east}), 15);
  ASSERT_EQ(create_tunnels(6, {.network = west}), 6);
  proto::AdminRequest request;
  proto::NetworkRecord& network = *request.mutable_update_network()->mutable_network();
  network.set_tenant("acme");
  network.set_name("east");
  network.set_frontend_group("west");
  request.mutable_update_network()->add_paths("frontend_group");

  EXPECT_THAT(format_outcome(run_request(request)), HasSubstr("group 'west' lack the capacity"));
  ASSERT_TRUE(run_request(make_delete_tunnel({"acme", "t0"})));
  EXPECT_EQ(format_outcome(run_request(request)), "ok");
  EXPECT_EQ(create_tunnels(1, {.network = east}), 0);
  network.set_frontend_group("east");
  EXPECT_EQ(format_outcome(run_request(request)), "ok");
  EXPECT_EQ(create_tunnels(20, {.network = west}), 14);
}

}  // namespace
}  // namespace ipsecgw
