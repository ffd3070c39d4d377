#include "control_plane/shard/ike_router.h"

#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {
namespace {

IpAddress make_source_address(std::size_t index) {
  return IpAddress::parse(fmt::format("198.19.{}.{}", index / 256, index % 256)).value();
}

using ike::EventKind;

// Controller 1 receives the datagrams, and controller 0 runs the shards.
struct IkeRouterTest : ::testing::Test, ShardCluster {
  IkeRouterTest() { ingress_controller = add_controller(); }

  // Returns the tunnel whose stored session has the peer's handshake, or 0.
  TunnelIndex run_handshake(TestPeer& peer) {
    loop.run_for(10ms);
    peer.start_handshake();
    const auto find_tunnel = [&]() -> TunnelIndex {
      for (const auto& [index, entry] : state.sessions.get_entries()) {
        if (to_endpoint(entry.record.peer()).address == peer.address) return index;
      }
      return 0;
    };
    loop.run_until([&] { return find_tunnel() != 0; }, peer.policy.retransmission_timeout / 2);
    return find_tunnel();
  }

  // Such a peer names the gateway by its address, as most devices do by default.
  TestPeer& add_peer_without_gateway_id(TunnelIndex index) {
    TestPeer& peer = add_peer(index);
    peer.policy.remote_id = ike::Identity::parse("192.0.2.1").value();
    return peer;
  }

  double count_refusals(std::string_view reason) {
    return get_metric("ipsecgw_ike_refused_messages_total", reason);
  }

  // Sends count IKE_SA_INIT requests that no IKE_AUTH follows.
  void abandon_handshakes(std::size_t count) {
    TestPeer& peer = add_peer(1);
    peer.is_paused = true;
    peer.policy.max_transmission_count = 1;
    peer.start_handshake();
    ike::Datagram request = peer.sent_datagrams.back();
    for (ike::IkeSpi spi = 1; spi < count; ++spi) {
      request.path.local.address = make_source_address(spi);
      write_big_endian(request.payload.data(), spi);
      send_from_peer(request);
    }
    loop.run_for(10ms);
  }

