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
