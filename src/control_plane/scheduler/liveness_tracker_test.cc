#include "control_plane/scheduler/liveness_tracker.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

TEST(LivenessTrackerTest, ProcessIsLiveUntilItIsReplacedOrMissesThreeStatuses) {
  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController controller(loop, store, network, /*seed=*/1);
  LivenessTracker tracker(controller.context, /*failure_timeout=*/5s);
  const auto start_controller = [&](const std::string& name) {
    Member member{IncarnationId::generate(controller.random)};
    member.role = Role::controller;
    member.name = name;
    tracker.record_message(member);
    return member.incarnation;
  };
  const IncarnationId other = start_controller("other");
  const IncarnationId predecessor = start_controller("restarted");

  EXPECT_TRUE(tracker.is_live(start_controller("restarted")));
  EXPECT_FALSE(tracker.is_live(predecessor));
  loop.run_for(14s);
  EXPECT_TRUE(tracker.is_live(other));
  loop.run_for(1s);
  EXPECT_FALSE(tracker.is_live(other));
}

}  // namespace
}  // namespace ipsecgw
