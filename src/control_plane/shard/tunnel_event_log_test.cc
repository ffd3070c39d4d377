#include "control_plane/shard/tunnel_event_log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/message.h"
#include "control_plane/shard/testing/shard_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Controller 1 receives the datagrams, and controller 0 runs the shards.
struct TunnelEventLogTest : ::testing::Test, ShardCluster {
  TunnelEventLogTest() { ingress_controller = add_controller(); }

  std::vector<std::string> list_events(TunnelIndex index) {
    loop.run_for(4 * TunnelEventLog::write_interval);
    std::vector<std::string> lines;
    if (const auto* record = state.tunnel_events.find_record(index)) {
      for (const proto::TunnelEvent& event : record->events()) {
        lines.push_back(fmt::format("{} {}: {}", event.count(), event.kind(), event.message()));
      }
    }
    return lines;
  }

  // Returns the peer's address.
  std::string connect_with_wrong_key(TunnelIndex index, bool sends_gateway_id) {
    TestPeer& peer = add_peer(index);
    peer.policy.psk.push_back('x');
    if (!sends_gateway_id) peer.policy.remote_id = ike::Identity::parse("192.0.2.1").value();
    loop.run_for(10ms);
    peer.start_handshake();
    return peer.address.to_string();
  }

  // Returns a request from first_peer_address, whose peer only records the responses.
  ike::Datagram make_sa_init_request(TunnelIndex index) {
    add_peer(index).is_paused = true;
    ike::Datagram request = connect_tunnel(9).sent_datagrams.front();
    request.path.local.address = peers.front().address;
    return request;
  }

  static constexpr const char* first_peer_address = "198.18.0.1";
};

TEST_F(TunnelEventLogTest, TunnelWithoutFailuresHasNoRecord) {
  connect_tunnel(1);
  EXPECT_THAT(list_events(1), IsEmpty());
}

TEST_F(TunnelEventLogTest, ShowsAddressOnlyOfPeerThatSentGatewayId) {
  for (const TunnelIndex index : {1, 2}) create_tunnel(index);
  const std::string first_address = connect_with_wrong_key(1, /*sends_gateway_id=*/true);
  const std::string second_address = connect_with_wrong_key(2, /*sends_gateway_id=*/false);
  EXPECT_THAT(list_events(1), ElementsAre(AllOf(HasSubstr("wrong_key"), HasSubstr(first_address))));
  EXPECT_THAT(list_events(2),
              ElementsAre(AllOf(HasSubstr("wrong_key"), Not(HasSubstr(second_address)))));
}

TEST_F(TunnelEventLogTest, WrongKeyIsRecordedForEachWaitingTunnelWithThePeerId) {
  for (const TunnelIndex index : {1, 2}) create_tunnel(index, {.peer_id = "192.168.1.1"});
  connect_tunnel(3, {.peer_id = "192.168.1.1"});

  const std::string address = connect_with_wrong_key(2, /*sends_gateway_id=*/false);

  for (const TunnelIndex index : {1, 2}) {
    EXPECT_THAT(list_events(index),
                ElementsAre(AllOf(HasSubstr("wrong_key"), Not(HasSubstr(address)))));
  }
  EXPECT_THAT(list_events(3), IsEmpty());
  EXPECT_EQ(get_metric("ipsecgw_ike_refused_messages_total", "authentication_failed"), 1);
}

TEST_F(TunnelEventLogTest, AmbiguityIsRecordedOnlyForTheTunnelsThatHaveTheKey) {
  for (const TunnelIndex index : {1, 2}) create_tunnel(index, {.peer_id = "192.168.1.1"});
  create_tunnel(3, {.peer_id = "192.168.1.1", .psk = "another pre-shared key"});
  TestPeer& peer = add_peer(2);
  peer.policy.remote_id = ike::Identity::parse("192.0.2.1").value();

  peer.start_handshake();

  for (const TunnelIndex index : {1, 2}) {
    EXPECT_THAT(list_events(index), ElementsAre(HasSubstr("ambiguous_identity")));
  }
  EXPECT_THAT(list_events(3), IsEmpty());
}

