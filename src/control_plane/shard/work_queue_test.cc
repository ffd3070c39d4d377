#include "control_plane/shard/work_queue.h"

#include <gmock/gmock.h>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

using ::testing::ElementsAre;

struct WorkQueueTest : ::testing::Test {
  VirtualEventLoop loop;
  std::vector<TunnelIndex> handled_tunnels;
  std::vector<std::size_t> batch_ends;
  TimePoint next_deadline = no_deadline;
  WorkQueue queue{loop, [](TunnelIndex index) { return index < 1000 ? "large" : "small"; },
                  [this](TunnelIndex index) {
                    handled_tunnels.push_back(index);
                    return next_deadline;
                  },
                  [this] { batch_ends.push_back(handled_tunnels.size()); }};
};

TEST_F(WorkQueueTest, RunsEachReadyTunnelOnceAndBeforeOverdueOnes) {
  queue.set_deadline(1, loop.get_time() - 1s);
  for (const TunnelIndex index : {3, 2, 3}) queue.add_ready(index);
  loop.run_for(0s);
  EXPECT_THAT(handled_tunnels, ElementsAre(3, 2, 1));
}

TEST_F(WorkQueueTest, ManyReadyTunnelsDoNotStarveOneThatIsLongOverdue) {
  queue.set_deadline(1, loop.get_time() - 1s);
  queue.set_deadline(2, loop.get_time() - 10ms);
  for (const TunnelIndex index : {3, 4, 5, 6, 7, 8, 9}) queue.add_ready(index);
  loop.run_for(0s);
  EXPECT_THAT(handled_tunnels, ElementsAre(3, 4, 5, 1, 6, 7, 8, 9, 2));
}

TEST_F(WorkQueueTest, AlternatesBetweenTenants) {
  for (const TunnelIndex index : {1, 2, 3, 4, 1001, 1002}) queue.add_ready(index);
  loop.run_for(0s);
  EXPECT_THAT(handled_tunnels, ElementsAre(1, 1001, 2, 1002, 3, 4));
}

TEST_F(WorkQueueTest, SplitsWorkIntoBoundedBatches) {
  for (TunnelIndex index = 0; index <= WorkQueue::max_batch_size; ++index) queue.add_ready(index);
  loop.run_for(0s);
  EXPECT_THAT(batch_ends, ElementsAre(WorkQueue::max_batch_size, WorkQueue::max_batch_size + 1));
}

TEST_F(WorkQueueTest, KeepsOnlyTheLatestDeadlineOfEachTunnel) {
  queue.set_deadline(1, loop.get_time() + 1h);
  queue.set_deadline(2, loop.get_time() + 10s);
  queue.set_deadline(2, loop.get_time() + 10ms);
  queue.set_deadline(3, loop.get_time() + 20ms);
  queue.set_deadline(3, no_deadline);
  loop.run_for(10ms);
  EXPECT_THAT(handled_tunnels, ElementsAre(2));
  loop.run_for(1h - 11ms);
  EXPECT_THAT(handled_tunnels, ElementsAre(2));
  loop.run_for(1ms);
  EXPECT_THAT(handled_tunnels, ElementsAre(2, 1));
}

TEST_F(WorkQueueTest, DeadlineInThePastCausesNoBusyLoop) {
  next_deadline = TimePoint::min();
  queue.add_ready(1);
  loop.run_for(3ms);
  EXPECT_THAT(handled_tunnels, ElementsAre(1, 1));
}

}  // namespace
}  // namespace ipsecgw
