#include "control_plane/shard/session_committer.h"

#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"
#include "control_plane/shard/tunnel_session.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using ike::EventKind;

// Controller 0 runs the tunnel on node 0, and node 1 is its standby.
struct SessionCommitterTest : ::testing::Test, ShardCluster {
  SessionCommitterTest() {
    proto::FrontendGroupRecord group;
    *group.mutable_ike_endpoint() = to_proto(Endpoint::parse("192.0.2.1:500").value());
    *group.mutable_nat_t_endpoint() = to_proto(Endpoint::parse("192.0.2.1:4500").value());
    put_record(state.frontend_groups, std::string("default"), group);
    loop.run_for(1s);
  }

  void cut_off_store(std::size_t controller) {
    controllers.at(controller)->context.is_store_reachable = false;
    controllers.at(controller)->store.set_call_policy([] {
      return MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 250ms};
    });
  }

  void rekey_child() {
    const std::size_t count = peer.count_events(EventKind::child_rekeyed);
    peer.rekey_child();
    loop.run_for(100ms);
    ASSERT_EQ(peer.count_events(EventKind::child_rekeyed), count + 1);
    ASSERT_TRUE(loop.run_until([&] { return have_same_child(1, peer); }, 30s));
  }

  // A later controller then starts with an outdated record.
  void rekey_without_store() {
    cut_off_store(0);
    rekey_child();
    ASSERT_EQ(get_stored_id(), first_record_id);
  }

  // The tunnel loses its counters, and every record but the stored one.
  void crash_cluster() {
    fail_node(0);
    set_owner_state(0, proto::OWNER_STATE_LOST);
    replace_controller();
  }

  // The peer may keep an older child that only a lost record had.
  void expect_newest_child_on_node(std::size_t node) {
    const proto::ChildSaParameters child = peer.session.get_children().back();
    const auto& node_children = nodes[node].tunnels[1].command.sa_set().child_sas();
    ASSERT_EQ(node_children.size(), 1);
    EXPECT_EQ(child.inbound_key(), node_children[0].parameters().outbound_key());
    EXPECT_TRUE(node_children[0].parameters().is_outbound_enabled());
  }

  [[nodiscard]] std::size_t count_peer_responses() const {
    return std::ranges::count_if(peer.sent_datagrams, [](const ike::Datagram& datagram) {
      return ike::parse_header(datagram.payload).value().is_response;
    });
  }
  [[nodiscard]] std::uint64_t get_stored_id() const {
    return state.sessions.find_record(1)->state_id();
  }
  [[nodiscard]] std::uint64_t get_node_record_id(std::size_t node) {
    return nodes[node].tunnels[1].command.sa_set().record_id();
  }

  TestPeer& peer = connect_tunnel(1, {.child_lifetime_seconds = 100, .ike_lifetime_seconds = 300});
  const std::uint64_t first_record_id = get_stored_id();
};

TEST_F(SessionCommitterTest, RekeysWithoutTheStoreAndStoresOnlyTheLastRecordAfterwards) {
  cut_off_store(0);
  loop.run_for(1000s);
  rekey_child();
  peer.run_step(&ike::Session::rekey_ike_sa);
  loop.run_for(100ms);
  rekey_child();
  EXPECT_GE(peer.count_events(EventKind::child_rekeyed), 12);
  EXPECT_GE(peer.count_events(EventKind::ike_sa_rekeyed), 4);
  EXPECT_EQ(peer.count_events(EventKind::ike_sa_established), 1);
  ASSERT_EQ(get_stored_id(), first_record_id);
  int write_count = 0;
  const Subscription subscription =
      state.sessions.add_listener([&](const auto&... /*change*/) { ++write_count; });

  controllers[0]->store.set_call_policy([] { return MemoryStoreClient::CallBehavior{}; });
  loop.run_for(2s);

  EXPECT_EQ(get_stored_id(), get_node_record_id(0));
  EXPECT_EQ(write_count, 1);
}

