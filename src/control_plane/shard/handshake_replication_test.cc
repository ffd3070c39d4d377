#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control_plane/shard/half_open_table.h"
#include "control_plane/shard/handshake_claims.h"
#include "control_plane/shard/testing/shard_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Controller 1 is the origin. Controller 0 is the backup, and runs the tunnels.
struct HandshakeReplicationTest : ::testing::Test, ShardCluster {
  HandshakeReplicationTest() {
    ingress_controller = add_controller();
    grant_shard(unused_shard_index, ingress_controller);
    create_tunnel(1);
    loop.run_for(10ms);
  }

  // Returns a peer that has received the IKE_SA_INIT response, and has not handled it.
  TestPeer& run_sa_init() {
    TestPeer& peer = add_peer(1);
    peer.is_paused = true;
    peer.start_handshake();
    EXPECT_TRUE(loop.run_until([&] { return !peer.received_datagrams.empty(); }, 500ms));
    peer.is_paused = false;
    return peer;
  }

  void send_auth_request(TestPeer& peer, std::size_t controller) {
    ingress_controller = controller;
    peer.handle_datagram(ike::Datagram(peer.received_datagrams.front()));
    loop.run_for(500ms);
  }

  double count_copies() { return get_metric("ipsecgw_ike_handshake_copies"); }
};

TEST_F(HandshakeReplicationTest, ResponseWaitsForTheCopyFromWhichTheBackupContinues) {
  network.set_delivery_policy([](const Member&, const Member&, const auto& message) {
    return std::vector<Duration>{message.shard_message().has_handshake_copy() ? 20ms : 1ms};
  });
  const Revision revision = state.get_revision();
  TestPeer& peer = run_sa_init();
  EXPECT_EQ(count_copies(), 1);
  EXPECT_EQ(state.get_revision(), revision);

  controllers[1].reset();
  grant_shard(unused_shard_index, 0);
  send_auth_request(peer, 0);
  EXPECT_TRUE(wait_until_same_child(1, peer));
  // The origin may have given the first child's keys to a worker, in a history that the store has
  // lost.
  EXPECT_EQ(peer.count_events(ike::EventKind::child_rekeyed), 1);
  EXPECT_EQ(peer.count_events(ike::EventKind::ike_sa_established), 1);
  EXPECT_EQ(count_copies() + get_metric("ipsecgw_ike_half_open_sas"), 0);
}

TEST_F(HandshakeReplicationTest, KnownIssueBackupAcknowledgesAnUnusableChild) {
  TestPeer& peer = run_sa_init();
  controllers[1].reset();
  grant_shard(unused_shard_index, 0);

  send_auth_request(peer, 0);

  ASSERT_TRUE(wait_until_same_child(1, peer));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(peer.count_events(ike::EventKind::child_rekeyed), 0),
                          "child_rekeyed");
}

TEST_F(HandshakeReplicationTest, OriginThatHasHandedItsShardsOverFinishesItsHandshake) {
  TestPeer& peer = run_sa_init();
  controllers[0]->state.shard_holders.set_candidates(
      {controllers[1]->transport->get_local_member().incarnation});
  grant_shard(unused_shard_index, 0);

  send_auth_request(peer, 0);

  EXPECT_TRUE(wait_until_same_child(1, peer));
  EXPECT_EQ(peer.count_events(ike::EventKind::child_rekeyed), 0);
}

TEST_F(HandshakeReplicationTest, DeadBackupCostsNoRetransmission) {
  controllers[0].reset();
  EXPECT_EQ(run_sa_init().sent_datagrams.size(), 1);
}

TEST_F(HandshakeReplicationTest, LateDuplicatesGiveTheKeysToNoSecondSession) {
  proto::ControlMessage copy;
  network.set_delivery_policy([&](const Member&, const Member&, const auto& message) {
    if (message.shard_message().has_handshake_copy()) copy = message;
    return std::vector<Duration>{100us};
  });
  TestPeer& peer = run_sa_init();
  peer.policy.remote_id = ike::Identity::parse("192.0.2.1").value();
  send_auth_request(peer, 1);
  ASSERT_NE(state.sessions.find_record(1), nullptr);
  const ike::Datagram auth_request = peer.sent_datagrams.at(1);
  peer.run_step(&ike::Session::delete_all_sas);
  loop.run_for(1min);
  controllers[1].reset();
  grant_shard(unused_shard_index, 0);
  ingress_controller = 0;
  const auto send_duplicates = [&] {
    observer.transport->send_to_controllers(proto::ControlMessage(copy));
    loop.run_for(10ms);
    EXPECT_EQ(count_copies(), 1);
    send_from_peer(auth_request);
    loop.run_for(1s);
    EXPECT_EQ(count_copies(), 0);
  };

  send_duplicates();
  EXPECT_TRUE(state.sessions.find_record(1)->local_ike_spis().empty());

  mark_tunnel_deleted(1);
  create_tunnel(2, {.peer_id = "office-1.example"});
  loop.run_for(1min);
  send_duplicates();
  EXPECT_EQ(state.sessions.find_record(2), nullptr);
}

