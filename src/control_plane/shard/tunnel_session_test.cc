#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"
#include "control_plane/shard/tunnel_context.h"
#include "control_plane/store/tunnel_secrets.h"
#include "proto/ike.pb.h"

namespace ipsecgw {
namespace {

using ike::EventKind;

struct TunnelSessionTest : ::testing::Test, ShardCluster {
  void set_store_available(bool is_available) {
    controllers.back()->store.set_call_policy([is_available] {
      using Behavior = MemoryStoreClient::CallBehavior;
      return is_available ? Behavior{} : Behavior{.is_request_lost = true, .timeout = 250ms};
    });
  }

  const proto::SaSet& get_sa_set(std::size_t node) {
    return nodes[node].tunnels[1].command.sa_set();
  }

  // Returns the response, or no bytes.
  Bytes check_liveness(TestPeer& peer) {
    peer.received_datagrams.clear();
    peer.run_step(&ike::Session::check_liveness);
    loop.run_for(10ms);
    return peer.received_datagrams.empty() ? Bytes() : peer.received_datagrams.back().payload;
  }
};

TEST_F(TunnelSessionTest, LateAuthRequestOfAbandonedHandshakeSparesTheAcknowledgedSa) {
  create_tunnel(1);
  proto::ControlMessage hand_off;
  network.set_delivery_policy([&](const Member&, const Member&, const auto& message) {
    const bool is_held = !hand_off.has_shard_message() && message.has_shard_message();
    if (is_held) hand_off = message;
    return std::vector<Duration>(is_held ? 0 : 1, 100us);
  });
  TestPeer& peer = add_peer(1);
  peer.start_handshake();
  ASSERT_TRUE(loop.run_until([&] { return hand_off.has_shard_message(); }, 500ms));
  peer.session = {};
  peer.start_handshake();
  ASSERT_TRUE(wait_until_same_child(1, peer));
  replace_controller();

  observer.transport->send_to_controllers(hand_off);
  loop.run_for(3min);

  EXPECT_TRUE(have_same_child(1, peer));
}

TEST_F(TunnelSessionTest, NegotiatesTheTunnelsPrefixesAndStoresNoKeyInCleartext) {
  const TestPeer& peer = connect_tunnel(1);
  const proto::ChildSa& child = get_sa_set(0).child_sas(0);
  const proto::ChildSaParameters& parameters = child.parameters();
  EXPECT_EQ(get_tunnel_index(parameters.inbound_spi()), 1);
  EXPECT_EQ(to_ip_address(parameters.local_selectors(0).last_address()).to_string(), "10.2.0.255");
  EXPECT_EQ(to_ip_address(parameters.remote_selectors(0).last_address()).to_string(), "10.1.0.255");
  EXPECT_EQ(to_endpoint(child.peer()), (Endpoint{peer.address, 4500}));
  EXPECT_EQ(child.first_epoch(), state.placements.find_record(1)->epoch());

  const proto::SessionRecord& record = *state.sessions.find_record(1);
  EXPECT_EQ(record.child_sa_count(), 1);
  EXPECT_EQ(record.SerializeAsString().find(parameters.inbound_key()), std::string::npos);
}

TEST_F(TunnelSessionTest, AcknowledgesOnlyWhenCommittedActiveAndSteered) {
  create_tunnel(1);
  set_store_available(false);
  nodes[0].is_paused = true;
  frontends[1].is_paused = true;
  TestPeer& peer = add_peer(1);
  peer.start_handshake();

  loop.run_for(2s);
  set_store_available(true);
  loop.run_for(2s);
  EXPECT_EQ(state.sessions.find_record(1), nullptr);
  nodes[0].is_paused = false;
  loop.run_for(4s);
  EXPECT_EQ(nodes[0].tunnels[1].phase, proto::TUNNEL_PHASE_ACTIVE);
  EXPECT_EQ(peer.received_datagrams.size(), 1);

  frontends[1].is_paused = false;
  EXPECT_TRUE(wait_until_same_child(1, peer));
  EXPECT_EQ(peer.received_datagrams.size(), 2);
}

TEST_F(TunnelSessionTest, SuccessorRepeatsTheResponseUnderTheSameCondition) {
  const TestPeer& peer = connect_tunnel(1);
  nodes[0].is_paused = true;
  replace_controller();
  send_from_peer(peer.sent_datagrams.back());
  loop.run_for(1s);
  ASSERT_EQ(peer.received_datagrams.size(), 2);

  nodes[0].is_paused = false;
  loop.run_for(1s);
  ASSERT_EQ(peer.received_datagrams.size(), 3);
  EXPECT_EQ(peer.received_datagrams[2].payload, peer.received_datagrams[1].payload);
}

TEST_F(TunnelSessionTest, CopiesOfAHeldDatagramDoNotBlockLivenessChecks) {
  TestPeer& peer = connect_tunnel(1, {.child_lifetime_seconds = 10});
  ike::Datagram request = peer.sent_datagrams.back();
  nodes[0].is_paused = true;
  loop.run_for(11s);

  for (int count = 0; count < 50; ++count) {
    ++request.path.local.port;
    send_from_peer(request);
    loop.run_for(10ms);
  }

  EXPECT_FALSE(check_liveness(peer).empty());
}

TEST_F(TunnelSessionTest, SurvivesTakeoversAfterUnstoredLivenessChecksWithUniqueIvs) {
  TestPeer& peer = connect_tunnel(1);
  const Revision revision = state.sessions.find_entry(1)->mod_revision;
  std::set<std::uint64_t> ivs;
  for (int index = 1; index <= 600; ++index) {
    const Bytes response = check_liveness(peer);
    constexpr std::size_t iv_offset = ike::Header::size + 4;
    ASSERT_GT(response.size(), iv_offset + sizeof(std::uint64_t)) << index;
    ASSERT_TRUE(ivs.insert(read_big_endian<std::uint64_t>(&response[iv_offset])).second) << index;
    if (index % 200 == 0) replace_controller();
  }
  EXPECT_EQ(state.sessions.find_entry(1)->mod_revision, revision);

  peer.rekey_child();
  loop.run_for(100ms);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
  EXPECT_TRUE(wait_until_same_child(1, peer));
}

TEST_F(TunnelSessionTest, SuccessorRekeysAtTheStoredLifetimesWithoutAnyMessage) {
  const TestPeer& peer =
      connect_tunnel(1, {.child_lifetime_seconds = 100, .ike_lifetime_seconds = 150});
  loop.run_for(80s);
  replace_controller();
  loop.run_for(5s);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 0);
  loop.run_for(75s);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
  EXPECT_EQ(peer.count_events(EventKind::ike_sa_rekeyed), 1);
  loop.run_for(50s);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 2);
  EXPECT_TRUE(have_same_child(1, peer));
}