TEST_F(SessionCommitterTest, DeviceReconnectsRepeatedlyWithoutTheStore) {
  cut_off_store(0);
  for (int count = 0; count < 40; ++count) {  // More than the handshake history lists.
    peer.session = {};
    peer.start_handshake();
    ASSERT_TRUE(loop.run_until([&] { return have_same_child(1, peer); }, 5min)) << count;
  }
}

TEST_F(SessionCommitterTest, ResponseWaitsForAReachableStoreOnlyUntilATimeout) {
  cut_off_store(0);
  controllers[0]->context.is_store_reachable = true;
  peer.rekey_child();
  loop.run_for(TunnelSession::store_timeout - 10ms);
  EXPECT_NE(get_node_record_id(0), first_record_id);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 0);

  loop.run_for(20ms);

  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
}

TEST_F(SessionCommitterTest, TunnelReturnsAfterACrashThatFollowsAnUnstoredIkeRekey) {
  cut_off_store(0);
  peer.run_step(&ike::Session::rekey_ike_sa);
  loop.run_for(1min);

  crash_cluster();

  loop.run_for(10s);
  expect_newest_child_on_node(1);
  loop.run_for(1min);
  EXPECT_TRUE(have_same_child(1, peer));
  EXPECT_EQ(peer.session.get_local_ike_spis().size(), 1);
  EXPECT_EQ(state.sessions.find_record(1)->local_ike_spis_size(), 1);
}

// The parameter is the number of requests that the peer has answered, and the stored record lacks.
struct UnstoredRequestTest : SessionCommitterTest, ::testing::WithParamInterface<std::size_t> {};

TEST_P(UnstoredRequestTest, CrashLeavesBothEndsWithTheSameKeys) {
  cut_off_store(0);
  ASSERT_TRUE(loop.run_until([&] { return count_peer_responses() == GetParam(); }, 10min));

  crash_cluster();

  loop.run_for(15s);
  expect_newest_child_on_node(1);
}

INSTANTIATE_TEST_SUITE_P(, UnstoredRequestTest, ::testing::Values(1, 2, 3));

TEST_F(SessionCommitterTest, ReplayOfAnUnstoredRekeyInstallsNoKeyThatThePeerLacks) {
  loop.run_for(40s);
  const std::size_t request_index = peer.sent_datagrams.size();
  rekey_without_store();
  const ike::Datagram request = peer.sent_datagrams.at(request_index);
  peer.is_paused = true;
  crash_cluster();
  loop.run_for(2s);

  send_from_peer(request);
  loop.run_for(500ms);

  EXPECT_EQ(nodes[1].tunnels[1].command.sa_set().child_sas_size(), 0);
  peer.is_paused = false;
  loop.run_for(45s);
  expect_newest_child_on_node(1);
}

TEST_F(SessionCommitterTest, PeersRekeyOfAChildFromAfterACrashNeedsNoSecondRekey) {
  crash_cluster();
  ASSERT_TRUE(loop.run_until([&] { return have_same_child(1, peer); }, 10s));
  const std::size_t count = peer.count_events(EventKind::child_rekeyed);

  rekey_child();

  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), count + 1);
}

TEST_F(SessionCommitterTest, PeerThatIsUnreachableAfterACrashKeepsItsIkeSa) {
  peer.is_paused = true;
  crash_cluster();
  loop.run_for(5s);

  peer.is_paused = false;

  ASSERT_TRUE(loop.run_until([&] { return have_same_child(1, peer); }, 10s));
  EXPECT_EQ(peer.count_events(EventKind::ike_sa_established), 1);
}

// It ignores the gateway's message ID, which a lost record has used, and answers no handshake.
TEST_F(SessionCommitterTest, PeerThatIsAheadOfTheRecoveredRecordGetsNoLivenessResponse) {
  delete_record(state.frontend_groups, std::string("default"));  // No handshake can start.
  cut_off_store(0);
  ASSERT_TRUE(loop.run_until([&] { return count_peer_responses() >= 2; }, 5min));
  crash_cluster();
  loop.run_for(10s);
  peer.received_datagrams.clear();

  peer.run_step(&ike::Session::check_liveness);
  loop.run_for(10s);

  ASSERT_FALSE(peer.received_datagrams.empty());
  for (const ike::Datagram& datagram : peer.received_datagrams) {
    EXPECT_FALSE(ike::parse_header(datagram.payload).value().is_response);
  }
}

