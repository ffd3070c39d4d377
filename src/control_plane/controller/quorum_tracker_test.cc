#include "control_plane/controller/quorum_tracker.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

// The tracker belongs to one of three controllers, and the cluster has five nodes and two front
// ends.
class QuorumTrackerTest : public testing::Test {
 protected:
  struct Side {
    std::uint64_t other_controller_count = 0;
    std::uint64_t first_node_index = 0;
    std::uint64_t node_count = 0;
    bool has_store = false;
    std::uint64_t frontend_count = 1;
  };

  QuorumTrackerTest() {
    for (std::uint64_t index = 0; index < 5; ++index) add_node(index);
    Transaction transaction;
    for (const std::string name : {"0", "1"}) {
      controller_.state.expected_frontends.add_put(transaction, name, {});
    }
    store_.apply_transaction({.writes = transaction.writes});
    run_on_side({.other_controller_count = 2, .node_count = 5, .has_store = true}, 1s);
  }

  void add_node(std::uint64_t index) {
    proto::NodeRecord node;
    node.set_state(proto::OWNER_STATE_ACTIVE);
    node.mutable_node()->set_name(std::to_string(index));
    Transaction transaction;
    controller_.state.nodes.add_put(transaction, OwnerId{1, index + 1}, node);
    controller_.state.expected_nodes.add_put(transaction, node.node().name(), {});
    store_.apply_transaction({.writes = transaction.writes});
  }

  void evict_node(std::uint64_t index) {
    const OwnerId owner{1, index + 1};
    proto::NodeRecord node = *controller_.state.nodes.find_record(owner);
    node.set_state(proto::OWNER_STATE_FAILED);
    Transaction transaction;
    controller_.state.nodes.add_put(transaction, owner, node);
    store_.apply_transaction({.writes = transaction.writes});
  }

  void drain_node(std::uint64_t index) {
    proto::NodeSettingsRecord settings;
    settings.set_is_draining(true);
    Transaction transaction;
    controller_.state.node_settings.add_put(transaction, std::to_string(index), settings);
    controller_.state.expected_nodes.add_delete(transaction, std::to_string(index));
    store_.apply_transaction({.writes = transaction.writes});
  }

  // As `cluster forget` after an undrain.
  void forget_node(std::uint64_t index) {
    Transaction transaction;
    controller_.state.node_settings.add_delete(transaction, std::to_string(index));
    controller_.state.expected_nodes.add_delete(transaction, std::to_string(index));
    store_.apply_transaction({.writes = transaction.writes});
  }

  void run_on_side(const Side& side, Duration duration) {
    start_time_ = loop_.get_time();
    while (loop_.get_time() < start_time_ + duration) {
      loop_.run_for(100ms);
      for (std::uint64_t index = 0; index < side.other_controller_count; ++index) {
        tracker_.record_controller_contact({2, index + 1});
      }
      for (std::uint64_t index = 0; index < side.node_count; ++index) {
        tracker_.record_node_contact(std::to_string(side.first_node_index + index));
      }
      for (std::uint64_t index = 0; index < side.frontend_count; ++index) {
        tracker_.record_frontend_contact(std::to_string(index));
      }
      if (side.has_store) store_time_ = loop_.get_time();
      tracker_.update_quorum_times(store_time_);
    }
  }

  // Both refer to the latest run_on_side().
  bool has_commit_quorum() const { return controller_.context.commit_quorum_time > start_time_; }
  bool has_recovery_quorum() const {
    return controller_.context.recovery_quorum_time > start_time_;
  }

  VirtualEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  TestController controller_{loop_, store_, network_, /*seed=*/1};
  QuorumTracker tracker_{controller_.context, /*failure_timeout=*/300ms, /*controller_count=*/3};
  TimePoint start_time_;
  TimePoint store_time_;
};

