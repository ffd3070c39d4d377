#include "control_plane/shard/tunnel_event_log.h"

#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"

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

TEST_F(TunnelEventLogTest, SharedPeerIdAloneNamesNoTunnel) {
  for (const TunnelIndex index : {1, 2}) create_tunnel(index, {.peer_id = "192.168.1.1"});
  connect_with_wrong_key(2, /*sends_gateway_id=*/false);
  EXPECT_THAT(list_events(1), IsEmpty());
  EXPECT_THAT(list_events(2), IsEmpty());
  EXPECT_EQ(get_metric("ipsecgw_ike_refused_messages_total", "authentication_failed"), 1);
}

TEST_F(TunnelEventLogTest, OtherTenantsWithThePeerIdNeitherSuppressNorDelayAnEvent) {
  create_tunnel(1, {.peer_id = "192.168.1.1", .tenant = "acme"});
  for (const TunnelIndex index : {2, 3})
    create_tunnel(index, {.peer_id = "192.168.1.1", .tenant = "globex"});
  create_tunnel(4, {.peer_id = "192.168.1.1", .tenant = "initech"});

  connect_with_wrong_key(4, /*sends_gateway_id=*/false);
  loop.run_for(TunnelEventLog::write_interval * 3 / 2);

  EXPECT_EQ(state.tunnel_events.get_entries().size(), 2);
  for (const TunnelIndex index : {1, 4})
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
