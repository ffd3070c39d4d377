#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using ::testing::ElementsAre;

// The tunnel starts on node 0 with record 100, which has SA 1. Record IDs do not grow.
class SessionCommitTest : public ::testing::Test, public NodeCluster {
 protected:
  SessionCommitTest() {
    command.mutable_sa_set()->set_record_id(100);
    command.mutable_sa_set()->set_encrypted_record("record 100");
    place_tunnel(get_worker(0));
    first_set_ = command.sa_set();
  }

  // Returns a successor of parent that adds sa_id.
  [[nodiscard]] proto::SaSet make_proposal(const proto::SaSet& parent, std::uint64_t record_id,
                                           SaId sa_id) const {
    proto::SaSet sa_set = parent;
    sa_set.set_version(parent.version() + 1);
    sa_set.set_record_id(record_id);
    sa_set.set_parent_record_id(parent.record_id());
    sa_set.set_encrypted_record(fmt::format("record {}", record_id));
    *sa_set.add_child_sas() = make_test_sa(sa_id, command.epoch());
    return sa_set;
  }

  void send_sa_set(const proto::SaSet& sa_set) {
    *command.mutable_sa_set() = sa_set;
    send_command();
    loop.run_for(5ms);
  }

  void start_failover(const proto::SaSet& sa_set) {
    seal_owner(get_worker(0).owner);
    commit_acquire(get_worker(1));
    send_sa_set(sa_set);
    steer_tunnel();
  }

  [[nodiscard]] const proto::TunnelStatus& get_status() {
    return tunnel_statuses[to_worker_id(command.worker())][command.tunnel_index()];
  }

  proto::SaSet first_set_;
};

TEST_F(SessionCommitTest, AcceptsOnlyOneSuccessorOfARecord) {
  const proto::SaSet winner = make_proposal(first_set_, 50, 2);
  proto::SaSet loser = make_proposal(first_set_, 60, 3);
  loser.set_version(9);

  send_sa_set(winner);
  send_sa_set(loser);

  EXPECT_EQ(get_status().record_id(), 50);
  send_inbound(1, /*sa_id=*/2);
  send_inbound(2, /*sa_id=*/3);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
}

// Each of the following tests injects its event at this delay after the proposal of SA 2 is sent.
class NewSaTest : public SessionCommitTest, public ::testing::WithParamInterface<int> {
 protected:
  NewSaTest() {
    announcement_.mutable_child_sas()->RemoveLast();
    announcement_.add_pending_inbound_spis(make_test_sa(2).parameters().inbound_spi());
    send_sa_set(announcement_);
    proposal_ = make_proposal(announcement_, 60, 2);
    proposal_.clear_pending_inbound_spis();
  }

  void start_proposal() {
    *command.mutable_sa_set() = proposal_;
    send_command();
    loop.run_for(GetParam() * 1us);
  }

  void fail_over() {
    start_failover(announcement_);
    send_sa_set(proposal_);
    wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  }

  proto::SaSet announcement_ = make_proposal(first_set_, 50, 2);
  proto::SaSet proposal_;
};

INSTANTIATE_TEST_SUITE_P(DelayInMicroseconds, NewSaTest, ::testing::Range(0, 1000, 25));

TEST_P(NewSaTest, WaitingInboundPacketIsDeliveredOnceIfTheOwnerIsCutOff) {
  send_inbound(1, /*sa_id=*/2);
  loop.run_for(5ms);
  start_proposal();
  isolate_from_nodes(0);
  loop.run_for(5ms);
  fail_over();

  send_inbound(1, /*sa_id=*/2);
  send_inbound(2, /*sa_id=*/2);

  EXPECT_THAT(collect_delivered_ids(), ::testing::AnyOf(ElementsAre(1, 2), ElementsAre(2)));
}

TEST_P(NewSaTest, NumberOfWaitingOutboundPacketIsNotUsedAgainAfterAFailover) {
  start_proposal();
  // Outbound packets wait until the device's new port has committed.
  frontends[0].steer_packet(make_esp_record("192.0.2.9:4501"),
                            make_esp_packet(make_test_sa(1), 1, make_inbound_packet(1)));
  send_outbound(1);
  loop.run_for(5ms);
  send_outbound(2);
  loop.run_for(5ms);
  fail_over();

  send_outbound(3);

  const std::vector<DecryptedPacket> packets = collect_sent_packets();
  ASSERT_EQ(packets.size(), 3);
  EXPECT_EQ(packets[1].sa_id, 2);
  EXPECT_EQ(packets[2].sa_id, 2);
  EXPECT_GT(packets[2].number, packets[1].number);
}

