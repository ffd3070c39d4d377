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

}  // namespace
}  // namespace ipsecgw
