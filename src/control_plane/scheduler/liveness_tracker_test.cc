#include "control_plane/scheduler/liveness_tracker.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

// An EventLoop whose time can advance while it runs no task.
class StallingEventLoop final : public EventLoop {
 public:
  explicit StallingEventLoop(EventLoop& loop) : loop_(loop) {}

  void add_stall(Duration duration) { stall_duration_ += duration; }

  [[nodiscard]] TimePoint get_time() const override { return loop_.get_time() + stall_duration_; }
  [[nodiscard]] WallTime get_wall_time() const override { return loop_.get_wall_time(); }
  void post_task(Task task) override { loop_.post_task(std::move(task)); }
  void post_delayed_task(Duration delay, Task task) override {
    loop_.post_delayed_task(delay, std::move(task));
  }
  void post_background_task(Task work, Task completion) override {
    loop_.post_background_task(std::move(work), std::move(completion));
  }

 private:
  EventLoop& loop_;
  Duration stall_duration_{};
};

TEST(LivenessTrackerTest, LocalStallIsNotTheSilenceOfANode) {
  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController controller(loop, store, network, /*seed=*/1);
  StallingEventLoop stalling_loop(loop);
  const ControllerContext& base = controller.context;
  ControllerContext context{stalling_loop, base.random, base.transport,
                            base.store,    base.state,  base.master_key};
  LivenessTracker tracker(context, /*failure_timeout=*/5s);
  Member node{IncarnationId::generate(controller.random)};
  node.role = Role::node;
  proto::NodeStatus status;
  status.set_has_unstored_traffic(true);
  tracker.record_node_status(node, status);
  loop.run_for(5s);

  stalling_loop.add_stall(1min);

  EXPECT_TRUE(tracker.is_live(node.incarnation));
  EXPECT_TRUE(tracker.has_unstored_traffic(node.incarnation));
  loop.run_for(3s);
  EXPECT_TRUE(tracker.is_live(node.incarnation));
  loop.run_for(7s);
  EXPECT_FALSE(tracker.is_live(node.incarnation));
}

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