TEST_F(SessionCommitTest, SaHasTheSpiOfTheSelectedRecordAndNotOfAnEarlierCandidate) {
  proto::SaSet loser = make_proposal(first_set_, 60, 2);
  loser.mutable_child_sas(1)->mutable_parameters()->set_inbound_spi(
      make_test_sa(3).parameters().inbound_spi());
  const proto::SaSet winner = make_proposal(first_set_, 50, 2);
  send_sa_set(winner);

  start_failover(loser);
  send_sa_set(winner);
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);

  send_inbound(1, /*sa_id=*/2);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
}

TEST_F(SessionCommitTest, DiscardedTenurePassesNothingOn) {
  send_discard(get_worker(0), command.epoch() + 1);
  loop.run_for(5ms);

  start_failover(first_set_);
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);

  EXPECT_EQ(get_status().lineage(),
            make_tenure_id(get_worker(1), test_tunnel_index, command.epoch()));
  proto::SaSet proposal = make_proposal(first_set_, 50, 2);
  auto& origin = *proposal.mutable_child_sas(1)->mutable_parameters()->mutable_origin();
  origin.set_lineage(get_status().lineage());
  origin.set_serial_number(2);
  send_sa_set(proposal);
  send_inbound(1, /*sa_id=*/2);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
}

TEST_F(SessionCommitTest, ReportsRecordOnlyAfterTheWitnessesHaveItsName) {
  isolate_from_nodes(0);
  send_sa_set(make_proposal(first_set_, 50, 2));
  send_sa_set(make_proposal(first_set_, 60, 3));
  EXPECT_EQ(get_status().record_id(), 100);

  heal_network();

  wait_until([&] { return get_status().record_id() != 100; });
  EXPECT_EQ(get_status().record_id(), 50);
}

TEST_F(SessionCommitTest, SuccessorSelectsTheRecordThatTheLedgerNames) {
  const proto::SaSet committed = make_proposal(first_set_, 50, 2);
  send_sa_set(committed);
  send_inbound(1, /*sa_id=*/2);
  ASSERT_THAT(collect_delivered_ids(), ElementsAre(1));
  *command.add_proposed_sa_sets() = make_proposal(first_set_, 60, 3);
  *command.add_proposed_sa_sets() = committed;
  *command.add_proposed_sa_sets() = make_proposal(committed, 70, 4);

  start_failover(first_set_);

  wait_until([&] { return get_status().phase() == proto::TUNNEL_PHASE_ACTIVE; });
  EXPECT_EQ(get_status().record_id(), 50);
  send_inbound(1, /*sa_id=*/2);
  send_inbound(2, /*sa_id=*/2);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1, 2));
}

TEST_F(SessionCommitTest, SuccessorWaitsForAMissingRecord) {
  const proto::SaSet committed = make_proposal(first_set_, 50, 2);
  send_sa_set(committed);

  start_failover(first_set_);
  wait_until([&] { return get_status().missing_record_id() == 50; });
  send_inbound(1, /*sa_id=*/2);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre());
  send_sa_set(committed);

  EXPECT_EQ(get_status().record_id(), 50);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
}

TEST_F(SessionCommitTest, SaOfAnAbandonedRecordNeverStartsAgain) {
  const proto::SaSet committed = make_proposal(first_set_, 50, 2);
  send_sa_set(committed);
  send_inbound(1, /*sa_id=*/2);
  ASSERT_THAT(collect_delivered_ids(), ElementsAre(1));
  command.set_lost_record_id(50);

  start_failover(first_set_);
  wait_until([&] { return get_status().record_id() == 100; });
  send_sa_set(committed);

  EXPECT_THAT(get_status().lost_sa_ids(), ElementsAre(2));
  send_inbound(1, /*sa_id=*/2);
  send_inbound(7, /*sa_id=*/1);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1, 7));
}

TEST_F(SessionCommitTest, MoveNamesTheNewestRecordOfTheSource) {
  send_sa_set(make_proposal(first_set_, 50, 2));

  commit_acquire(get_worker(1));
  send_sa_set(first_set_);
  steer_tunnel();

  wait_until([&] { return get_status().missing_record_id() == 50; });
}

}  // namespace
}  // namespace ipsecgw
