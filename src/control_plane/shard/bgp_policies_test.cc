#include "control_plane/shard/bgp_policies.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "control_plane/bgp/route_tables.h"
#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class BgpPoliciesTest : public testing::Test, public ShardCluster {
 protected:
  using Texts = std::vector<std::string_view>;

  BgpPoliciesTest() {
    create_tunnel(1);
    loop.run_for(10ms);
    controllers.front()->host.reset();  // Only the test writes records.
    set_network({"10.2.0.0/16"});
    set_tunnel(1, 65'001);
    policies_.emplace(state, loop,
                      [this](TunnelIndex index) { changed_tunnels_.push_back(index); });
  }

  static proto::IpPrefix encode_prefix(std::string_view text) {
    return to_proto(IpPrefix::parse(text).value());
  }

  void set_network(const Texts& routes, const Texts& selectors = {}, bool allows_transit = false) {
    proto::NetworkRecord record = *state.networks.find_record(vni);
    record.clear_routes();
    record.clear_selectors();
    for (const auto text : routes) *record.add_routes()->mutable_prefix() = encode_prefix(text);
    for (const auto text : selectors) *record.add_selectors() = encode_prefix(text);
    record.set_allows_transit(allows_transit);
    put_record(state.networks, vni, record);
    loop.run_for(1ms);
  }

  // prefixes are the allowed ones, or without peer_as the static ones.
  void set_tunnel(TunnelIndex index, std::uint32_t peer_as, const Texts& prefixes = {}) {
    proto::TunnelRecord tunnel = *state.tunnels.find_record(1);
    tunnel.set_index(index);
    tunnel.set_name(fmt::format("office-{}", index));
    tunnel.set_bgp_peer_as(peer_as);
    tunnel.clear_remote_prefixes();
    tunnel.clear_bgp_allowed_prefixes();
    for (const auto text : prefixes) {
      *(peer_as != 0 ? tunnel.add_bgp_allowed_prefixes() : tunnel.add_remote_prefixes()) =
          encode_prefix(text);
    }
    put_record(state.tunnels, index, tunnel);
    loop.run_for(1ms);
  }

  void learn_route(TunnelIndex index, std::string_view prefix, std::vector<std::uint32_t> as_path) {
    proto::SessionRecord session;
    session.set_child_sa_count(1);
    bgp::write_learned_routes({{IpPrefix::parse(prefix).value(), {{std::move(as_path)}}}},
                              *session.mutable_bgp());
    put_record(state.sessions, index, session);
    loop.run_for(1ms);
  }

  [[nodiscard]] bgp::Policy create_policy(TunnelIndex index = 1) {
    return policies_->create_policy(TunnelRecords::find(state, index).value());
  }

  [[nodiscard]] std::string find_rejection(std::string_view prefix) {
    return std::string(create_policy().find_rejection(IpPrefix::parse(prefix).value()));
  }

  [[nodiscard]] std::vector<std::string> list_exports(TunnelIndex index = 1) {
    std::vector<std::string> texts;
    for (const bgp::ExportedRoute& route : create_policy(index).list_exported_routes()) {
      texts.push_back(fmt::format("{} {}", route.prefix.to_string(), route.as_path));
    }
    return texts;
  }

  std::vector<TunnelIndex> changed_tunnels_;
  std::optional<BgpPolicies> policies_;
};

TEST_F(BgpPoliciesTest, FilterProtectsRoutesPoolsAndSpecialAddresses) {
  set_network({"0.0.0.0/0", "10.2.0.0/16"});
  const std::uint64_t version = create_policy().import_version;
  proto::RemoteEndpointRecord endpoint;
  endpoint.set_vni(vni);
  endpoint.set_tenant("acme");
  *endpoint.add_address_pools() = encode_prefix("10.9.0.0/24");
  put_record(state.endpoints, vni, endpoint);
  loop.run_for(1ms);

  EXPECT_NE(create_policy().import_version, version);
  for (const char* prefix : {"10.0.0.0/8", "0.0.0.0/1", "10.9.0.0/23", "::/0"}) {
    EXPECT_EQ(find_rejection(prefix), "") << prefix;
  }
  EXPECT_THAT(find_rejection("0.0.0.0/0"), HasSubstr("the prefix of a route"));
  EXPECT_THAT(find_rejection("10.2.7.0/24"), HasSubstr("within a route"));
  EXPECT_THAT(find_rejection("10.9.0.1/32"), HasSubstr("pool"));
  for (const char* prefix : {"127.0.0.0/8", "169.254.7.0/24", "224.1.0.0/16", "fe80::/64"}) {
    EXPECT_THAT(find_rejection(prefix), HasSubstr("not routable")) << prefix;
  }
}

