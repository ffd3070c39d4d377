#include <gmock/gmock.h>

#include <numeric>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// No route contains the destination of the inbound packets.
class TransitTest : public testing::TestWithParam<DataPaths>, public NodeCluster {
 public:
  TransitTest() : NodeCluster(GetParam()) {
    proto::NetworkRecord& record = *command.mutable_spec()->mutable_network();
    record.set_allows_transit(true);
    *record.mutable_routes(0)->mutable_prefix() = to_proto(make_prefix("10.3.0.0/24"));
    place_tunnel(get_worker(0));
  }

  std::vector<PacketId> collect_transit_ids() {
    EXPECT_THAT(collect_delivered_ids(), IsEmpty());
    std::vector<PacketId> ids;
    std::ranges::transform(edge.transit_datagrams, std::back_inserter(ids), get_packet_id);
    return ids;
  }
};

INSTANTIATE_TEST_SUITE_P(DataPaths, TransitTest,
                         testing::Values(DataPaths::relay, DataPaths::direct));

TEST_P(TransitTest, PacketLeavesOnceAndOnlyAfterItsLedgerRound) {
  isolate_from_nodes(0);
  send_inbound(1);
  EXPECT_THAT(collect_transit_ids(), IsEmpty());

  heal_network();
  send_inbound(1);
  loop.run_for(50ms);
  EXPECT_THAT(collect_transit_ids(), ElementsAre(1));
}

TEST_P(TransitTest, MoveWaitsForTheFrontEndAndKeepsTheOrder) {
  std::vector<PacketId> expected_ids(200);
  std::iota(expected_ids.begin(), expected_ids.end(), 1);
  for (const PacketId id : expected_ids) {
    loop.post_delayed_task(static_cast<int>(id) * 50us, [this, id] { send_inbound(id); });
  }
  loop.run_for(1ms);

  move_tunnel(get_worker(1));

  loop.run_for(10ms);
  EXPECT_EQ(collect_transit_ids(), expected_ids);
  EXPECT_GT(edge.echo_request_count, 0U);
}

// The child SA admits 10.2.0.0/24, of which only the lower half has a route.
TEST(TransitSelectorsTest, RouteOutsideTheNetworksSelectorsCarriesNothing) {
  NodeCluster cluster;
  proto::NetworkRecord& network = *cluster.command.mutable_spec()->mutable_network();
  network.set_allows_transit(true);
  *network.add_selectors() = to_proto(make_prefix("10.2.0.0/26"));
  cluster.place_tunnel(cluster.get_worker(0));
  esp::SequenceNumber sequence_number = 0;

  for (const char* host : {"10.2.0.1:53", "10.2.0.65:53", "10.2.0.129:53"}) {
    cluster.frontends[0].steer_packet(
        make_esp_record(), make_esp_packet(cluster.command.sa_set().child_sas(0), ++sequence_number,
                                           make_udp_packet("10.1.0.1:9", host, 100)));
    cluster.frontends[0].steer_packet(make_tenant_record(),
                                      make_udp_packet(host, "10.1.0.1:9", 100));
  }
  cluster.loop.run_for(50ms);

  EXPECT_EQ(cluster.get_drop_count(cluster.get_worker(0), DropReason::selector_mismatch), 2U);
  EXPECT_EQ(cluster.edge.vtep_datagrams.size(), 1U);
  EXPECT_EQ(cluster.edge.transit_datagrams.size(), 1U);
  EXPECT_EQ(cluster.edge.peer_datagrams.size(), 2U);
}

// The child SA admits 10.2.0.0/24, as if another office had that prefix. No route has the pool.
TEST(TransitSelectorsTest, PoolOutsideTheNetworksSelectorsCarriesNothing) {
  NodeCluster cluster;
  proto::TunnelSpec& spec = *cluster.command.mutable_spec();
  spec.mutable_network()->set_allows_transit(true);
  *spec.mutable_network()->add_selectors() = to_proto(make_prefix("10.2.0.0/26"));
  *spec.mutable_network()->add_selectors() = to_proto(make_prefix("10.2.0.128/27"));
  *spec.add_address_pools() = to_proto(make_prefix("10.2.0.128/26"));
  cluster.place_tunnel(cluster.get_worker(0));
  esp::SequenceNumber sequence_number = 0;

  for (const auto& [host, expected_drop_count] :
       {std::pair{"10.2.0.129:53", 0U}, {"10.2.0.193:53", 0U}, {"10.2.0.161:53", 2U}}) {
    cluster.frontends[0].steer_packet(
        make_esp_record(), make_esp_packet(cluster.command.sa_set().child_sas(0), ++sequence_number,
                                           make_udp_packet("10.1.0.1:9", host, 100)));
    cluster.frontends[0].steer_packet(make_tenant_record(),
                                      make_udp_packet(host, "10.1.0.1:9", 100));
    cluster.loop.run_for(50ms);
    EXPECT_EQ(cluster.get_drop_count(cluster.get_worker(0), DropReason::selector_mismatch),
              expected_drop_count);
  }

  EXPECT_EQ(cluster.edge.transit_datagrams.size(), 2U);
  EXPECT_EQ(cluster.edge.peer_datagrams.size(), 2U);
}

// The route has 10.2.0.65, which another tunnel may have learned.
TEST(TransitSelectorsTest, AddressOutsideTheSelectorsMayBeBehindATunnelWithBgp) {
  NodeCluster cluster;
  proto::TunnelSpec& spec = *cluster.command.mutable_spec();
  spec.mutable_network()->set_allows_transit(true);
  *spec.mutable_network()->add_selectors() = to_proto(make_prefix("10.2.0.0/26"));
  *spec.add_tunnel_prefixes() = to_proto(make_prefix("0.0.0.0/0"));
  cluster.place_tunnel(cluster.get_worker(0));

  cluster.frontends[0].steer_packet(
      make_esp_record(), make_esp_packet(cluster.command.sa_set().child_sas(0), 1,
                                         make_udp_packet("10.1.0.1:9", "10.2.0.65:53", 100)));
  for (const bool is_transit : {false, true}) {
    LinkRecord record = make_tenant_record();
    record.is_transit = is_transit;
    cluster.frontends[0].steer_packet(record, make_udp_packet("10.2.0.65:53", "10.1.0.1:9", 100));
    cluster.loop.run_for(50ms);
    EXPECT_EQ(cluster.edge.peer_datagrams.size(), is_transit ? 1U : 0U);
  }

  EXPECT_THAT(cluster.edge.vtep_datagrams, IsEmpty());
  EXPECT_EQ(cluster.edge.transit_datagrams.size(), 1U);
}

}  // namespace
}  // namespace ipsecgw
