#include "control_plane/shard/record_replicator.h"

#include <gtest/gtest.h>

#include <deque>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

class RecordReplicatorTest : public testing::Test {
 protected:
  static constexpr TunnelIndex tunnel_index = 7;

  struct Replica : TestController {
    Replica(EventLoop& loop, MemoryStore& shared_store, MemoryNetwork& network, std::uint64_t seed)
        : TestController(loop, shared_store, network, seed) {
      transport->set_message_handler([this](const Member& sender, const auto& message) {
        replicator.handle_batch(sender.incarnation, message.shard_message().record_batch());
      });
    }

    [[nodiscard]] IncarnationId get_id() const { return transport->get_local_member().incarnation; }
    [[nodiscard]] Epoch get_epoch() const {
      const proto::PlacementRecord* placement = state.placements.find_record(tunnel_index);
      return placement != nullptr ? placement->epoch() : 0;
    }
    void set_store_reachable(bool is_reachable) {
      store.set_watch_stalled(!is_reachable);
      store.set_call_policy([is_reachable] {
        return is_reachable
                   ? MemoryStoreClient::CallBehavior{}
                   : MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 1s};
      });
    }

    ShardTelemetry telemetry{context};
    RecordReplicator<proto::PlacementRecord> replicator{context, state.placements, telemetry};
  };

  RecordReplicatorTest() {
    for (std::uint64_t seed = 1; seed <= 3; ++seed)
      replicas_.emplace_back(loop_, store_, network_, seed);
    replicas_[0].replicator.set_shard_held(get_shard_index(tunnel_index), true);
    put_tunnel(/*uid=*/1);
  }

  void put_tunnel(std::uint64_t uid) {
    proto::TunnelRecord tunnel;
    tunnel.set_index(tunnel_index);
    tunnel.set_uid(uid);
    Transaction transaction;
    observer_.state.tunnels.add_put(transaction, tunnel_index, tunnel);
    observer_.state.assignments.add_put(transaction, tunnel_index, {});
    observer_.state.placements.add_delete(transaction, tunnel_index);
    ASSERT_TRUE(store_.apply_transaction(transaction));
    loop_.run_for(10ms);
  }

  void publish_epoch(std::size_t replica, Epoch epoch) {
    proto::PlacementRecord placement;
    placement.set_epoch(epoch);
    replicas_[replica].replicator.publish_record(tunnel_index, placement);
    loop_.run_for(10ms);
  }

  void set_peers(std::size_t replica, const std::vector<std::size_t>& peers) {
    std::set<IncarnationId> ids;
    for (const std::size_t peer : peers) ids.insert(replicas_[peer].get_id());
    replicas_[replica].replicator.set_peers(ids);
    loop_.run_for(10ms);
  }

  void set_store_reachable(bool is_reachable) {
    for (Replica& replica : replicas_) replica.set_store_reachable(is_reachable);
  }

  VirtualEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  Replica observer_{loop_, store_, network_, /*seed=*/0};
  std::deque<Replica> replicas_;
};

TEST_F(RecordReplicatorTest, ReachesPeersWithoutStoreAndIsStoredAfterwards) {
  set_peers(0, {1, 2});
  set_store_reachable(false);
  publish_epoch(0, 5);
  publish_epoch(0, 6);
  for (const Replica& replica : replicas_) EXPECT_EQ(replica.get_epoch(), 6U);
  EXPECT_EQ(observer_.get_epoch(), 0U);

  set_store_reachable(true);
  loop_.run_for(2s);
  EXPECT_EQ(observer_.get_epoch(), 6U);
  for (const Replica& replica : replicas_)
    EXPECT_TRUE(replica.state.placements.get_unstored_keys().empty());
}

TEST_F(RecordReplicatorTest, RepeatsLostBatch) {
  set_peers(0, {1});
  set_store_reachable(false);
  network_.set_delivery_policy([](const auto&...) { return std::vector<Duration>{}; });
  publish_epoch(0, 5);
  network_.set_delivery_policy([](const auto&...) { return std::vector<Duration>{100us}; });
  EXPECT_EQ(replicas_[1].get_epoch(), 0U);
  loop_.run_for(ResendSchedule::max_interval);
  EXPECT_EQ(replicas_[1].get_epoch(), 5U);
}

TEST_F(RecordReplicatorTest, SurvivorForwardsAndStoresRecordOfFailedPublisher) {
  set_peers(0, {1});
  set_peers(1, {0, 2});
  replicas_[0].set_store_reachable(false);
  publish_epoch(0, 5);
  EXPECT_EQ(replicas_[2].get_epoch(), 0U);

  set_peers(1, {2});
  EXPECT_EQ(replicas_[2].get_epoch(), 5U);
  replicas_[2].replicator.set_shard_held(get_shard_index(tunnel_index), true);
  loop_.run_for(10ms);
  EXPECT_EQ(observer_.get_epoch(), 5U);
}

TEST_F(RecordReplicatorTest, OlderRecordReplacesNeitherMirrorNorStore) {
  replicas_[1].replicator.set_shard_held(get_shard_index(tunnel_index), true);
  replicas_[1].store.set_watch_stalled(true);
  replicas_[2].set_store_reachable(false);
  publish_epoch(2, 9);
  publish_epoch(0, 6);
  publish_epoch(1, 5);
  EXPECT_EQ(observer_.get_epoch(), 6U);
  EXPECT_EQ(replicas_[1].get_epoch(), 6U);

  replicas_[2].set_store_reachable(true);
  loop_.run_for(10ms);
  EXPECT_EQ(replicas_[2].get_epoch(), 9U);
}

TEST_F(RecordReplicatorTest, UnstoredRecordEndsWithItsTunnel) {
  publish_epoch(1, 5);
  ASSERT_EQ(replicas_[1].get_epoch(), 5U);
  put_tunnel(/*uid=*/2);
  EXPECT_EQ(replicas_[1].get_epoch(), 0U);
  EXPECT_TRUE(replicas_[1].state.placements.get_unstored_keys().empty());
}

TEST_F(RecordReplicatorTest, RecordWaitsForItsTunnel) {
  set_peers(2, {1});
  replicas_[1].store.set_watch_stalled(true);
  put_tunnel(/*uid=*/2);
  publish_epoch(2, 5);
  EXPECT_EQ(replicas_[1].get_epoch(), 0U);

  replicas_[1].store.set_watch_stalled(false);
  loop_.run_for(20ms);
  EXPECT_EQ(replicas_[1].get_epoch(), 5U);
}

}  // namespace
}  // namespace ipsecgw