TEST_F(SessionCommitterTest, UnansweredIkeSaResumesAtThePeersLivenessCheck) {
  delete_record(state.frontend_groups, std::string("default"));
  peer.is_paused = true;
  crash_cluster();
  loop.run_for(40s);
  peer.is_paused = false;

  peer.run_step(&ike::Session::check_liveness);

  EXPECT_TRUE(loop.run_until([&] { return have_same_child(1, peer); }, 10s));
  EXPECT_EQ(peer.count_events(EventKind::ike_sa_established), 1);
}

TEST_F(SessionCommitterTest, UnstoredResponseWaitsForACommitQuorum) {
  cut_off_store(0);
  controllers[0]->context.commit_quorum_time = loop.get_time() - 1ms;
  peer.rekey_child();
  loop.run_for(10s);
  ASSERT_EQ(peer.count_events(EventKind::child_rekeyed), 0);

  controllers[0]->context.commit_quorum_time = TimePoint::max();
  controllers[0]->host->set_peers({});
  loop.run_for(100ms);

  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
}

TEST_F(SessionCommitterTest, RecoveryWaitsForARecoveryQuorum) {
  controllers[0]->context.recovery_quorum_time = TimePoint::min();
  peer.received_datagrams.clear();
  fail_node(0);
  set_owner_state(0, proto::OWNER_STATE_LOST);
  loop.run_for(1s);
  peer.run_step(&ike::Session::check_liveness);
  loop.run_for(20s);
  ASSERT_THAT(peer.received_datagrams, ::testing::IsEmpty());

  controllers[0]->context.recovery_quorum_time = TimePoint::max();
  controllers[0]->host->set_peers({});

  EXPECT_TRUE(loop.run_until([&] { return have_same_child(1, peer); }, 10s));
}

TEST_F(SessionCommitterTest, DeviceReconnectsWithoutARecoveryQuorum) {
  controllers[0]->context.recovery_quorum_time = TimePoint::min();
  fail_node(0);
  set_owner_state(0, proto::OWNER_STATE_LOST);
  loop.run_for(1s);

  peer.session = ike::Session();
  peer.start_handshake();

  EXPECT_TRUE(loop.run_until([&] { return have_same_child(1, peer); }, 10s));
}

TEST_F(SessionCommitterTest, LostRecordIsReplacedOnlyWithARecoveryQuorum) {
  rekey_without_store();
  fail_node(0);
  seal_node(0);
  replace_controller();
  controllers.back()->context.recovery_quorum_time = TimePoint::min();
  loop.run_for(5s);
  ASSERT_NE(nodes[1].tunnels[1].missing_record_id, 0);

  controllers.back()->context.recovery_quorum_time = TimePoint::max();
  controllers.back()->host->set_peers({});
  loop.run_for(5s);

  EXPECT_EQ(nodes[1].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);
}

TEST_F(SessionCommitterTest, ChildThatThePeerReplacedInALostRecordIsReplaced) {
  loop.run_for(40s);  // Until then, the peer might lack the response that created the child.
  rekey_without_store();
  fail_node(0);
  seal_node(0);
  replace_controller();

  loop.run_for(15s);

  expect_newest_child_on_node(1);
}

TEST_F(SessionCommitterTest, SuccessorReadsTheRecordFromTheOwner) {
  rekey_without_store();
  replace_controller();
  loop.run_for(100ms);

  EXPECT_EQ(get_stored_id(), get_node_record_id(0));
  rekey_child();
}

TEST_F(SessionCommitterTest, TargetOfAMoveGetsTheRecordOfTheSource) {
  rekey_without_store();
  assign_tunnel(1, 2, 1);
  replace_controller();

  ASSERT_TRUE(wait_until_active_on(1, 2));
  EXPECT_TRUE(have_same_child(1, peer));
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
}