TEST_F(BgpPoliciesTest, ImportVersionFollowsThePeerAs) {
  const std::uint64_t version = create_policy().import_version;
  set_tunnel(1, 65'002);
  EXPECT_NE(create_policy().import_version, version);
}

TEST_F(BgpPoliciesTest, OnlyANarrowerAllowedPrefixOpensARoute) {
  set_tunnel(1, 65'001, {"10.0.0.0/14"});
  EXPECT_THAT(find_rejection("10.2.7.0/24"), HasSubstr("within a route"));
  EXPECT_THAT(find_rejection("10.0.0.0/8"), HasSubstr("none of"));
  set_tunnel(1, 65'001, {"10.2.0.0/16"});
  EXPECT_THAT(find_rejection("10.2.7.0/24"), HasSubstr("within a route"));
  set_tunnel(1, 65'001, {"10.2.0.0/17"});
  EXPECT_EQ(find_rejection("10.2.7.0/24"), "");
}

TEST_F(BgpPoliciesTest, AdvertisesWhatRoutesAndSelectorsBothCover) {
  set_network({"10.2.0.0/16", "10.3.0.0/24", "172.16.0.0/24"}, {"10.2.1.0/24", "10.3.0.0/16"});
  EXPECT_THAT(list_exports(), ElementsAre("10.2.1.0/24 []", "10.3.0.0/24 []"));
  set_network({"10.2.0.0/16"}, {"0.0.0.0/0"});
  EXPECT_THAT(list_exports(), ElementsAre("10.2.0.0/16 []"));
}

TEST_F(BgpPoliciesTest, AdvertisesMoreRoutesThanFitTheSelectorsOfAChildSa) {
  std::vector<std::string> routes{"10.2.0.0/24"};
  for (int number = 0; number < 255; ++number)
    routes.push_back(fmt::format("10.200.{}.0/24", number));

  for (const Texts& selectors : {Texts(), Texts{"10.0.0.0/8"}}) {
    set_network(Texts(routes.begin(), routes.end()), selectors);
    EXPECT_THAT(list_exports(), testing::SizeIs(routes.size()));
  }
}

TEST_F(BgpPoliciesTest, DefaultRouteHidesNoOtherRoute) {
  set_network({"0.0.0.0/0", "10.2.0.0/16", "10.2.1.0/24", "fd00:2::/64"});
  EXPECT_THAT(list_exports(), ElementsAre("0.0.0.0/0 []", "10.2.0.0/16 []", "fd00:2::/64 []"));
  set_network({"0.0.0.0/0"});
  EXPECT_THAT(list_exports(), ElementsAre("0.0.0.0/0 []"));
}

TEST_F(BgpPoliciesTest, TransitAdvertisesTheBestRouteToOtherSites) {
  set_tunnel(2, 65'002);
  set_tunnel(3, 65'002);
  set_tunnel(4, 0, {"10.4.0.0/24"});
  learn_route(1, "10.5.0.0/24", {65'001, 7, 8});
  learn_route(2, "10.5.0.0/24", {65'002, 9});
  EXPECT_THAT(list_exports(), ElementsAre("10.2.0.0/16 []"));

  set_network({"10.2.0.0/16"}, {}, /*allows_transit=*/true);

  EXPECT_THAT(list_exports(1),
              ElementsAre("10.2.0.0/16 []", "10.4.0.0/24 []", "10.5.0.0/24 [65002, 9]"));
  EXPECT_THAT(list_exports(3), ElementsAre("10.2.0.0/16 []", "10.4.0.0/24 []"));
}

TEST_F(BgpPoliciesTest, TransitChangesAreCollectedForTheMinimumInterval) {
  set_network({"10.2.0.0/16"}, {}, /*allows_transit=*/true);
  set_tunnel(2, 65'002);
  const std::uint64_t version = create_policy().export_version;

  for (int number = 0; number < 10; ++number) {
    learn_route(2, fmt::format("10.5.{}.0/24", number), {65'002});
  }

  EXPECT_NE(create_policy().export_version, version);
  EXPECT_EQ(list_exports().back(), "10.5.0.0/24 [65002]");
  loop.run_for(BgpPolicies::min_transit_interval);
  EXPECT_EQ(list_exports().back(), "10.5.9.0/24 [65002]");
  EXPECT_THAT(changed_tunnels_, ElementsAre(1, 2, 1, 2));
}

TEST_F(BgpPoliciesTest, BusyTenantDelaysOnlyItsOwnCommits) {
  const TimePoint start_time = loop.get_time();
  for (std::int64_t count = 0; count < BgpPolicies::tenant_commit_burst; ++count) {
    ASSERT_EQ(policies_->reserve_commit_time("busy", 100), start_time);
  }

  EXPECT_EQ(policies_->reserve_commit_time("busy", 9 * BgpPolicies::small_record_size),
            start_time + BgpPolicies::tenant_commit_interval);
  EXPECT_EQ(policies_->reserve_commit_time("other", 100), start_time);
  EXPECT_EQ(policies_->reserve_commit_time("busy", 100),
            start_time + 11 * BgpPolicies::tenant_commit_interval);
}

}  // namespace
}  // namespace ipsecgw
