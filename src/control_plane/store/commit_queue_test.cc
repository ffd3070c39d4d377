#include "control_plane/store/commit_queue.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

// A drain that follows another one rewrites assignments that are still queued.
TEST(CommitQueueTest, RewritesOfQueuedKeysShareTransactionsAndKeepTheirOrder) {
  constexpr TunnelIndex tunnel_count = 10 * CommitQueue::max_write_count;
  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController controller(loop, store, network, /*seed=*/1);
  loop.run_for(1s);
  CommitQueue queue(controller.context, {1, controller.state.leases.get_condition(0)});
  const auto assign_tunnel = [&](TunnelIndex index, WorkerIndex worker_index) {
    proto::AssignmentRecord assignment;
    assignment.mutable_worker()->set_index(worker_index);
    Change change{.kind = ChangeKind::reassignment};
    controller.state.assignments.add_put(change.transaction, index, assignment);
    queue.enqueue_change(std::move(change));
  };

  for (const WorkerIndex worker_index : {1, 2}) {
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) assign_tunnel(index, worker_index);
  }
  for (const WorkerIndex worker_index : {1, 2}) assign_tunnel(tunnel_count + 1, worker_index);
  loop.run_for(1s);

  EXPECT_EQ(controller.state.scheduler_commits.get_entries().size(), 22U);
  EXPECT_EQ(controller.state.assignments.get_entries().size(), tunnel_count + 1);
  for (const auto& [index, entry] : controller.state.assignments.get_entries()) {
    EXPECT_EQ(entry.record.worker().index(), 2U) << "index=" << index;
  }
}

}  // namespace
}  // namespace ipsecgw