TEST_F(TunnelSessionTest, RekeysAnExpiringSaAfterTheNodeKnowsThePendingSpi) {
  TestPeer& peer = connect_tunnel(1);
  proto::TunnelStatus status = nodes[0].get_status(1);
  status.add_expiring_sa_ids(get_sa_set(0).child_sas(0).parameters().sa_id());
  nodes[0].broadcast_status(status);
  nodes[0].is_paused = peer.is_paused = true;
  loop.run_for(1s);
  EXPECT_EQ(peer.received_datagrams.size(), 2);

  nodes[0].is_paused = false;
  ASSERT_TRUE(loop.run_until([&] { return peer.received_datagrams.size() > 2; }, 1s));
  EXPECT_EQ(get_sa_set(0).pending_inbound_spis_size(), 1);

  peer.is_paused = false;
  nodes[0].broadcast_status(status);
  loop.run_for(1min);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
  EXPECT_TRUE(have_same_child(1, peer));
}

TEST_F(TunnelSessionTest, SilentNodeNeitherStopsLivenessResponsesNorTimesOutThePeer) {
  TestPeer& peer = connect_tunnel(1, {.child_lifetime_seconds = 100});
  nodes[0].is_paused = true;
  loop.run_for(10min);
  EXPECT_FALSE(check_liveness(peer).empty());
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 0);

  nodes[0].is_paused = false;
  loop.run_for(10s);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
  EXPECT_TRUE(have_same_child(1, peer));
}

