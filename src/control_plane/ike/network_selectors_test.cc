#include "control_plane/ike/network_selectors.h"

#include <gtest/gtest.h>

#include <ctime>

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

TEST(NetworkSelectorsTest, NetworkWithoutSummariesKeepsItsSelectorsUntilTheyAreConfigured) {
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

std::vector<IpPrefix> get_gateway_selectors(
    const std::vector<IpPrefix>& own_prefixes, const std::vector<IpPrefix>& network_prefixes,
    const absl::btree_multiset<IpPrefix>& transit_prefixes) {
  proto::TunnelRecord tunnel;
  for (const IpPrefix& prefix : own_prefixes) *tunnel.add_remote_prefixes() = to_proto(prefix);
  return make_tunnel_selectors(tunnel, network_prefixes, transit_prefixes).gateway_prefixes;
}

TEST(NetworkSelectorsTest, TransitSummariesOmitOwnAndCoveredPrefixes) {
  const auto own_prefixes = parse_prefixes({"10.0.0.0/24", "10.200.0.0/24"});
  const auto network_prefixes = parse_prefixes({"10.100.0.0/16", "10.1.0.0/16"});
  absl::btree_multiset<IpPrefix> prefixes(own_prefixes.begin(), own_prefixes.end());
  for (const IpPrefix& prefix : parse_prefixes(
           {"10.1.2.0/24", "10.100.7.0/24", "192.168.0.0/16", "192.168.7.0/24", "fd00::/64"})) {
    prefixes.insert({prefix, prefix});
  }
  EXPECT_EQ(get_gateway_selectors(own_prefixes, network_prefixes, prefixes),
            parse_prefixes({"10.100.0.0/16", "10.1.0.0/16", "192.168.0.0/16", "fd00::/64"}));

  for (int index = 0; index < 14; ++index) {
    prefixes.insert(IpPrefix::parse(fmt::format("10.8.{}.0/24", index)).value());
  }

  EXPECT_EQ(get_gateway_selectors(own_prefixes, network_prefixes, prefixes),
            parse_prefixes(
                {"10.100.0.0/16", "10.1.0.0/16", "10.8.0.0/20", "192.168.0.0/16", "fd00::/64"}));
}

// It compares CPU times of one thread, which other load on the machine hardly changes.
TEST(NetworkSelectorsTest, TimeDoesNotGrowWithTheNumberOfOffices) {
  const auto measure_time = [](int prefix_count) {
    absl::btree_multiset<IpPrefix> prefixes;
    for (int index = 0; index < prefix_count; ++index) {
      prefixes.insert(IpPrefix::parse(fmt::format("10.1.{}.{}", index / 256, index % 256)).value());
    }
    const auto network_prefixes = parse_prefixes({"10.2.0.0/24"});
    std::clock_t min_time = std::numeric_limits<std::clock_t>::max();
    for (int round = 0; round < 5; ++round) {
      const std::clock_t start_time = std::clock();
      for (int call = 0; call < 50; ++call) {
        EXPECT_EQ(get_gateway_selectors({*prefixes.begin()}, network_prefixes, prefixes).size(),
                  2U);
      }
      min_time = std::min(min_time, std::clock() - start_time);
    }
    return min_time;
  };
  EXPECT_LT(measure_time(32'000), 20 * (measure_time(100) + 1));
}

}  // namespace
}  // namespace ipsecgw::ike
