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

TEST(NetworkSelectorsTest, FewOfManyAddedHostRoutesChangeTheSelectors) {
  for (const int address_step : {1, 100}) {
    proto::NetworkRecord network;
    network.set_summarizes_host_routes(true);
    std::set<std::vector<IpPrefix>> selector_lists;
    for (int number = 0; number < 500 * address_step; number += address_step) {
      const auto host = IpPrefix::parse(fmt::format("10.2.{}.{}", number / 256, number % 256));
      *network.add_routes()->mutable_prefix() = to_proto(host.value());
      selector_lists.insert(list_selector_prefixes(network));
    }
    EXPECT_LT(selector_lists.size(), 20U);
    EXPECT_EQ(list_selector_prefixes(network), address_step == 1
                                                   ? parse_prefixes({"10.2.0.0/24", "10.2.1.0/24"})
                                                   : parse_prefixes({"10.2.0.0/16"}));
  }
}

TEST(NetworkSelectorsTest, NetworkOfThePreviousReleaseKeepsItsSelectorsUntilTheyAreConfigured) {
  proto::NetworkRecord network;
  std::vector<IpPrefix> hosts;
  for (int number = 50; number > 0; --number) {
    hosts.push_back(IpPrefix::parse(fmt::format("10.2.0.{}", number)).value());
    *network.add_routes()->mutable_prefix() = to_proto(hosts.back());
  }
  EXPECT_EQ(list_selector_prefixes(network), hosts);

  *network.add_selectors() = to_proto(IpPrefix::parse("10.2.0.0/16").value());

  EXPECT_EQ(list_selector_prefixes(network), parse_prefixes({"10.2.0.0/16"}));
}

}  // namespace
}  // namespace ipsecgw::ike
