// The autoscaler in a whole scheduler, verified from what the provisioner and the store see.
#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/load_harness.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using StartBehavior = SimulatedFleet::StartBehavior;

constexpr PoolOptions default_options{
    .max_node_count = 40, .scale_in_delay = 30s, .start_timeout = 20s};

// Nodes have 1 Gbit/s and start in 1 s. The pool begins with 4 of them and 200 small tunnels.
class AutoscalerTest : public testing::Test, public LoadHarness {
 protected:
  explicit AutoscalerTest(const PoolOptions& options = default_options) : LoadHarness(options) {
    set_log_level(LogLevel::error);
    run_traffic(3s);
    EXPECT_EQ(create_tunnels(200), 200);
    run_traffic(1s);
  }

  void set_load(double node_count) { set_utilizations(node_count / 200); }

  void expect_stable_pool(std::size_t node_count) {
    EXPECT_EQ(fleet.get_machine_count(), node_count);
    EXPECT_EQ(state.nodes.get_entries().size(), node_count);
    EXPECT_THAT(state.node_settings.get_entries(), IsEmpty());
    EXPECT_THAT(list_violations(), IsEmpty());
    EXPECT_EQ(orphaned_tunnel_count, 0);
    EXPECT_LE(max_utilization, default_options.get_hot_utilization());
  }

  void replace_scheduler(std::size_t controller_index) {
    control_plane.get_controller(controller_index - 1).service.reset();
    control_plane.elect_scheduler(controller_index);
  }
};

TEST_F(AutoscalerTest, GrowsAtOnceAndShrinksInOneStepAfterTheDelay) {
  set_load(16);
  run_traffic(20s);
  expect_stable_pool(20);  // 16 / 0.85, rounded up, and one in reserve.

  set_load(3);
  run_traffic(29s);
  expect_stable_pool(20);
  run_traffic(6s);
  expect_stable_pool(5);
  EXPECT_EQ(fleet.get_start_count(), 20);
}

TEST_F(AutoscalerTest, FluctuatingLoadStartsEachNodeOnce) {
  for (int cycle = 0; cycle < 10; ++cycle) {
    set_load(8);
    run_traffic(10s);
    set_load(2);
    run_traffic(20s);
  }

  EXPECT_EQ(fleet.get_start_count(), 11);
  EXPECT_LT(move_count, 200);
}

TEST_F(AutoscalerTest, KeepsTheNodesThatIndivisibleLoadsNeed) {
  for (std::uint32_t number = 0; number < 12; ++number) utilizations[get_index(number)] = 0.5;
  run_traffic(1min);
  expect_stable_pool(12);
  const std::size_t initial_move_count = move_count;

  run_traffic(5min);

  EXPECT_EQ(fleet.get_start_count(), 12);
  EXPECT_EQ(move_count, initial_move_count);
}

TEST_F(AutoscalerTest, AdmissionWaitsForGrowthAndIdleCommitmentsKeepTheNodes) {
  for (int count = 0; count < 6; ++count)
    ASSERT_EQ(create_tunnels(1, {.rate = {600'000'000, 1}}), 1);

  run_traffic(5min);

  EXPECT_GE(fleet.get_machine_count(), 7);
  expect_stable_pool(fleet.get_machine_count());
}