TEST_F(QuorumTrackerTest, SideWithTheStoreRecoversOnlyIfTheOtherCannotCommit) {
  for (std::uint64_t controller_count = 1; controller_count <= 2; ++controller_count) {
    for (std::uint64_t node_count = 1; node_count <= 4; ++node_count) {
      run_on_side({controller_count - 1, 0, node_count, /*has_store=*/true}, 6s);
      const bool may_recover = has_recovery_quorum();
      run_on_side({2 - controller_count, node_count, 5 - node_count, /*has_store=*/false}, 6s);

      EXPECT_NE(may_recover, has_commit_quorum()) << controller_count << " and " << node_count;
      EXPECT_FALSE(has_recovery_quorum());
    }
  }
}

TEST_F(QuorumTrackerTest, EvictedNodesCountInBothQuorums) {
  for (std::uint64_t index = 4; index >= 1; --index) {
    evict_node(index);
    for (std::uint64_t node_count = 1; node_count <= 4; ++node_count) {
      run_on_side({1, node_count, 5 - node_count, /*has_store=*/true}, 6s);
      const bool may_recover = has_recovery_quorum();
      run_on_side({0, 0, node_count, /*has_store=*/false}, 6s);

      EXPECT_NE(may_recover, has_commit_quorum()) << index << " and " << node_count;
    }
  }
}

TEST_F(QuorumTrackerTest, NodesThatAreDrainedDuringAPartitionVoteUntilTheyAreForgotten) {
  const Side minority{1, 3, 2, /*has_store=*/true};
  run_on_side(minority, 100ms);
  drain_node(0);
  run_on_side(minority, 10s);
  EXPECT_FALSE(has_recovery_quorum());

  forget_node(0);
  run_on_side(minority, 10s);
  EXPECT_TRUE(has_recovery_quorum());
}

// The other side has seen the drains, and has two of the three remaining nodes.
TEST_F(QuorumTrackerTest, RecoveryAfterADrainNeedsHalfOfTheRemainingNodesToo) {
  drain_node(0);
  drain_node(1);

  run_on_side({1, 0, 3, /*has_store=*/true}, 10s);

  EXPECT_FALSE(has_recovery_quorum());
}

TEST_F(QuorumTrackerTest, DrainedNodesStopVotingOnceAQuorumIsHeard) {
  for (std::uint64_t index = 0; index < 3; ++index) drain_node(index);
  run_on_side({1, 0, 5, /*has_store=*/true}, 1s);

  run_on_side({1, 4, 1, /*has_store=*/true}, 1s);

  EXPECT_TRUE(has_recovery_quorum());
}

TEST_F(QuorumTrackerTest, NodeThatJoinsRightAfterAPartitionDoesNotVote) {
  add_node(5);

  run_on_side({1, 3, 3, /*has_store=*/true}, 10s);

  EXPECT_FALSE(has_recovery_quorum());
}

TEST_F(QuorumTrackerTest, AllControllersNeedNoNodeAndNoStore) {
  run_on_side({.other_controller_count = 2}, 100ms);

  EXPECT_TRUE(has_commit_quorum());
  EXPECT_TRUE(has_recovery_quorum());
}

TEST_F(QuorumTrackerTest, SideWithAllFrontendsRecoversAndTheOtherCannotCommit) {
  run_on_side({.node_count = 1, .has_store = true, .frontend_count = 2}, 1s);
  EXPECT_TRUE(has_recovery_quorum());

  run_on_side({1, 1, 4, /*has_store=*/false, /*frontend_count=*/0}, 1s);
  EXPECT_FALSE(has_commit_quorum());
}

TEST_F(QuorumTrackerTest, NodesThatJoinDuringAPartitionDoNotVote) {
  run_on_side({1, 3, 2, /*has_store=*/true}, 2s);
  add_node(5);
  add_node(6);

  run_on_side({1, 3, 4, /*has_store=*/true}, 10s);

  EXPECT_FALSE(has_recovery_quorum());
}

TEST_F(QuorumTrackerTest, RecoveryAfterAPartitionWaitsForTheOtherSidesRecords) {
  run_on_side({.node_count = 2, .has_store = true}, 2s);

  run_on_side({2, 0, 5, /*has_store=*/true}, QuorumTracker::record_exchange_time);
  EXPECT_FALSE(has_recovery_quorum());
  run_on_side({2, 0, 5, /*has_store=*/true}, 100ms);
  EXPECT_TRUE(has_recovery_quorum());
}

}  // namespace
}  // namespace ipsecgw