TEST_F(SessionCommitterTest, StoredRecordReplacesALostOneAndThePeerIsChecked) {
  rekey_without_store();
  fail_node(0);
  seal_node(0);
  replace_controller();
  loop.run_for(SessionCommitter::missing_record_timeout - 50ms);
  ASSERT_NE(nodes[1].tunnels[1].missing_record_id, 0);

  peer.is_paused = true;
  ASSERT_TRUE(wait_until_active_on(1, 1));
  loop.run_for(1s);

  EXPECT_EQ(nodes[1].tunnels[1].command.sa_set().parent_record_id(), first_record_id);
  const ike::Header header = ike::parse_header(peer.received_datagrams.back().payload).value();
  EXPECT_EQ(header.exchange_type, ike::ExchangeType::informational);
  EXPECT_FALSE(header.is_response);
}

TEST_F(SessionCommitterTest, OwnerGetsAProposalOnlyAfterTheStandbyOrItsTimeout) {
  nodes[1].is_paused = true;
  peer.rekey_child();
  loop.run_for(SessionCommitter::copy_timeout - 10ms);
  EXPECT_EQ(get_node_record_id(0), first_record_id);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 0);

  loop.run_for(20ms);

  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
}

TEST_F(SessionCommitterTest, RemovalOfTheStandbyDoesNotEndTheWaitForItsCopy) {
  nodes[1].is_paused = true;
  peer.rekey_child();
  loop.run_for(10ms);
  remove_standbys(0);
  loop.run_for(100ms);
  EXPECT_EQ(get_node_record_id(0), first_record_id);

  loop.run_for(SessionCommitter::copy_timeout - 100ms);

  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
}

// Each controller answers the request with its own nonce, and only one response may leave.
TEST_F(SessionCommitterTest, TwoControllersOfOneShardSendTheSameResponse) {
  add_controller();
  controllers[1]->host->start_shard(get_shard_index(1));
  loop.run_for(1s);
  peer.received_datagrams.clear();
  std::vector<proto::ControlMessage> requests;
  network.set_delivery_policy([&](const Member& sender, const Member&, const auto& message) {
    const bool is_request = sender.role == Role::frontend && message.has_ike_datagram();
    if (is_request) requests.push_back(message);
    return std::vector<Duration>(is_request ? 0 : 1, 100us);
  });
  peer.rekey_child();
  peer.is_paused = true;
  ASSERT_TRUE(loop.run_until([&] { return !requests.empty(); }, 100ms));

  for (const auto& controller : controllers) controller->host->handle_message({}, requests[0]);
  loop.run_for(500ms);

  ASSERT_EQ(peer.received_datagrams.size(), 2);
  EXPECT_EQ(peer.received_datagrams[0].payload, peer.received_datagrams[1].payload);
}

TEST_F(SessionCommitterTest, StandbyThatIsNamedDuringACommitGetsTheProposal) {
  bool has_proposal = false;
  network.set_delivery_policy([&](const Member&, const Member& recipient, const auto& message) {
    for (const proto::AcquireCommand& copy : message.tunnel_commands().standbys()) {
      has_proposal |=
          !copy.proposed_sa_sets().empty() &&
          to_worker_id(copy.worker()) == to_worker_id(state.assignments.find_record(1)->fallback());
    }
    const bool is_lost =
        recipient.role == Role::node && !message.tunnel_commands().acquires().empty();
    return std::vector<Duration>(is_lost ? 0 : 1, 100us);
  });
  peer.rekey_child();
  loop.run_for(100ms);
  ASSERT_TRUE(std::exchange(has_proposal, false));

  assign_tunnel(1, 0, 2);
  loop.run_for(700ms);

  EXPECT_TRUE(has_proposal);
}

TEST_F(SessionCommitterTest, OwnerWithAnOlderRecordGetsTheNewerState) {
  const proto::SaSet first_set = nodes[0].tunnels[1].command.sa_set();
  peer.run_step(&ike::Session::rekey_ike_sa);
  loop.run_for(100ms);
  *nodes[0].tunnels[1].command.mutable_sa_set() = first_set;

  replace_controller();
  loop.run_for(100ms);

  EXPECT_EQ(get_stored_id(), get_node_record_id(0));
  rekey_child();
}

}  // namespace
}  // namespace ipsecgw
