#include "control_plane/ike/network_selectors.h"

#include <gtest/gtest.h>

#include "control_plane/ike/testing/session_pair.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::ike {
namespace {

TEST(NetworkSelectorsTest, SummarizesOnlyRoutesThatExceedOnePayload) {
  proto::NetworkRecord network;
  const auto add_route = [&](const std::string& prefix) {
    *network.add_routes()->mutable_prefix() = to_proto(IpPrefix::parse(prefix).value());
  };
  for (int index = 0; index < 254; ++index) add_route(fmt::format("10.2.{}.0/24", index));
  add_route("192.168.7.0/24");
  EXPECT_EQ(list_selector_prefixes(network).size(), 255U);

  add_route("fd00::/64");

  EXPECT_EQ(list_selector_prefixes(network),
            parse_prefixes({"10.2.0.0/16", "192.168.7.0/24", "fd00::/64"}));
}

}  // namespace
}  // namespace ipsecgw::ike