TEST_F(AutoscalerTest, RefusalSaysWhetherThePoolIsGrowing) {
  fleet.set_start_policy([](const auto& /*name*/) { return StartBehavior{.delay = 8s}; });
  const auto create_tunnel = [&](std::uint64_t bit_rate) {
    return format_outcome(run_request(make_create_tunnel({.number = 999, .rate = {bit_rate, 1}})));
  };

  EXPECT_THAT(create_tunnel(1'001'000'000),
              testing::AllOf(HasSubstr("exceeds"), Not(HasSubstr("growing"))));
  for (int count = 0; count < 2; ++count) {  // One node for the worker, and one for the fallback.
    EXPECT_THAT(create_tunnel(990'000'000), HasSubstr("the pool is growing"));
    run_traffic(8s);
  }
  EXPECT_EQ(create_tunnel(990'000'000), "ok");
}

TEST_F(AutoscalerTest, ReplacesStartsThatFailOrHang) {
  fleet.set_start_policy([](const std::string& name) {
    return StartBehavior{.delay = name == "node-5" ? 1h : 1s, .is_failure = name == "node-6"};
  });
  set_load(5);

  run_traffic(16s);
  EXPECT_EQ(state.nodes.get_entries().size(), 7);
  EXPECT_EQ(fleet.get_machine_count(), 8);
  run_traffic(10s);
  expect_stable_pool(7);
}

TEST_F(AutoscalerTest, BacksOffWhileEveryStartFails) {
  fleet.set_start_policy([](const auto& /*name*/) { return StartBehavior{.is_failure = true}; });
  set_load(3);
  run_traffic(5min);
  EXPECT_LE(fleet.get_start_count(), 4 + 11);

  fleet.set_start_policy([](const auto& /*name*/) { return StartBehavior{}; });
  run_traffic(65s);
  expect_stable_pool(5);
}

TEST_F(AutoscalerTest, SuccessorFinishesStartsAndDrains) {
  fleet.set_start_policy([](const auto& /*name*/) { return StartBehavior{.delay = 8s}; });
  set_load(8);
  run_traffic(5s);
  replace_scheduler(1);
  run_traffic(20s);
  expect_stable_pool(11);
  EXPECT_EQ(fleet.get_start_count(), 11);

  control_plane.set_shards_paused(true);
  set_load(1);
  run_traffic(1min);
  const std::size_t draining_count = state.node_settings.get_entries().size();
  EXPECT_GE(draining_count, 5);  // The load needed 9 nodes. Any empty ones stop at once.
  EXPECT_EQ(fleet.get_machine_count(), 4 + draining_count);
  replace_scheduler(2);
  control_plane.set_shards_paused(false);
  run_traffic(3s);
  expect_stable_pool(4);
}

TEST_F(AutoscalerTest, SuccessorWithoutSummariesKeepsThePool) {
  set_load(8);
  run_traffic(20s);

  control_plane.elect_scheduler(1);
  loop.run_for(5min);

  expect_stable_pool(11);
}

TEST_F(AutoscalerTest, SuccessorContinuesTheTrendThatItsPredecessorMeasured) {
  for (int step = 1; step <= 40; ++step) {
    set_load(0.2 * step);
    run_traffic(6s);
    if (step == 36) replace_scheduler(1);
  }
  // The load of 8 needs 11 nodes. It rises by 10 within the horizon.
  EXPECT_EQ(fleet.get_machine_count(), 21);

  run_traffic(3min);
  expect_stable_pool(11);
}

TEST_F(AutoscalerTest, SuccessorExpectsTheRiseOfTheWeekBefore) {
  const WallTime rise_time = loop.get_wall_time() - std::chrono::weeks(1) + 10min;
  const std::int64_t minute = rise_time.time_since_epoch() / 1min;
  for (const std::int64_t hour : {minute / 60 - 1, minute / 60, minute / 60 + 1}) {
    proto::LoadHistoryRecord record;
    record.set_unix_hour(hour);
    while (record.node_loads_size() < 60) {
      record.add_node_loads(60 * hour + record.node_loads_size() < minute ? 0 : 9);
    }
    control_plane.put_record(&ClusterState::load_history, LoadHistory::get_key(hour), record);
  }
  replace_scheduler(1);

  run_traffic(10s);

  EXPECT_EQ(fleet.get_machine_count(), 11);  // 9 / 0.925, rounded up, and one in reserve.
}

TEST_F(AutoscalerTest, DeposedSchedulerStartsNothing) {
  control_plane.elect_scheduler(1);
  loop.run_for(1s);
  control_plane.get_controller(1).service.reset();

  set_load(8);
  run_traffic(1min);

  EXPECT_EQ(fleet.get_start_count(), 4);
}

TEST_F(AutoscalerTest, ProvisionerMayActOnlyWhileTheSchedulerHasOperations) {
  fleet.set_start_policy([](const auto& /*name*/) { return StartBehavior{.delay = 8s}; });
  set_load(5);
  run_traffic(5s);
  EXPECT_TRUE(fleet.is_permitted());
  control_plane.get_controller(0).service.reset();
  EXPECT_FALSE(fleet.is_permitted());
}

TEST_F(AutoscalerTest, ReturnsDrainingNodesToServiceBeforeStartingOthers) {
  set_load(8);
  run_traffic(20s);
  control_plane.set_shards_paused(true);
  set_load(1);
  run_traffic(1min);

  ASSERT_EQ(create_tunnels(50, {.rate = {60'000'000, 1}}), 50);

  EXPECT_LT(state.node_settings.get_entries().size(), 7);
  EXPECT_EQ(fleet.get_start_count(), 11);
}

TEST_F(AutoscalerTest, StopsNoNodeWithUnstoredTraffic) {
  const auto send_statuses = [&](bool has_unstored_traffic) {
    for (const auto& [owner, entry] : state.nodes.get_entries()) {
      proto::NodeStatus status;
      *status.mutable_node() = entry.record.node();
      status.set_has_unstored_traffic(has_unstored_traffic);
      control_plane.get_controller(0).service->get_pool_manager().handle_node_status(status);
    }
  };
  set_load(8);
  run_traffic(20s);
  send_statuses(true);
  set_load(1);
  run_traffic(40s);
  EXPECT_EQ(fleet.get_machine_count(), 11);

  send_statuses(false);
  run_traffic(3s);
  expect_stable_pool(4);
}

TEST_F(AutoscalerTest, ReplacesButDoesNotStopANodeThatTheOperatorDrains) {
  ASSERT_EQ(format_outcome(run_request(make_set_draining({"node-1"}, true))), "ok");

  run_traffic(5min);

  EXPECT_EQ(fleet.get_machine_count(), 5);
  EXPECT_TRUE(state.is_node_draining("node-1"));
}

class SmallPoolTest : public AutoscalerTest {
 protected:
  SmallPoolTest()
      : AutoscalerTest({.max_node_count = 8, .scale_in_delay = 5s, .start_timeout = 5s}) {}

  std::string request_large_tunnel() {
    return format_outcome(
        run_request(make_create_tunnel({.number = 999, .rate = {999'000'000, 1}})));
  }
};

TEST_F(SmallPoolTest, ShrinksAfterARefusalWhileANodeIsDrained) {
  ASSERT_EQ(format_outcome(run_request(make_set_draining({"node-1"}, true))), "ok");
  set_load(6);
  run_traffic(10s);
  ASSERT_EQ(fleet.get_machine_count(), 8);
  EXPECT_THAT(request_large_tunnel(),
              testing::AllOf(HasSubstr("exceeds"), Not(HasSubstr("growing"))));
  set_load(0);
  run_traffic(8s);
  EXPECT_EQ(fleet.get_machine_count(), 5);
}

TEST_F(SmallPoolTest, ShrinksAfterARefusalAlthoughAMachineNeverStarts) {
  fleet.set_start_policy(
      [](const std::string& name) { return StartBehavior{.is_failure = name == "node-8"}; });
  set_load(5);
  run_traffic(10s);
  ASSERT_EQ(state.nodes.get_entries().size(), 7);
  EXPECT_THAT(request_large_tunnel(), HasSubstr("growing"));
  set_load(0);
  run_traffic(20s);
  EXPECT_EQ(fleet.get_machine_count(), 4);
}

TEST_F(AutoscalerTest, ReplacesAFailedNodeWithAnotherMachine) {
  fleet.stop_node("node-2", [](const auto& /*outcome*/) {});

  run_traffic(5s);

  EXPECT_EQ(format_outcome(run_request(make_move_tunnel({"acme", "t0"}, "node-5"))), "ok");
  EXPECT_EQ(fleet.get_machine_count(), 4);
}

class OvercommitTest : public AutoscalerTest {
 protected:
  OvercommitTest() : AutoscalerTest({.max_node_count = 11, .overcommit_ratio = 4}) {}
};

TEST_F(OvercommitTest, StoppedMachinesBackIdleCommitments) {
  EXPECT_EQ(create_tunnels(200, {.rate = {90'000'000, 1}}), 108);  // 9.8 Gbit/s are free.
  run_traffic(1min);
  EXPECT_EQ(fleet.get_machine_count(), 4);

  for (const auto& [index, entry] : state.tunnels.get_entries()) {
    if (entry.record.uid() >= 200) utilizations[index] = 0.09;
  }
  run_traffic(1min);
  EXPECT_EQ(fleet.get_machine_count(), 11);
  EXPECT_LE(max_utilization, 1);
}

// The network "lab" uses them.
void start_colocated_frontends(LoadHarness& harness) {
  harness.fleet.set_start_policy([](const std::string& /*name*/) {
    return StartBehavior{.node = {.frontend_capacity = Rate{100'000'000, 1'000'000}}};
  });
  harness.run_traffic(3s);
  proto::AdminRequest request = make_create_network({"acme", "lab"}, 2);
  request.mutable_create_network()->set_frontend_group("pool");
  ASSERT_TRUE(harness.run_request(request));
}

void withdraw_frontends(LoadHarness& harness, const std::set<std::string>& active_names) {
  std::set<IncarnationId> frontends;
  for (const auto& [incarnation, entry] : harness.state.frontends.get_entries()) {
    if (!active_names.contains(entry.record.name())) frontends.insert(incarnation);
  }
  harness.control_plane.set_withdrawn_frontends(std::move(frontends));
}

TEST(ColocatedFrontendTest, ScaleInKeepsTheLastTwoActiveFrontends) {
  LoadHarness harness(default_options);
  start_colocated_frontends(harness);
  withdraw_frontends(harness, {"frontend-1", "frontend-2"});
  const NodePool& pool =
      harness.control_plane.get_controller(0).service->get_reservations().get_pool();

  EXPECT_EQ(select_surplus_nodes(pool, 2, {"node-1", "node-2"}).size(), 0U);
  EXPECT_EQ(select_surplus_nodes(pool, 2, {"node-3", "node-4"}).size(), 2U);
}

TEST(ColocatedFrontendTest, ScaleInCountsNoWithdrawnFrontendThatItHasKept) {
  LoadHarness harness(default_options);
  start_colocated_frontends(harness);
  withdraw_frontends(harness, {"frontend-4"});
  const NodePool& pool =
      harness.control_plane.get_controller(0).service->get_reservations().get_pool();

  EXPECT_EQ(select_surplus_nodes(pool, 4, {"node-1", "node-2", "node-3", "node-4"}).size(), 0U);
}

TEST(ColocatedFrontendTest, PoolDoesNotGrowWhileItsFrontendsAreWithdrawn) {
  LoadHarness harness(default_options);
  start_colocated_frontends(harness);
  ASSERT_EQ(harness.create_tunnels(150, {.network = {"acme", "lab"}}), 150);

  for (int count = 0; count < 10; ++count) {
    withdraw_frontends(harness, /*active_names=*/{});
    EXPECT_EQ(harness.create_tunnels(1, {.network = {"acme", "lab"}}), 0);
    harness.run_traffic(1s);
  }

  EXPECT_EQ(harness.fleet.get_start_count(), 4);
}

TEST(ColocatedFrontendTest, NewSchedulerDoesNotGrowThePoolWhileItsFrontendsAreWithdrawn) {
  LoadHarness harness(default_options);
  start_colocated_frontends(harness);
  withdraw_frontends(harness, /*active_names=*/{});

  harness.control_plane.get_controller(0).service.reset();
  harness.control_plane.elect_scheduler(1);
  EXPECT_EQ(harness.create_tunnels(400, {.network = {"acme", "lab"}}), 100);
  harness.run_traffic(1s);

  EXPECT_EQ(harness.fleet.get_start_count(), 4);
}

TEST(ColocatedFrontendTest, NewSchedulerAdmitsWhatItsActiveFrontendsCarry) {
  LoadHarness harness(default_options);
  start_colocated_frontends(harness);

  harness.control_plane.get_controller(0).service.reset();
  harness.control_plane.elect_scheduler(1);
  EXPECT_EQ(harness.create_tunnels(150, {.network = {"acme", "lab"}}), 150);
  harness.run_traffic(1s);

  EXPECT_EQ(harness.fleet.get_start_count(), 4);
}

TEST(ColocatedFrontendTest, DeadMachineIsReplacedWhileAnotherFrontendIsWithdrawn) {
  LoadHarness harness(default_options);
  start_colocated_frontends(harness);
  for (int count = 0; count < 500; ++count)
    ASSERT_EQ(harness.create_tunnels(1, {.network = {"acme", "lab"}}), 1);
  harness.run_traffic(3 * default_options.scale_in_delay);
  ASSERT_EQ(harness.fleet.get_start_count(), 9);
  std::set<std::string> active_names;
  for (int number = 2; number <= 10; ++number)
    active_names.insert(fmt::format("frontend-{}", number));
  withdraw_frontends(harness, active_names);

  harness.fleet.stop_node("node-2", [](const auto& /*outcome*/) {});
  for (int count = 0; count < 10; ++count) {
    harness.run_traffic(1s);
    withdraw_frontends(harness, active_names);
  }

  EXPECT_EQ(harness.fleet.get_start_count(), 10);
}

TEST(ColocatedFrontendTest, PoolFollowsTheCommitmentsOnItsFrontends) {
  LoadHarness harness(default_options);
  start_colocated_frontends(harness);

  for (int count = 0; count < 500; ++count)
    ASSERT_EQ(harness.create_tunnels(1, {.network = {"acme", "lab"}}), 1);
  harness.run_traffic(3 * default_options.scale_in_delay);
  EXPECT_EQ(harness.fleet.get_machine_count(), 9);
  EXPECT_EQ(harness.fleet.get_start_count(), 9);

  for (int number = 0; number < 400; ++number)
    ASSERT_TRUE(harness.run_request(make_delete_tunnel({"acme", fmt::format("t{}", number)})));
  harness.run_traffic(3 * default_options.scale_in_delay);
  EXPECT_EQ(harness.fleet.get_machine_count(), 4);
}

}  // namespace
}  // namespace ipsecgw