TEST_F(TunnelSessionTest, FollowsThePeerEndpointThatTheNodeObserves) {
  const Endpoint endpoint{connect_tunnel(1).address, 61'000};
  proto::TunnelStatus status = nodes[0].get_status(1);
  *status.mutable_observed_peer() = to_proto(endpoint);
  nodes[0].broadcast_status(status);
  loop.run_for(10ms);
  EXPECT_EQ(to_endpoint(state.sessions.find_record(1)->peer()), endpoint);
  EXPECT_EQ(to_endpoint(get_sa_set(0).child_sas(0).peer()), endpoint);
}

TEST_F(TunnelSessionTest, FirstRetransmissionAvoidsAFrontendThatSendsNothing) {
  TestPeer& peer = connect_tunnel(1);
  proto::TunnelStatus status = nodes[0].get_status(1);
  status.set_is_peer_silent(true);
  loop.run_for(1min);
  frontends[1].is_paused = true;

  for (int check_index = 0; check_index < 30; ++check_index) {
    peer.received_datagrams.clear();
    nodes[0].broadcast_status(status);
    loop.run_for(1500ms);
    ASSERT_EQ(peer.received_datagrams.size(), 1U) << check_index;
  }
}

TEST_F(TunnelSessionTest, ChecksASilentPeerAndRemovesItsSasOnlyIfItIsDead) {
  TestPeer& peer = connect_tunnel(1);
  proto::TunnelStatus status = nodes[0].get_status(1);
  status.set_is_peer_silent(true);
  nodes[0].broadcast_status(status);
  loop.run_for(5min);
  EXPECT_EQ(peer.received_datagrams.size(), 3);
  EXPECT_TRUE(have_same_child(1, peer));

  peer.is_paused = true;
  nodes[0].broadcast_status(status);
  loop.run_for(5min);
  EXPECT_EQ(get_sa_set(0).child_sas_size(), 0);
  EXPECT_EQ(get_metric("ipsecgw_ike_events_total", "peer_unresponsive"), 1);
}

TEST_F(TunnelSessionTest, UnfinishedCommitContinuesOnTheTargetOfAFailover) {
  TestPeer& peer = connect_tunnel(1);
  nodes[0].is_paused = true;
  peer.rekey_child();
  loop.run_for(10ms);
  fail_node(0);
  seal_node(0);
  loop.run_for(10ms);
  EXPECT_TRUE(is_active_on(1, 1));

  loop.run_for(1s);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
  ASSERT_GE(get_sa_set(1).child_sas_size(), 1);
  EXPECT_EQ(get_sa_set(0).child_sas_size(), 1);
  for (const proto::ChildSa& child : get_sa_set(1).child_sas()) {
    EXPECT_EQ(child.parameters().origin().lineage(), state.placements.find_record(1)->lineage());
  }
}

TEST_F(TunnelSessionTest, ReplacesChildrenWithLostCountersAndNeverActivatesThemAgain) {
  const TestPeer& peer = connect_tunnel(1);
  const Spi lost_spi = get_sa_set(0).child_sas(0).parameters().inbound_spi();
  nodes[0].is_seal_delayed = true;
  fail_node(0);
  loop.run_for(10ms);
  set_owner_state(0, proto::OWNER_STATE_LOST);

  ASSERT_TRUE(wait_until_same_child(1, peer));
  EXPECT_FALSE(nodes[1].activation_epochs.contains(lost_spi));
  EXPECT_EQ(peer.count_events(EventKind::ike_sa_established), 1);
}

TEST_F(TunnelSessionTest, KeepsAChildWhoseHandshakeFollowsTheLoss) {
  create_tunnel(1);
  ASSERT_TRUE(wait_until_active_on(1, 0));
  fail_node(0);
  set_owner_state(0, proto::OWNER_STATE_LOST);
  TestPeer& peer = add_peer(1);
  peer.start_handshake();
  loop.run_for(1min);
  EXPECT_TRUE(have_same_child(1, peer));
  EXPECT_EQ(peer.received_datagrams.size(), 2);
}

TEST_F(TunnelSessionTest, ReplacesAChildWhoseLineageIsLostAfterItsHandshake) {
  create_tunnel(1);
  ASSERT_TRUE(wait_until_active_on(1, 0));
  nodes[0].is_seal_delayed = true;
  fail_node(0);
  TestPeer& peer = add_peer(1);
  peer.start_handshake();
  loop.run_for(100ms);
  set_owner_state(0, proto::OWNER_STATE_LOST);
  loop.run_for(1min);
  EXPECT_TRUE(have_same_child(1, peer));
  EXPECT_EQ(peer.count_events(EventKind::ike_sa_established), 1);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
}

// Without a target, the handshake has no lineage to name.
TEST_F(TunnelSessionTest, ReplacesAChildOnceThatIsNegotiatedWhileNoNodeIsActive) {
  create_tunnel(1);
  ASSERT_TRUE(wait_until_active_on(1, 0));
  set_owner_state(1, proto::OWNER_STATE_JOINING);
  fail_node(0);
  set_owner_state(0, proto::OWNER_STATE_LOST);
  TestPeer& peer = add_peer(1);
  peer.start_handshake();
  loop.run_for(100ms);
  set_owner_state(1, proto::OWNER_STATE_ACTIVE);
  loop.run_for(1min);
  EXPECT_TRUE(have_same_child(1, peer));
  // The handshake's two, the liveness check of a new lineage, the rekey and the deletion.
  EXPECT_EQ(peer.received_datagrams.size(), 5);
}

bool has_rekey_request(const TestPeer& peer) {
  return std::ranges::any_of(peer.received_datagrams, [](const ike::Datagram& datagram) {
    return ike::parse_header(datagram.payload)->exchange_type == ike::ExchangeType::create_child_sa;
  });
}

TEST_F(TunnelSessionTest, PacesTheReplacementOfLostChildren) {
  constexpr TunnelIndex tunnel_count = 100;
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) connect_tunnel(index);
  fail_node(0);
  set_owner_state(0, proto::OWNER_STATE_LOST);
  loop.run_for(ShardServices::ike_timeout_interval * tunnel_count / 2);
  const auto started_count = std::count_if(peers.begin(), peers.end(), has_rekey_request);
  EXPECT_GT(started_count, 0);
  EXPECT_LE(started_count, tunnel_count / 2);
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
    ASSERT_TRUE(wait_until_same_child(index, peers[index - 1])) << index;
  }
}

