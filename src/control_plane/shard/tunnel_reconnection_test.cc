#include "control_plane/shard/tunnel_reconnection.h"

#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"
#include "control_plane/store/reconnections.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

struct TunnelReconnectionTest : ::testing::Test, ShardCluster {
  TunnelReconnectionTest() {
    proto::FrontendGroupRecord group;
    *group.mutable_ike_endpoint() = to_proto(Endpoint::parse("192.0.2.1:500").value());
    *group.mutable_nat_t_endpoint() = to_proto(Endpoint::parse("192.0.2.1:4500").value());
    put_record(state.frontend_groups, std::string("default"), group);
    network.set_delivery_policy([this](const Member& sender, const Member&, const auto& message) {
      if (message.has_ike_datagram() && sender.role == Role::controller) {
        const proto::IkeDatagram& datagram = message.ike_datagram();
        sent_paths.push_back(fmt::format("{} to {}", datagram.gateway().port(),
                                         to_endpoint(datagram.peer()).to_string()));
      }
      return std::vector<Duration>{100us};
    });
  }

  void create_waiting_tunnel(std::string_view peer) {
    create_tunnel(1);
    proto::ReconnectionRecord record;
    *record.mutable_peer() = to_proto(Endpoint::parse(peer).value());
    put_record(state.reconnections, TunnelIndex{1}, record);
    loop.run_for(1100ms);
  }

  [[nodiscard]] std::vector<std::string> list_event_kinds() const {
    std::vector<std::string> kinds;
    for (const auto& event : state.tunnel_events.get_entries().at(1).record.events()) {
      kinds.push_back(event.kind());
    }
    return kinds;
  }

  std::vector<std::string> sent_paths;
};

TEST_F(TunnelReconnectionTest, InitiatesToThePortOfTheNatUntilTheTimeout) {
  create_waiting_tunnel("203.0.113.7:40123");
  EXPECT_THAT(sent_paths, testing::ElementsAre("4500 to 203.0.113.7:40123"));

  loop.run_for(TunnelReconnection::timeout - 2s);
  EXPECT_EQ(count_reconnections(state), 1);
  EXPECT_THAT(list_event_kinds(), testing::ElementsAre("sas_discarded"));
  loop.run_for(10min);
  sent_paths.clear();
  loop.run_for(10min);

  EXPECT_THAT(state.reconnections.get_entries(), testing::IsEmpty());
  EXPECT_THAT(list_event_kinds(), testing::ElementsAre("sas_discarded", "reconnection_timeout"));
  EXPECT_THAT(sent_paths, testing::IsEmpty());
}

TEST_F(TunnelReconnectionTest, InitiatesOnTheIkePortToADeviceWithoutEncapsulation) {
  create_waiting_tunnel("203.0.113.7:500");
  EXPECT_THAT(sent_paths, testing::ElementsAre("500 to 203.0.113.7:500"));
}

TEST_F(TunnelReconnectionTest, SilentDevicesDelayNoOtherAddressOfTheirNetwork) {
  constexpr TunnelIndex tunnel_count = 100;
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
    create_tunnel(index);
    proto::ReconnectionRecord record;
    *record.mutable_peer() =
        to_proto(Endpoint::parse(fmt::format("203.0.113.{}:500", index)).value());
    put_record(state.reconnections, index, record);
  }

  loop.run_for(2s);

  EXPECT_EQ(std::set(sent_paths.begin(), sent_paths.end()).size(), tunnel_count);
}

TEST_F(TunnelReconnectionTest, TunnelsOfOneDeviceStartTheirHandshakesInTurn) {
  proto::ReconnectionRecord record;
  *record.mutable_peer() = to_proto(Endpoint::parse("203.0.113.7:500").value());
  for (TunnelIndex index = 1; index <= 8; ++index) {
    create_tunnel(index);
    put_record(state.reconnections, index, record);
  }

  loop.run_for(1400ms);

  EXPECT_EQ(sent_paths.size(), 1);
}

TEST_F(TunnelReconnectionTest, EndsWhenTheDeviceConnectsByItself) {
  create_waiting_tunnel("203.0.113.7:40123");

  TestPeer& peer = add_peer(1);
  peer.start_handshake();
  ASSERT_TRUE(wait_until_same_child(1, peer));
  loop.run_for(100ms);
  sent_paths.clear();
  loop.run_for(1min);

  EXPECT_THAT(state.reconnections.get_entries(), testing::IsEmpty());
  EXPECT_THAT(sent_paths, testing::IsEmpty());
}

TEST_F(TunnelReconnectionTest, EndsWithTheTunnel) {
  create_waiting_tunnel("203.0.113.7:40123");

  mark_tunnel_deleted(1);
  loop.run_for(10s);

  EXPECT_THAT(state.reconnections.get_entries(), testing::IsEmpty());
}

}  // namespace
}  // namespace ipsecgw
