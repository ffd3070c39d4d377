#include "load/placement_cache.h"

#include <gtest/gtest.h>

namespace ipsecgw::load {
namespace {

using NodeNames = std::vector<std::string>;

TEST(PlacementCacheTest, PartialListKeepsTheTunnelsOfOtherNodes) {
  PlacementCache cache;
  EXPECT_EQ(cache.get_tunnel_nodes(2), (NodeNames{"", ""}));
  cache.update_tunnel_nodes({}, {"a", "a", "b", "b"});
  cache.update_tunnel_nodes(NodeNames{"a"}, {"a", "", "a", ""});
  EXPECT_EQ(cache.get_tunnel_nodes(4), (NodeNames{"a", "", "a", "b"}));
  cache.forget_nodes(NodeNames{"a"});
  EXPECT_EQ(cache.get_tunnel_nodes(4), (NodeNames{"", "", "", "b"}));
}

}  // namespace
}  // namespace ipsecgw::load