TEST_F(TunnelEventLogTest, UnknownIdentityIsRecordedForTheTunnelWithTheSourceAddress) {
  create_tunnel(1, {.peer_id = first_peer_address});
  create_tunnel(2);
  TestPeer& peer = add_peer(1);
  peer.policy.local_id = ike::Identity::parse("192.168.1.1").value();
  peer.policy.remote_id = ike::Identity::parse("192.0.2.1").value();

  peer.start_handshake();

  EXPECT_THAT(list_events(1),
              ElementsAre(AllOf(HasSubstr("identity_mismatch"), Not(HasSubstr("192.168.1.1")))));
  EXPECT_THAT(list_events(2), IsEmpty());
}

TEST_F(TunnelEventLogTest, UnimplementedAlgorithmsAreRecordedForTheTunnelWithTheSourceAddress) {
  create_tunnel(1, {.peer_id = first_peer_address});
  ike::Datagram request = make_sa_init_request(1);
  // The peer offers only group 5.
  ike::Payloads payloads = ike::parse_plain_message(request.payload).value();
  for (ike::Proposal& proposal : payloads.proposals) proposal.groups = {ike::DhGroup{5}};
  request.payload = ike::encode_plain_message(ike::parse_header(request.payload).value(), payloads);

  send_from_peer(request);

  EXPECT_THAT(list_events(1), ElementsAre(HasSubstr("NO_PROPOSAL_CHOSEN")));
}

TEST_F(TunnelEventLogTest, Ikev1IsAnsweredAndRecordedByAddressAndByIdentity) {
  create_tunnel(1, {.peer_id = first_peer_address});
  create_tunnel(2, {.peer_id = "a.bc", .tenant = "globex"});
  create_tunnel(3);
  ike::Datagram request = make_sa_init_request(1);
  // Aggressive Mode, with a nonce and the name a.bc.
  request.payload =
      ike::copy_to_bytes(as_byte_span(parse_hex_digits("01020304050607080000000000000000"
                                                       "0a1004000000000000000030"
                                                       "0500000801020304"
                                                       "0000000c02000000612e6263")
                                          .value()));

  send_from_peer(request);

  EXPECT_THAT(list_events(1), ElementsAre(HasSubstr("ikev1: ")));
  EXPECT_THAT(list_events(2),
              ElementsAre(AllOf(HasSubstr("IKEv1"), Not(HasSubstr(first_peer_address)))));
  EXPECT_THAT(list_events(3), IsEmpty());
  ASSERT_EQ(peers.front().received_datagrams.size(), 1);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(peers.front().received_datagrams[0].payload, "")),
            "01020304050607080000000000000000"
            "0b1005000000000000000028"
            "0000000c0000000101000005");
}

TEST_F(TunnelEventLogTest, OtherTenantsWithThePeerIdNeitherSuppressNorDelayAnEvent) {
  create_tunnel(1, {.peer_id = "192.168.1.1", .tenant = "acme"});
  for (const TunnelIndex index : {2, 3})
    create_tunnel(index, {.peer_id = "192.168.1.1", .tenant = "globex"});
  create_tunnel(4, {.peer_id = "192.168.1.1", .tenant = "initech"});

  connect_with_wrong_key(4, /*sends_gateway_id=*/false);
  loop.run_for(TunnelEventLog::write_interval * 3 / 2);

  EXPECT_EQ(state.tunnel_events.get_entries().size(), 4);
  for (const TunnelIndex index : {1, 2, 3, 4})
    EXPECT_THAT(list_events(index), ElementsAre(HasSubstr("wrong_key")));
}