TEST_F(HandshakeReplicationTest, CopiesAreBoundedSharedBetweenSourcesAndExpire) {
  constexpr std::size_t max_entry_count = 4;
  HandshakeCopies copies(observer.context, max_entry_count, /*entry_lifetime=*/30s);
  ike::Datagram request = run_sa_init().sent_datagrams.front();
  const auto add_copy = [&](std::string_view source) {
    request.path.remote.address = IpAddress::parse(source).value();
    const auto half_open_sa = ike::HalfOpenSa::create(
        ike::screen_sa_init(request, {}, std::nullopt).value(), 1, observer.random);
    proto::HandshakeCopy copy;
    copy.set_half_open_sa(copy_to_string(half_open_sa->serialize_state()));
    copy.set_handshake_number(1);
    copies.handle_copy(copy);
    return half_open_sa->get_local_spi();
  };

  for (std::size_t count = 0; count < 2 * max_entry_count; ++count) add_copy("198.19.0.1");
  const ike::IkeSpi spi = add_copy("198.19.0.2");
  add_copy("198.19.0.1");
  EXPECT_EQ(copies.get_entry_count(), max_entry_count);
  EXPECT_TRUE(copies.take_over_handshake(spi).has_value());

  loop.run_for(30s);
  copies.remove_expired_copies();
  EXPECT_EQ(copies.get_entry_count(), 0);
}

// The origin is deposed but running, and the peer can sign any number of IKE_AUTH requests.
struct TwoHoldersTest : HandshakeReplicationTest {
  TwoHoldersTest() {
    network.set_delivery_policy([this](const Member&, const Member&, const auto& message) {
      if (message.shard_message().has_handshake_copy()) copy = message;
      return std::vector<Duration>{100us};
    });
  }

  void start_handshake() {
    loop.run_for(100ms);
    peer = &run_sa_init();
    peer->is_paused = true;
    half_open_session = peer->session;
    grant_shard(unused_shard_index, 0);
    loop.run_for(10ms);
  }

  void send_request(TunnelIndex index, std::size_t controller, bool names_gateway_id = true) {
    const proto::TunnelRecord& tunnel = *state.tunnels.find_record(index);
    peer->policy.local_id = ike::Identity::from_proto(tunnel.peer_id());
    peer->policy.remote_id =
        ike::Identity::parse(names_gateway_id ? tunnel.gateway_id() : "192.0.2.1").value();
    peer->session = half_open_session;
    ingress_controller = controller;
    peer->run_step(&ike::Session::handle_datagram, peer->received_datagrams.front());
  }

  void delete_first_tunnel_and_repeat_copy() {
    peer->session = ike::Session();  // Ends its retransmissions.
    loop.run_for(500ms);
    EXPECT_NE(state.sessions.find_record(1), nullptr);
    mark_tunnel_deleted(1);
    loop.run_for(500ms);
    EXPECT_EQ(count_sessions(), 0);
    observer.transport->send_message(controllers[0]->transport->get_local_member().incarnation,
                                     proto::ControlMessage(copy));
    loop.run_for(1ms);
    EXPECT_EQ(count_copies(), 1);
  }

  [[nodiscard]] std::size_t count_sessions() const { return state.sessions.get_entries().size(); }

  proto::ControlMessage copy;
  TestPeer* peer = nullptr;
  ike::Session half_open_session;
};

TEST_F(TwoHoldersTest, ConcurrentRequestsForTwoTunnelsYieldOneSession) {
  create_tunnel(2);
  start_handshake();
  send_request(1, /*controller=*/1);
  send_request(2, /*controller=*/0);
  loop.run_for(10s);
  EXPECT_EQ(count_sessions(), 1);
}

TEST_F(TwoHoldersTest, RequestForASecondTunnelIsDroppedAfterTheFirstIsDeleted) {
  create_tunnel(2);
  start_handshake();
  send_request(1, /*controller=*/1);
  delete_first_tunnel_and_repeat_copy();
  send_request(2, /*controller=*/0);
  loop.run_for(10s);
  EXPECT_EQ(count_sessions(), 0);
}

TEST_F(TwoHoldersTest, RequestForADeletedTunnelReachesNoOtherWithItsCredential) {
  create_tunnel(2, {.peer_id = "office-1.example"});
  start_handshake();
  send_request(1, /*controller=*/1);
  delete_first_tunnel_and_repeat_copy();
  ingress_controller = 0;
  send_from_peer(peer->sent_datagrams.at(1));
  loop.run_for(10s);
  EXPECT_EQ(get_metric("ipsecgw_ike_half_open_sas"), 1);
  EXPECT_EQ(count_sessions(), 0);
}

