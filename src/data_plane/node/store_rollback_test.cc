// Real nodes under commands that follow from an older state of the store.
#include <gmock/gmock.h>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Duration checkpoint_wait = ReplicatorOptions().checkpoint_delay + 200ms;

class StoreRollbackTest : public testing::Test, public NodeCluster {
 public:
  StoreRollbackTest() {
    place_tunnel(owner);
    old_command = command;
    exchange_packets(1);
  }

  void exchange_packets(PacketId id, SaId sa_id = 1) {
    send_inbound(id, sa_id);
    send_outbound(id);
    loop.run_for(settle_time);
  }

  void delete_sas() {
    command.mutable_sa_set()->set_version(command.sa_set().version() + 1);
    command.mutable_sa_set()->clear_child_sas();
    send_command();
    wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  }

  void fail_over(const WorkerId& target) {
    seal_owner(to_owner_id(command.worker().owner()));
    commit_acquire(target);
    place_tunnel(target);
  }

  [[nodiscard]] const proto::TunnelStatus& get_status() {
    return tunnel_statuses[to_worker_id(command.worker())][test_tunnel_index];
  }

  void expect_sa_is_replaced() {
    edge = {};
    for (const PacketId id : {1, 2}) exchange_packets(id);
    EXPECT_THAT(collect_delivered_ids(), IsEmpty());
    EXPECT_THAT(collect_sent_packets(), IsEmpty());
    const bool has_new_lineage =
        get_status().lineage() != make_tenure_id(owner, test_tunnel_index, test_first_epoch);
    EXPECT_THAT(get_status().lost_sa_ids(),
                testing::ElementsAreArray(std::vector<SaId>(has_new_lineage ? 0 : 1, 1)));
  }

  void expect_sa_is_new(SaId sa_id) {
    edge = {};
    exchange_packets(1, sa_id);
    EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
    EXPECT_THAT(collect_sent_packets(), ElementsAre(testing::FieldsAre(sa_id, 1, testing::_, 1)));
  }

  const WorkerId owner = get_worker(0);
  const WorkerId lost_target = get_worker(1);  // Of a move that the store forgets.
  const WorkerId target = get_worker(2);
  proto::AcquireCommand old_command;
};

TEST_F(StoreRollbackTest, DeletedSaIsReplacedAfterMove) {
  delete_sas();
  command = old_command;
  move_tunnel(target);
  expect_sa_is_replaced();

  move_tunnel(get_worker(3));
  expect_sa_is_replaced();
  add_sa(2);
  place_tunnel(get_worker(3));
  expect_sa_is_new(2);
}

TEST_F(StoreRollbackTest, DeletedSaIsReplacedAfterFailover) {
  delete_sas();
  loop.run_for(checkpoint_wait);
  command = old_command;
  fail_over(target);
  expect_sa_is_replaced();
}

TEST_F(StoreRollbackTest, DeletedSaIsReplacedIfItReturnsInALaterSet) {
  delete_sas();
  command = old_command;
  command.mutable_sa_set()->set_version(3);
  place_tunnel(owner);
  expect_sa_is_replaced();
}

TEST_F(StoreRollbackTest, OutdatedCountersOfLiveSourceAreNotUsed) {
  commit_acquire(lost_target);
  send_command();
  wait_for_phase(proto::TUNNEL_PHASE_ACQUIRING);
  steer_tunnel();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  exchange_packets(2);
  command = old_command;
  commit_acquire(target);
  place_tunnel(target);
  // A later epoch is needed for the front ends to leave lost_target.
  record_activation();
  move_tunnel(get_worker(3));
  expect_sa_is_replaced();
}

TEST_F(StoreRollbackTest, OutdatedCountersOfSealedLedgerAreNotUsed) {
  move_tunnel(lost_target);
  exchange_packets(2);
  command = old_command;
  fail_over(target);
  record_activation();
  move_tunnel(get_worker(3));
  expect_sa_is_replaced();
}

TEST_F(StoreRollbackTest, SaThatItsOwnerNeverGotStartsAfterMove) {
  delete_sas();
  add_sa(2);
  move_tunnel(target);
  expect_sa_is_new(2);
}

TEST_F(StoreRollbackTest, SaThatItsOwnerNeverGotStartsAfterFailover) {
  delete_sas();
  loop.run_for(checkpoint_wait);
  add_sa(2);
  fail_over(target);
  expect_sa_is_new(2);
}

TEST_F(StoreRollbackTest, WorkersOfOneEpochShareNoIv) {
  const std::uint64_t first_iv = collect_sent_packets().at(0).iv;
  for (FakeLinkFrontend& frontend : frontends) {
    frontend.steer_tunnel(test_tunnel_index, command.epoch() + 1, target);
  }
  place_tunnel(target);
  exchange_packets(1);
  ASSERT_THAT(collect_sent_packets(), SizeIs(2));
  EXPECT_NE(collect_sent_packets()[1].iv, first_iv);
}

TEST_F(StoreRollbackTest, SealedLedgerIsUsedOnce) {
  fail_over(lost_target);
  exchange_packets(2);
  command = old_command;
  commit_acquire(target);
  place_tunnel(target);
  record_activation();
  move_tunnel(get_worker(3));
  expect_sa_is_replaced();
}

TEST_F(StoreRollbackTest, SaStartsAtZeroOnlyInTheLineageThatItsOriginNames) {
  command = add_lineage(command);
  command.clear_lineage();
  command.set_epoch(command.epoch() + 1);
  place_tunnel(target);
  expect_sa_is_replaced();
}

TEST_F(StoreRollbackTest, SaThatTheInheritedSetLacksDoesNotStartLater) {
  add_sa(2);
  place_tunnel(owner);
  expect_sa_is_new(2);
  command = old_command;
  move_tunnel(target);
  add_sa(2);
  place_tunnel(target);
  edge = {};
  send_inbound(1, /*sa_id=*/2);
  EXPECT_THAT(collect_delivered_ids(), IsEmpty());
  EXPECT_THAT(get_status().lost_sa_ids(), ElementsAre(2));
}

TEST_F(StoreRollbackTest, SourceReleasesNothingBeforeItsWitnessesNameTheSuccessor) {
  drop_datagrams([](const ReceivedDatagram& datagram) {
    return datagram.source.address == get_node_address(0) && is_for_witness(datagram.payload);
  });
  commit_acquire(lost_target);
  command.set_is_steered(true);
  send_command();
  loop.run_for(100ms);
  EXPECT_TRUE(has_phase(proto::TUNNEL_PHASE_ACQUIRING));
  heal_network();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE, 200ms);
}

}  // namespace
}  // namespace ipsecgw
