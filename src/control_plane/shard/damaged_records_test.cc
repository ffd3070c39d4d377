// A record that does not parse costs at most the tunnels that depend on it.
#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {
namespace {

struct DamagedRecordTest : testing::Test, ShardCluster {
  void TearDown() override {
    EXPECT_TRUE(is_active_on(2, 2));
    EXPECT_TRUE(have_same_child(2, other_peer));
    EXPECT_EQ(get_sa_id(2), other_sa_id);
  }

  void damage_record(const StoreCondition& record) {
    store.apply_transaction({.writes = {{record.key, "damaged"}}});
  }

  [[nodiscard]] SaId get_sa_id(TunnelIndex index) const {
    return state.sessions.find_record(index)->child_sas().at(0).sa_id();
  }

  // Without its counters, the old child SA could repeat sequence numbers.
  void expect_new_child_on(std::size_t node) {
    nodes[node].received_messages.clear();
    loop.run_for(5s);
    EXPECT_TRUE(is_active_on(1, node));
    ASSERT_TRUE(wait_until_same_child(1, peer));
    EXPECT_NE(get_sa_id(1), old_sa_id);
  }

  TestPeer& peer = connect_tunnel(1);
  TestPeer& other_peer = connect_tunnel(2, {.node = 2});
  const SaId old_sa_id = get_sa_id(1);
  const SaId other_sa_id = get_sa_id(2);
};

TEST_F(DamagedRecordTest, PlacementCostsTheChildSa) {
  damage_record(state.placements.get_condition(1));
  expect_new_child_on(0);
  for (const proto::TunnelCommands& commands : nodes[0].received_messages) {
    EXPECT_THAT(commands.DebugString(), Not(testing::HasSubstr(std::to_string(old_sa_id))));
  }
}

// The standby may have taken over, so it is offered the old SA, and only it can report the loss.
TEST_F(DamagedRecordTest, NodeCostsTheChildSasOfItsTunnels) {
  ASSERT_EQ(nodes[0].activation_epochs.size(), 1);
  const Spi old_spi = nodes[0].activation_epochs.begin()->first;
  nodes[0].is_paused = true;
  damage_record(state.nodes.get_condition(get_worker(0).owner));
  expect_new_child_on(1);
  EXPECT_FALSE(nodes[1].activation_epochs.contains(old_spi));
}

TEST_F(DamagedRecordTest, TunnelKeepsItsRecordsUntilItIsDiscarded) {
  damage_record(state.tunnels.get_condition(1));
  replace_controller();
  peer.rekey_child();
  loop.run_for(5s);
  EXPECT_EQ(get_sa_id(1), old_sa_id);

  ASSERT_TRUE(store.apply_transaction(state.plan_damage_removal().at(0)));
  loop.run_for(1s);

  EXPECT_EQ(state.tunnels.find_record(1), nullptr);
  EXPECT_EQ(nodes[0].tunnels[1].phase, proto::TUNNEL_PHASE_DISCARDED);
}

}  // namespace
}  // namespace ipsecgw