  // Sends count requests with a valid cookie from one new address. Requires that cookies are due.
  void flood_from_new_address(std::size_t count) {
    TestPeer& peer = add_peer(1);
    peer.is_paused = true;
    peer.start_handshake();
    loop.run_for(1ms);
    peer.is_paused = false;
    peer.handle_datagram(ike::Datagram(peer.received_datagrams.at(0)));
    peer.is_paused = true;
    ike::Datagram request = peer.sent_datagrams.at(1);
    for (std::size_t index = 1; index < count; ++index) {
      ++request.path.local.port;
      send_from_peer(request);
    }
  }
};

TEST_F(IkeRouterTest, GatewayIdSelectsAmongTunnelsWithEqualCredentials) {
  for (const TunnelIndex index : {1, 2}) create_tunnel(index, {.peer_id = "192.168.1.1"});
  EXPECT_EQ(run_handshake(add_peer(2)), 2);
  EXPECT_EQ(run_handshake(add_peer(1)), 1);
  EXPECT_EQ(run_handshake(add_peer_without_gateway_id(1)), 0);
  EXPECT_EQ(count_refusals("authentication_failed"), 1);
}

TEST_F(IkeRouterTest, CompletesHandshakeWhoseAuthRequestReachesAnotherController) {
  create_tunnel(1);
  loop.run_for(10ms);
  TestPeer& peer = add_peer(1);
  peer.start_handshake();
  ASSERT_TRUE(loop.run_until([&] { return get_metric("ipsecgw_ike_half_open_sas") == 1; }, 1s));
  ingress_controller = 0;
  EXPECT_TRUE(wait_until_same_child(1, peer));
}

TEST_F(IkeRouterTest, PskSelectsAmongTunnelsWithEqualPeerIds) {
  for (const TunnelIndex index : {1, 2, 3}) {
    create_tunnel(index, {.peer_id = "192.168.1.1", .psk = fmt::format("key {}", index)});
  }
  EXPECT_EQ(run_handshake(add_peer_without_gateway_id(2)), 2);
}

TEST_F(IkeRouterTest, OlderTunnelsOfOtherTenantsCannotLockOutAPeer) {
  TunnelIndex index = 0;
  for (const char* tenant : {"abc", "globex"}) {
    for (std::size_t count = 0; count <= TunnelDirectory::max_candidates_per_tenant; ++count) {
      create_tunnel(++index, {.peer_id = "192.168.1.1", .psk = "other key", .tenant = tenant});
    }
  }
  create_tunnel(++index, {.peer_id = "192.168.1.1"});
  EXPECT_EQ(run_handshake(add_peer_without_gateway_id(index)), index);
}

TEST_F(IkeRouterTest, NewerTunnelsWithThePeerIdCannotLockOutAnOlderOne) {
  constexpr TunnelIndex oldest_index = TunnelDirectory::max_candidates_per_tenant + 1;
  for (TunnelIndex index = oldest_index; index >= 1; --index) {
    create_tunnel(index, {.peer_id = "192.168.1.1", .psk = fmt::format("key {}", index)});
  }
  EXPECT_EQ(run_handshake(add_peer_without_gateway_id(oldest_index)), oldest_index);
  EXPECT_EQ(run_handshake(add_peer_without_gateway_id(1)), 0);
  EXPECT_EQ(run_handshake(add_peer(1)), 1);
}

TEST_F(IkeRouterTest, AnswersWrongCredentialsWithAuthenticationFailed) {
  create_tunnel(1);
  create_tunnel(2);
  add_peer(1).policy.psk.push_back('x');
  add_peer(1).policy.local_id = ike::Identity::parse("office-2.example").value();
  add_peer_without_gateway_id(1).policy.local_id = ike::Identity::parse("unknown.example").value();
  for (TestPeer& peer : peers) {
    EXPECT_EQ(run_handshake(peer), 0);
    EXPECT_EQ(peer.count_events(EventKind::authentication_failed), 1);
  }
  EXPECT_TRUE(state.sessions.get_entries().empty());
}

TEST_F(IkeRouterTest, RefusesAPeerThatReachedAnotherFrontendGroup) {
  proto::NetworkRecord record = *state.networks.find_record(vni);
  record.set_frontend_group("other");
  put_record(state.networks, vni, record);
  create_tunnel(1);
  EXPECT_EQ(run_handshake(add_peer(1)), 0);
  EXPECT_EQ(count_refusals("authentication_failed"), 1);
}

TEST_F(IkeRouterTest, LateDuplicateOfAHandOffCreatesNoSa) {
  proto::ControlMessage hand_off;
  network.set_delivery_policy([&](const Member&, const Member&, const auto& message) {
    if (!hand_off.has_shard_message() && message.has_shard_message()) hand_off = message;
    return std::vector<Duration>{100us};
  });
  const auto count_sas_after_duplicate = [&] {
    observer.transport->send_to_controllers(hand_off);
    loop.run_for(10s);
    return nodes[0].tunnels[1].command.sa_set().child_sas_size();
  };
  create_tunnel(1);
  // More handshakes than a stored session can list.
  for (int count = 0; count < 20; ++count) {
    TestPeer& peer = add_peer(1);
    ASSERT_EQ(run_handshake(peer), 1);
    ASSERT_EQ(count_sas_after_duplicate(), 1);
    peer.run_step(&ike::Session::delete_all_sas);
    loop.run_for(1min);
    ASSERT_EQ(count_sas_after_duplicate(), 0);
  }
  replace_controller();
  EXPECT_EQ(count_sas_after_duplicate(), 0);

  mark_tunnel_deleted(1);
  loop.run_for(1s);
  create_tunnel(1);
  EXPECT_EQ(count_sas_after_duplicate(), 0);
}

TEST_F(IkeRouterTest, HandshakeStaysBoundToItsTunnelAfterTheTunnelIsReplaced) {
  create_tunnel(1);
  controllers[0].reset();
  TestPeer& peer = add_peer_without_gateway_id(1);
  ASSERT_EQ(run_handshake(peer), 0);
  mark_tunnel_deleted(1);
  create_tunnel(2, {.peer_id = "office-1.example"});
  grant_shards(add_controller());
  loop.run_for(10s);
  EXPECT_GT(peer.sent_datagrams.size(), 3);
  EXPECT_TRUE(state.sessions.get_entries().empty());
}

TEST_F(IkeRouterTest, LaggingMirrorCostsNoRetransmission) {
  controllers[0]->store.set_watch_delay(50ms);
  create_tunnel(1);
  TestPeer& peer = add_peer(1);
  ASSERT_EQ(run_handshake(peer), 1);
  ASSERT_TRUE(wait_until_same_child(1, peer));

  controllers[0]->store.set_watch_delay(1ms);
  controllers[1]->store.set_watch_delay(50ms);
  peer.run_step(&ike::Session::rekey_ike_sa);
  loop.run_for(20ms);
  ASSERT_EQ(peer.count_events(EventKind::ike_sa_rekeyed), 1);
  peer.rekey_child();
  loop.run_for(200ms);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
}

TEST_F(IkeRouterTest, LaggingMirrorCausesNoAuthenticationFailure) {
  controllers[1]->store.set_watch_delay(50ms);
  create_tunnel(1);
  EXPECT_EQ(run_handshake(add_peer(1)), 1);
}

TEST_F(IkeRouterTest, RepeatsTheSaInitResponseFromOneEntry) {
  create_tunnel(1);
  abandon_handshakes(1);
  send_from_peer(peers[0].sent_datagrams.back());
  loop.run_for(10ms);
  ASSERT_EQ(peers[0].received_datagrams.size(), 2);
  EXPECT_EQ(peers[0].received_datagrams[0].payload, peers[0].received_datagrams[1].payload);
  EXPECT_EQ(get_metric("ipsecgw_ike_half_open_sas"), 1);
}

TEST_F(IkeRouterTest, RequiresCookiesUnderLoadAndExpiresAbandonedHandshakes) {
  create_tunnel(1);
  abandon_handshakes(HalfOpenTable::cookie_threshold + 10);
  EXPECT_EQ(count_refusals("cookie_required"), 10);

  EXPECT_EQ(run_handshake(add_peer(1)), 1);
  loop.run_for(10ms);
  EXPECT_EQ(get_metric("ipsecgw_ike_half_open_sas"), HalfOpenTable::cookie_threshold);
  loop.run_for(HalfOpenTable::entry_lifetime + 1s);
  EXPECT_EQ(get_metric("ipsecgw_ike_half_open_sas"), 0);
}

TEST_F(IkeRouterTest, PeerWhoseCookieArrivesAfterTheLoadHasEndedAuthenticates) {
  create_tunnel(1);
  abandon_handshakes(HalfOpenTable::cookie_threshold);
  loop.run_for(HalfOpenTable::entry_lifetime - 500ms);
  TestPeer& peer = add_peer(1);
  peer.is_paused = true;
  peer.start_handshake();
  ASSERT_TRUE(loop.run_until([&] { return peer.received_datagrams.size() == 3; }, 5s));

  peer.is_paused = false;
  for (const auto& response : std::exchange(peer.received_datagrams, {})) {
    peer.handle_datagram(response);
  }
  loop.run_for(500ms);

  EXPECT_EQ(count_refusals("authentication_failed"), 0);
  EXPECT_TRUE(peer.session.is_established());
}

// The parameter is the time from the cookie to the end of its minute.
struct CookieRaceTest : IkeRouterTest, testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(, CookieRaceTest, testing::Values(50s, 100ms));

TEST_P(CookieRaceTest, PeerThatAnotherControllerAskedForACookieAuthenticates) {
  const auto idle_controller = add_controller();
  create_tunnel(1);
  loop.run_for(2min - loop.get_wall_time().time_since_epoch() % 1min - GetParam());
  abandon_handshakes(HalfOpenTable::cookie_threshold);
  TestPeer& peer = add_peer(1);
  peer.is_paused = true;
  peer.start_handshake();
  ingress_controller = idle_controller;
  ASSERT_TRUE(loop.run_until([&] { return peer.received_datagrams.size() == 2; }, 5s));

  peer.is_paused = false;
  for (const auto& response : std::exchange(peer.received_datagrams, {})) {
    peer.handle_datagram(response);
  }
  loop.run_for(500ms);

  EXPECT_EQ(peer.count_events(EventKind::authentication_failed), 0);
  EXPECT_TRUE(peer.session.is_established());
}

TEST_F(IkeRouterTest, BoundsHalfOpenSasThatHaveValidCookiesAndStillAdmitsAnotherSource) {
  create_tunnel(1);
  abandon_handshakes(HalfOpenTable::cookie_threshold);
  constexpr std::size_t source_limit = HalfOpenTable::max_source_entry_count;

  flood_from_new_address(source_limit + 10);
  loop.run_for(10ms);
  EXPECT_EQ(count_refusals("source_limit"), 10);

  for (std::size_t count = source_limit; count < HalfOpenTable::max_entry_count;
       count += source_limit) {
    flood_from_new_address(source_limit);
  }
  ASSERT_TRUE(loop.run_until([&] { return count_refusals("half_open_limit") > 0; }, 1ms));
  EXPECT_EQ(get_metric("ipsecgw_ike_half_open_sas"), HalfOpenTable::max_entry_count);
  EXPECT_EQ(run_handshake(add_peer(1)), 1);
}

TEST_F(IkeRouterTest, CountsMalformedMessagesAndBoundsThoseWithUnknownSpis) {
  ike::Datagram datagram = connect_tunnel(1).sent_datagrams.back();
  write_big_endian<ike::IkeSpi>(&datagram.payload[sizeof(ike::IkeSpi)], 1);
  for (std::size_t count = 0; count <= IkeRouter::max_deferred_count; ++count)
    send_from_peer(datagram);
  datagram.payload.pop_back();
  send_from_peer(datagram);
  loop.run_for(1ms);
  EXPECT_EQ(count_refusals("malformed"), 1);
  EXPECT_EQ(count_refusals("no_session"), 1);
  loop.run_for(1s);
  EXPECT_EQ(count_refusals("no_session"), IkeRouter::max_deferred_count + 1);
}

}  // namespace
}  // namespace ipsecgw
