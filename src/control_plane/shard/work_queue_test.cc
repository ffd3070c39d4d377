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

// Each step makes its tunnel ready again, so the queue never empties. The tunnels below
// large_tunnel_count have one tenant, and each other one has its own.
struct SaturatedWorkQueue {
  SaturatedWorkQueue(TunnelIndex large_tunnel_count, TunnelIndex small_tenant_count)
      : large_count(large_tunnel_count), last_steps(large_tunnel_count + small_tenant_count) {
    for (TunnelIndex index = 0; index < last_steps.size(); ++index) {
      tenants.push_back(index < large_count ? "large" : std::to_string(index));
    }
    for (TunnelIndex index = 0; index < last_steps.size(); ++index) queue.add_ready(index);
    loop.run_for(0s);
  }

  TimePoint run_step(TunnelIndex index) {
    ++step_count;
    const std::size_t wait = step_count - std::exchange(last_steps[index], step_count);
    std::size_t& max_wait = index < large_count ? max_large_wait : max_small_wait;
    max_wait = std::max(max_wait, wait);
    if (step_count < 100'000) queue.add_ready(index);
    return no_deadline;
  }

  TunnelIndex large_count;
  std::vector<std::size_t> last_steps;
  std::vector<std::string> tenants;
  std::size_t step_count = 0;
  std::size_t max_large_wait = 0;  // Both are in steps.
  std::size_t max_small_wait = 0;
  VirtualEventLoop loop;
  WorkQueue queue{loop, [this](TunnelIndex index) -> std::string_view { return tenants[index]; },
                  std::bind_front(&SaturatedWorkQueue::run_step, this), [] {}};
};

TEST(WorkQueueFairnessTest, ManySmallTenantsDoNotStarveALargeOne) {
  const SaturatedWorkQueue run(/*large_tunnel_count=*/500, /*small_tenant_count=*/1000);
  EXPECT_LE(run.max_large_wait, 5 * 1500);
}

TEST(WorkQueueFairnessTest, LargeTenantGetsAtMostAQuarterOfTheStepsBeyondItsTurns) {
  const SaturatedWorkQueue run(/*large_tunnel_count=*/20'000, /*small_tenant_count=*/29);
  EXPECT_LE(run.max_small_wait, 30 * 4 / 3 + 2);
}

}  // namespace
}  // namespace ipsecgw
