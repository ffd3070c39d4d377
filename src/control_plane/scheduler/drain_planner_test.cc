// Drains beside other changes.
#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/admin_harness.h"

namespace ipsecgw {
namespace {

using testing::IsEmpty;

class ConcurrentDrainTest : public testing::Test, public AdminHarness {
 protected:
  // The drain has started, and has planned nothing yet.
  void start_drain(const std::vector<std::string>& names) {
    const proto::AdminRequest request = assign_request_id(make_set_draining(names, true));
    get_service().handle_request(request);
    control_plane.get_controller(1).client.submit_request(
        request, [this](const Expected<void>& outcome) { drain_outcome_ = outcome; });
  }

  // Bypasses the network, so that each is decided before the drain's next task.
  void decide_creations(int count) {
    for (; count > 0; --count) {
      get_service().handle_request(
          assign_request_id(make_create_tunnel({.number = next_tunnel_number++})));
    }
  }

  void wait_for_drain() {
    ASSERT_TRUE(loop.run_until([this] { return drain_outcome_.has_value(); }, 1min));
    loop.run_for(3s);
  }

  AdminService& get_service() { return *control_plane.get_controller(0).service; }

  std::optional<Expected<void>> drain_outcome_;
};

TEST_F(ConcurrentDrainTest, OtherChangesDoNotWaitForALargeDrain) {
  add_nodes(8, {.capacity = {10'000'000'000, 10'000'000}});
  ASSERT_EQ(create_tunnels(4000), 4000);
  control_plane.get_controller(0).store.set_call_policy(
      [] { return MemoryStoreClient::CallBehavior{.request_delay = 100ms}; });

  start_drain({"n0", "n1", "n2", "n3"});
  const auto outcomes =
      run_requests({make_create_tunnel({.number = 4000}), make_delete_tunnel({"acme", "t7"}),
                    make_update_commitment({"acme", "t8"}, {1'000'000, 100})});

  EXPECT_EQ(count_successes(outcomes), 3);
  EXPECT_FALSE(drain_outcome_.has_value());
  wait_for_drain();
  EXPECT_EQ(format_outcome(*drain_outcome_), "ok");
  EXPECT_THAT(list_violations(), IsEmpty());
}

// Five nodes hold 4,000 of these tunnels beside their reserve, and four hold 3,000.
TEST_F(ConcurrentDrainTest, AdmissionLeavesRoomForThePlan) {
  add_nodes(5);
  ASSERT_EQ(create_tunnels(2900), 2900);

  start_drain({"n0"});
  ASSERT_TRUE(loop.run_until(
      [this] { return !get_service().get_pool_manager().get_drains().is_planning(); }, 1s));
  ASSERT_TRUE(get_service().get_pool_manager().get_drains().is_running());
  const int admitted_count = create_tunnels(300);

  wait_for_drain();
  EXPECT_EQ(format_outcome(*drain_outcome_), "ok");
  EXPECT_LE(admitted_count, 100);
  EXPECT_GT(admitted_count, 50);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ConcurrentDrainTest, RefusedDrainMovesNothingAndRefusesNoOtherChange) {
  add_nodes(5);
  ASSERT_EQ(create_tunnels(3500), 3500);
  const CountsByNode previous_counts = count_tunnels_by_node();

  start_drain({"n0"});
  decide_creations(10);
  EXPECT_EQ(create_tunnels(400), 400);

  wait_for_drain();
  EXPECT_THAT(format_outcome(*drain_outcome_), testing::HasSubstr("run out of capacity"));
  EXPECT_GE(count_tunnels_by_node()["n0"], previous_counts.at("n0"));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(ConcurrentDrainTest, CompletesIfATargetFailsMeanwhile) {
  add_nodes(8);
  ASSERT_EQ(create_tunnels(2000), 2000);
  control_plane.get_controller(0).store.set_call_policy(
      [] { return MemoryStoreClient::CallBehavior{.request_delay = 20ms}; });

  start_drain({"n0", "n1"});
  control_plane.fail_node(owners[2]);

  wait_for_drain();
  EXPECT_EQ(format_outcome(*drain_outcome_), "ok");
  EXPECT_THAT(list_violations(), IsEmpty());
}

}  // namespace
}  // namespace ipsecgw
