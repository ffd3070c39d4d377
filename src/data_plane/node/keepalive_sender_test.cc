#include "data_plane/node/keepalive_sender.h"

#include <gmock/gmock.h>

#include "data_plane/esp/transform.h"
#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration max_gap = 16s;

struct KeepaliveSenderTest : testing::TestWithParam<DataPaths>, NodeCluster {
  KeepaliveSenderTest() : NodeCluster(GetParam()) {}

  bool wait_for_keepalive() {
    edge.keepalives.clear();
    return loop.run_until([&] { return !edge.keepalives.empty(); }, max_gap);
  }

  const Endpoint peer = Endpoint::parse(test_peer).value();
};

INSTANTIATE_TEST_SUITE_P(DataPaths, KeepaliveSenderTest,
                         testing::Values(DataPaths::relay, DataPaths::direct));

TEST_P(KeepaliveSenderTest, OnlyAnIdleEncapsulatedTunnelGetsKeepalives) {
  place_tunnel(get_worker(0));
  for (PacketId id = 1; id <= 12; ++id) {
    send_outbound(id);
    loop.run_for(1s);
  }
  EXPECT_THAT(edge.keepalives, testing::IsEmpty());
  EXPECT_TRUE(wait_for_keepalive());
  EXPECT_TRUE(wait_for_keepalive());
  EXPECT_THAT(edge.keepalives, testing::ElementsAre(LinkRecord{
                                   .type = LinkRecordType::peer_datagram, .endpoint = peer}));
}

TEST_P(KeepaliveSenderTest, RepeatedMovesDoNotPostponeKeepalives) {
  place_tunnel(get_worker(0));
  for (std::size_t move_count = 1; move_count <= 4; ++move_count) {
    edge.keepalives.clear();
    move_tunnel(get_worker(move_count % 2));
    loop.run_for(3s);
    EXPECT_FALSE(edge.keepalives.empty());
  }
}

TEST_P(KeepaliveSenderTest, RawEspGetsDummyPacketsAndItsIkeFlowGetsKeepalives) {
  proto::ChildSa& child_sa = *command.mutable_sa_set()->mutable_child_sas(0);
  child_sa.mutable_peer()->set_port(raw_esp_port);
  *command.mutable_sa_set()->mutable_separate_ike_peer() = to_proto(peer);
  place_tunnel(get_worker(0));
  ASSERT_TRUE(wait_for_keepalive());
  EXPECT_EQ(edge.keepalives.front().endpoint, peer);
  EXPECT_TRUE(edge.keepalives.front().uses_ike_port);
  move_tunnel(get_worker(1));
  ASSERT_TRUE(wait_for_keepalive());

  ASSERT_EQ(edge.peer_datagrams.size(), 2);
  const auto transform = esp::Transform::create_outbound(child_sa.parameters());
  esp::SequenceNumber expected_number = 0;
  for (auto& datagram : edge.peer_datagrams) {
    EXPECT_EQ(datagram.destination.port, raw_esp_port);
    EXPECT_EQ(transform.decrypt_in_place(++expected_number, datagram.payload),
              make_unexpected(esp::DecryptError::dummy_packet));
  }
}

}  // namespace
}  // namespace ipsecgw
