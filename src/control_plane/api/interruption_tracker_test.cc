#include "control_plane/api/interruption_tracker.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

constexpr Duration peer_timeout = InterruptionTracker::peer_timeout;

// Tunnels 1 and 2 are connected on old_worker. Tunnel 3 is there too, and has never connected.
struct InterruptionTrackerTest : testing::Test {
  InterruptionTrackerTest() {
    set_owner_state(old_worker, proto::OWNER_STATE_ACTIVE);
    set_owner_state(new_worker, proto::OWNER_STATE_ACTIVE);
    for (const TunnelIndex index : {1, 2, 3}) activate_tunnel(index, old_worker);
    for (const TunnelIndex index : {1, 2}) store_session(index, /*child_sa_count=*/1);
  }

  template <typename Key, typename Record>
  void put_record(const Table<Key, Record>& table, const Key& key, const Record& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    EXPECT_TRUE(store.apply_transaction(transaction));
    loop.run_for(5ms);
  }

  void set_owner_state(const WorkerId& worker, proto::OwnerState state) {
    proto::NodeRecord node;
    node.set_state(state);
    put_record(controller.state.nodes, worker.owner, node);
  }

  void activate_tunnel(TunnelIndex index, const WorkerId& worker) {
    proto::PlacementRecord placement;
    *placement.mutable_worker() = to_proto(worker);
    placement.set_is_active(true);
    put_record(controller.state.placements, index, placement);
  }

  void store_session(TunnelIndex index, std::uint32_t child_sa_count) {
    proto::SessionRecord session;
    session.add_local_ike_spis(index);
    session.set_child_sa_count(child_sa_count);
    put_record(controller.state.sessions, index, session);
  }

  void lose_counters() {
    set_owner_state(old_worker, proto::OWNER_STATE_LOST);
    for (const TunnelIndex index : {1, 2}) {
      store_session(index, /*child_sa_count=*/0);
      activate_tunnel(index, new_worker);
    }
  }

  const WorkerId old_worker{{1, 1}, 0};
  const WorkerId new_worker{{1, 2}, 0};
  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController controller{loop, store, network, /*seed=*/1};
  InterruptionTracker tracker{loop, controller.state};
};

TEST_F(InterruptionTrackerTest, CountsConnectedTunnelsUntilAnotherNodeActivatesThem) {
  EXPECT_EQ(tracker.count_tunnels(), 0);
  set_owner_state(old_worker, proto::OWNER_STATE_FAILED);
  loop.run_for(2 * peer_timeout);
  EXPECT_EQ(tracker.count_tunnels(), 2);
  activate_tunnel(1, new_worker);
  EXPECT_EQ(tracker.count_tunnels(), 1);
}

TEST_F(InterruptionTrackerTest, CountsATunnelWithLostCountersUntilItHasANewChild) {
  lose_counters();
  EXPECT_EQ(tracker.count_tunnels(), 2);
  EXPECT_EQ(InterruptionTracker(loop, controller.state).count_tunnels(), 2);
  loop.run_for(peer_timeout - 1s);
  store_session(1, /*child_sa_count=*/1);
  loop.run_for(peer_timeout - 1s);
  EXPECT_EQ(tracker.count_tunnels(), 1);
  store_session(2, /*child_sa_count=*/1);
  EXPECT_EQ(tracker.count_tunnels(), 0);
}

TEST_F(InterruptionTrackerTest, StopsCountingPeersThatAreSilentOrKeepRefusing) {
  lose_counters();
  for (int count = 0; count < 8; ++count) {
    store_session(1, /*child_sa_count=*/0);
    loop.run_for(1s);
  }
  EXPECT_EQ(tracker.count_tunnels(), 0);
}

TEST_F(InterruptionTrackerTest, IgnoresAChildThatThePeerDeletes) {
  store_session(1, /*child_sa_count=*/0);
  EXPECT_EQ(tracker.count_tunnels(), 0);
}

}  // namespace
}  // namespace ipsecgw
