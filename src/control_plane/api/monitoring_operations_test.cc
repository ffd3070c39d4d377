#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

TEST_F(ApiServiceTest, HistoryKeepsAPeakThatHasLeftTheShorterRange) {
  post_json(tunnels_path, make_tunnel());
  loop.run_for(5s);
  send_request("DELETE", office_path);
  loop.run_for(11min);

  const Json recent_samples = get_json("/v1/pool/history")["samples"];
  EXPECT_EQ(recent_samples.size(), PoolHistory::max_sample_count);
  EXPECT_EQ(recent_samples[0]["committed_demand"], 0);
  const Json week_samples = get_json("/v1/pool/history?range=7d")["samples"];
  ASSERT_EQ(week_samples.size(), 1);
  EXPECT_EQ(week_samples[0]["committed_demand"], 0.02);
  EXPECT_EQ(week_samples[0]["node_count"], 3);
  EXPECT_EQ(get_json("/v1/pool/history?range=2h")["field"], "range");
}

TEST_F(ApiServiceTest, TransfersOmitAFirstPlacementAndListAMove) {
  post_json(tunnels_path, make_tunnel());
  loop.run_for(1s);
  EXPECT_TRUE(get_json("/v1/pool/transfers")["transfers"].empty());
  const Json source = get_json(office_path)["node"];

  const Json target = post_json(office_path + "/move")["node"];

  const Json transfers = get_json("/v1/pool/transfers")["transfers"];
  ASSERT_EQ(transfers.size(), 1);
  EXPECT_EQ(transfers[0]["kind"], "move");
  EXPECT_EQ(transfers[0]["first_tunnel"], "acme/office");
  EXPECT_EQ(transfers[0]["source_node"], source);
  EXPECT_EQ(transfers[0]["target_nodes"], Json::array({target}));
}

}  // namespace
}  // namespace ipsecgw
