#include "control_plane/store_admin/tunnel_order.h"

#include <gtest/gtest.h>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {
namespace {

TEST(TunnelRankerTest, LargeGroupTakesFewTransactionsAndKeepsItsOldestInOrder) {
  proto::TunnelRecord tunnel;
  tunnel.set_tenant("acme");
  tunnel.set_peer_id("router.example");
  TunnelRanker ranker;
  std::vector<std::size_t> ranks;
  for (int index = 0; index < 20'000; ++index) {
    const std::string key = get_table_prefix("tunnels") + std::to_string(index);
    ranks.push_back(ranker.assign_rank(key, encode_record(key, tunnel)));
  }

  EXPECT_TRUE(std::ranges::is_sorted(ranks));
  EXPECT_EQ(ranks[255], 255);
  EXPECT_LT(ranks.back(), 1000);
}

}  // namespace
}  // namespace ipsecgw