TEST_F(TunnelSessionTest, ReplacesTheLostChildOfTheBusiestTunnelFirst) {
  constexpr TunnelIndex tunnel_count = 2 * MoveLimiter::max_recovery_count + 1;
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) connect_tunnel(index);
  proto::TrafficRecord traffic;
  proto::TunnelTraffic& totals = *traffic.add_tunnels();
  totals.set_tunnel_index(tunnel_count);
  totals.set_tunnel_uid(state.tunnels.find_record(tunnel_count)->uid());
  totals.set_inbound_packets(1);
  put_record(state.traffic, 0U, traffic);
  fail_node(0);
  set_owner_state(0, proto::OWNER_STATE_LOST);
  ASSERT_TRUE(loop.run_until([&] { return has_rekey_request(peers.back()); }, 1s));
  EXPECT_LT(std::count_if(peers.begin(), peers.end(), has_rekey_request), tunnel_count / 5);
}

TEST_F(TunnelSessionTest, ClosesTheSasIfThePeerRefusesTheRekeyOfAnExpiredOne) {
  TestPeer& peer = connect_tunnel(1);
  peer.policy.esp.ciphers = {ike::Cipher::aes_128_cbc};
  proto::TunnelStatus status = nodes[0].get_status(1);
  status.add_expiring_sa_ids(get_sa_set(0).child_sas(0).parameters().sa_id());
  nodes[0].broadcast_status(status);
  loop.run_for(1s);
  EXPECT_TRUE(have_same_child(1, peer));
  status.add_expired_sa_ids(status.expiring_sa_ids(0));
  nodes[0].broadcast_status(status);
  loop.run_for(1s);
  EXPECT_TRUE(peer.session.is_empty());
}

TEST_F(TunnelSessionTest, ChangeOfFrontendGroupDeletesTheSasThroughTheFormerGroup) {
  const TestPeer& peer = connect_tunnel(1);
  proto::NetworkRecord record = *state.networks.find_record(vni);
  record.set_frontend_group("west");
  put_record(state.networks, vni, record);

  loop.run_for(1s);

  EXPECT_FALSE(peer.session.is_established());
  EXPECT_EQ(get_sa_set(0).child_sas_size(), 0);
}

TEST_F(TunnelSessionTest, SuccessorDeletesTheSasOfTheFormerGroup) {
  const TestPeer& peer = connect_tunnel(1);
  proto::NetworkRecord record = *state.networks.find_record(vni);
  record.set_frontend_group("west");
  put_record(state.networks, vni, record);
  replace_controller();
  loop.run_for(1s);

  EXPECT_FALSE(peer.session.is_established());
  EXPECT_EQ(get_sa_set(0).child_sas_size(), 0);
}

TEST_F(TunnelSessionTest, SuccessorAnswersNoLivenessCheckThroughTheFormerGroup) {
  TestPeer& peer = connect_tunnel(1);
  proto::SessionRecord session = *state.sessions.find_record(1);
  session.clear_frontend_group();  // The successor then does not end the IKE SA itself.
  put_record(state.sessions, TunnelIndex{1}, session);
  proto::NetworkRecord record = *state.networks.find_record(vni);
  record.set_frontend_group("west");
  put_record(state.networks, vni, record);
  replace_controller();
  loop.run_for(1s);

  ASSERT_TRUE(peer.session.is_established());
  EXPECT_EQ(check_liveness(peer), Bytes());
}

}  // namespace
}  // namespace ipsecgw