TEST_F(TwoHoldersTest, TunnelThatBecomesACandidateByADeletionDoesNotGetTheKeys) {
  constexpr TunnelIndex last_index = TunnelDirectory::max_candidates_per_tenant + 1;
  for (TunnelIndex index = 2; index < last_index; ++index) {
    create_tunnel(index, {.peer_id = "office-1.example", .psk = fmt::format("key {:016}", index)});
  }
  create_tunnel(last_index, {.peer_id = "office-1.example"});
  start_handshake();
  send_request(1, /*controller=*/1, /*names_gateway_id=*/false);
  delete_first_tunnel_and_repeat_copy();
  ingress_controller = 0;
  send_from_peer(peer->sent_datagrams.at(1));
  loop.run_for(10s);
  EXPECT_EQ(count_sessions(), 0);
}

TEST_F(TwoHoldersTest, BackupCompletesAHandshakeWhoseOriginDiedDuringItsClaim) {
  start_handshake();
  const Revision revision = state.get_revision();
  send_request(1, /*controller=*/1);
  ASSERT_TRUE(loop.run_until([&] { return state.get_revision() > revision; }, 100ms));
  controllers[1].reset();
  ingress_controller = 0;
  peer->is_paused = false;
  send_from_peer(peer->sent_datagrams.at(1));
  loop.run_for(500ms);
  EXPECT_TRUE(wait_until_same_child(1, *peer));
}

TEST_F(TwoHoldersTest, BackupThatHasReleasedAHandshakeDoesNotTakeItOver) {
  create_tunnel(2);
  start_handshake();
  set_store_reachable(1, false);
  send_request(1, /*controller=*/1);
  delete_first_tunnel_and_repeat_copy();
  send_request(2, /*controller=*/0);
  loop.run_for(10s);
  EXPECT_EQ(count_sessions(), 0);
}

TEST_F(TwoHoldersTest, BackupThatHasTakenAHandshakeOverDoesNotReleaseIt) {
  create_tunnel(2);
  start_handshake();
  set_store_reachable(1, false);
  send_request(1, /*controller=*/0);
  delete_first_tunnel_and_repeat_copy();
  send_request(2, /*controller=*/1);
  loop.run_for(10s);
  EXPECT_EQ(count_sessions(), 0);
}

enum class StoreState : std::uint8_t { running, just_failed, failed };

struct StoreOutageHandshakeTest : HandshakeReplicationTest,
                                  ::testing::WithParamInterface<StoreState> {
  StoreOutageHandshakeTest() {
    for (const std::size_t index : {0, 1}) {
      if (GetParam() == StoreState::running) break;
      set_store_reachable(index, false);
      controllers[index]->context.is_store_reachable = GetParam() == StoreState::just_failed;
      controllers[index]->store.set_call_policy(
          [] { return MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 5s}; });
    }
    for (const std::size_t index : {0, 1}) {
      controllers[index]->host->set_peers(
          {controllers[1 - index]->transport->get_local_member().incarnation});
    }
  }
};

TEST_P(StoreOutageHandshakeTest, EachRestartOfADeviceReplacesItsIkeSa) {
  TestPeer& peer = add_peer(1);
  for (std::size_t count = 1; count <= 6; ++count) {
    peer.session = {};
    peer.start_handshake();
    loop.run_for(10s);  // The previous child SA lingers.

    ASSERT_TRUE(have_same_child(1, peer)) << count;
    ASSERT_EQ(controllers[0]->state.sessions.find_record(1)->local_ike_spis_size(), 1) << count;
  }
}

INSTANTIATE_TEST_SUITE_P(StoreStates, StoreOutageHandshakeTest,
                         ::testing::Values(StoreState::running, StoreState::just_failed,
                                           StoreState::failed));

TEST_F(HandshakeReplicationTest, KnownIssueHandshakeStallsIfItsBackupFailsWithTheStore) {
  TestPeer& peer = run_sa_init();
  controllers[0].reset();
  grant_shards(1);
  set_store_reachable(1, false);

  send_auth_request(peer, 1);
  loop.run_for(10s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(have_same_child(1, peer)), "have_same_child");
}

TEST_F(HandshakeReplicationTest, WrongKeyCausesNoClaim) {
  TestPeer& peer = run_sa_init();
  peer.policy.psk.front() ^= 1U;
  send_auth_request(peer, 1);
  EXPECT_EQ(peer.count_events(ike::EventKind::authentication_failed), 1);
  EXPECT_TRUE(state.handshake_claims.get_entries().empty());
}

TEST_F(HandshakeReplicationTest, LostClaimCostsNoRetransmission) {
  TestPeer& peer = run_sa_init();
  controllers[1]->store.set_call_policy([is_first_call = true]() mutable {
    using CallBehavior = MemoryStoreClient::CallBehavior;
    return std::exchange(is_first_call, false)
               ? CallBehavior{.is_request_lost = true, .timeout = 10ms}
               : CallBehavior{};
  });
  send_auth_request(peer, 1);
  EXPECT_TRUE(have_same_child(1, peer));
  EXPECT_EQ(peer.sent_datagrams.size(), 2);
}

}  // namespace
}  // namespace ipsecgw