TEST_F(TunnelEventLogTest, FloodIsBoundedAndKeepsAuthenticatedEvents) {
  connect_tunnel(1);
  const proto::TunnelRecord tunnel = *state.tunnels.find_record(1);
  TunnelEventLog log(observer.context);
  for (int count = 0; count < 3; ++count)
    log.record_event(tunnel, "kind", "text", /*is_authenticated=*/true);
  const Revision start_revision = state.get_revision();
  for (int count = 0; count < 5000; ++count) {
    log.record_event(tunnel, "flood", std::to_string(count), /*is_authenticated=*/false);
    loop.run_for(1ms);
  }
  EXPECT_LE(state.get_revision() - start_revision, 5s / TunnelEventLog::write_interval + 1);
  EXPECT_THAT(list_events(1),
              AllOf(testing::SizeIs(1 + TunnelEventLog::unauthenticated_limits.event_count),
                    Contains("3 kind: text"), Contains("1 flood: 4999")));
}

TEST_F(TunnelEventLogTest, EventIsStoredOnceAfterWritesWithoutAnAnswer) {
  using Behavior = MemoryStoreClient::CallBehavior;
  connect_tunnel(1);
  TunnelEventLog log(observer.context);
  for (const Behavior& behavior :
       {Behavior{.is_request_lost = true, .timeout = 100ms}, Behavior{.timeout = 100ms}}) {
    observer.store.set_call_policy([behavior] { return behavior; });
    log.record_event(*state.tunnels.find_record(1), "kind", "text", /*is_authenticated=*/true);
    loop.run_for(5s);
    observer.store.set_call_policy([] { return Behavior{}; });
    loop.run_for(5s);
  }
  EXPECT_THAT(list_events(1), ElementsAre("2 kind: text"));
}

// An absent controller may have confirmed a change of the key.
TEST_F(TunnelEventLogTest, WrongKeyWithoutTheStoreIsRecordedAndAnsweredIfNoControllerIsAbsent) {
  grant_shard(unused_shard_index, ingress_controller);
  for (const TunnelIndex index : {1, 2}) {
    create_tunnel(index);
    proto::ControllerRosterRecord roster;
    for (const auto& controller : controllers) {
      *roster.add_controllers() = to_proto(controller->transport->get_local_member().incarnation);
    }
    if (index == 2) *roster.add_controllers() = to_proto(IncarnationId{7, 7});
    put_record(state.controller_roster, std::string(), roster);
    loop.run_for(10ms);
    for (const std::size_t controller : {0, 1}) set_store_reachable(controller, false);

    connect_with_wrong_key(index, /*sends_gateway_id=*/true);
    loop.run_for(10s);

    EXPECT_EQ(peers.back().count_events(ike::EventKind::authentication_failed), index == 1 ? 1 : 0);
    peers.back().session = {};
    for (const std::size_t controller : {0, 1}) set_store_reachable(controller, true);
    EXPECT_THAT(list_events(index), ElementsAre(HasSubstr("1 wrong_key")));
  }
}

TEST_F(TunnelEventLogTest, RecordIsDeletedWithItsTunnel) {
  create_tunnel(1);
  connect_with_wrong_key(1, /*sends_gateway_id=*/true);
  ASSERT_THAT(list_events(1), Not(IsEmpty()));
  mark_tunnel_deleted(1);
  EXPECT_THAT(list_events(1), IsEmpty());
}

TEST_F(TunnelEventLogTest, SharedKeyAuthenticatesOnlyADeviceThatNamesTheTunnel) {
  create_tunnel(1);
  TestPeer& other_tenants_peer = add_peer(1);
  proto::TunnelRecord tunnel = *state.tunnels.find_record(1);
  tunnel.set_has_shared_psk(true);
  put_record(state.tunnels, tunnel.index(), tunnel);
  EXPECT_THAT(list_events(1), ElementsAre(HasSubstr("shared_key")));

  other_tenants_peer.policy.remote_id = ike::Identity::parse("192.0.2.1").value();
  other_tenants_peer.start_handshake();
  EXPECT_THAT(list_events(1), Contains(HasSubstr("shared_key: a device that named no gateway_id")));
  EXPECT_EQ(other_tenants_peer.count_events(ike::EventKind::authentication_failed), 1);
  EXPECT_EQ(state.sessions.find_record(1), nullptr);

  TestPeer& own_peer = add_peer(1);
  own_peer.start_handshake();
  EXPECT_TRUE(wait_until_same_child(1, own_peer));
}

}  // namespace
}  // namespace ipsecgw
