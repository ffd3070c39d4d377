// The scaling of front ends in a whole scheduler.
#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/load_harness.h"
#include "control_plane/store/lost_members.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// Front ends have 100 Mbit/s in each direction, and start in 1 s.
class FrontendAutoscalerTest : public testing::Test, public LoadHarness {
 protected:
  FrontendAutoscalerTest()
      : LoadHarness({.max_node_count = 4,
                     .scale_in_delay = 30s,
                     .start_timeout = 20s,
                     .max_frontend_count = 8}) {
    set_log_level(LogLevel::error);
    fleet.set_start_policy([this](const std::string& name) {
      SimulatedFleet::StartBehavior behavior{.is_failure = name == failing_name_};
      if (name.starts_with("frontend-")) behavior.node.capacity = {100'000'000, 1'000'000};
      return behavior;
    });
    run_load(0, 3s);
    proto::AdminRequest request = make_create_network({"acme", "lab"}, 2);
    request.mutable_create_network()->set_frontend_group("edge");
    EXPECT_TRUE(run_request(request));
  }

  // frontend_count is the load in multiples of a front end's capacity.
  void run_load(double frontend_count, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      loop.run_for(50ms);
      control_plane.add_frontend_traffic("edge", std::llround(frontend_count * 200e6 / 8 / 20));
    }
  }

  [[nodiscard]] std::size_t count_frontends() const {
    return state.list_group_frontends("edge").size();
  }

  std::string failing_name_;
};

TEST_F(FrontendAutoscalerTest, FollowsTheLoadAndForgetsTheFrontendsThatItStops) {
  EXPECT_EQ(count_frontends(), 2);
  run_load(4, 10s);
  EXPECT_EQ(count_frontends(), 6);  // 4 / 0.85, rounded up, and one in reserve.
  control_plane.put_record(&ClusterState::expected_frontends, "frontend-1006", {});

  run_load(1, 28s);
  EXPECT_EQ(count_frontends(), 6);
  run_load(1, 8s);
  EXPECT_EQ(count_frontends(), 3);
  EXPECT_THAT(list_lost_frontends(state), testing::IsEmpty());
  EXPECT_THAT(state.frontend_settings.get_entries(), testing::IsEmpty());
  EXPECT_EQ(fleet.get_start_count(), 4 + 6);
}

TEST_F(FrontendAutoscalerTest, StopsAtTheMaximumAndReplacesAFailedStart) {
  failing_name_ = "frontend-1003";
  run_load(2, 10s);
  EXPECT_EQ(count_frontends(), 4);

  failing_name_.clear();
  run_load(20, 10s);
  EXPECT_EQ(count_frontends(), 8);
}

TEST_F(FrontendAutoscalerTest, AdmissionWaitsForAFrontendAndIdleCommitmentsKeepIt) {
  for (std::uint32_t number = 0; number < 100; ++number) {
    ASSERT_TRUE(run_request(make_create_tunnel(
        {.number = number, .rate = {2'000'000, 1}, .network = {"acme", "lab"}})));
  }
  run_load(0, 2min);
  EXPECT_EQ(count_frontends(), 4);
}

TEST_F(FrontendAutoscalerTest, SuccessorFinishesAStartAndKeepsTheGroupUntilItKnowsTheLoad) {
  for (int step = 0; state.frontend_settings.get_entries().size() < 4; ++step) {
    ASSERT_LT(step, 100);
    run_load(4, 50ms);
  }
  control_plane.get_controller(0).service.reset();
  control_plane.elect_scheduler(1);

  run_traffic(2min);
  EXPECT_EQ(count_frontends(), 6);
  EXPECT_THAT(state.frontend_settings.get_entries(), testing::IsEmpty());
  run_load(0, 40s);
  EXPECT_EQ(count_frontends(), 2);
}

TEST_F(FrontendAutoscalerTest, StopsWithdrawnFrontendsFirst) {
  run_load(4, 10s);
  std::set<IncarnationId> withdrawn;
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    if (entry.record.name() <= "frontend-1002" && entry.record.group().name() == "edge") {
      withdrawn.insert(incarnation);
    }
  }
  control_plane.set_withdrawn_frontends(withdrawn);

  run_load(0, 40s);

  EXPECT_EQ(count_frontends(), 2);
  for (const IncarnationId& incarnation : withdrawn) {
    EXPECT_EQ(state.frontends.find_entry(incarnation), nullptr);
  }
}

}  // namespace
}  // namespace ipsecgw
