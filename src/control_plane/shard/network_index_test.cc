#include "control_plane/shard/network_index.h"

#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"
#include "shared/common/packed_prefixes.h"
#include "shared/common/prefix_list.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class NetworkIndexTest : public testing::Test, public ShardCluster {
 protected:
  NetworkIndexTest() {
    create_tunnel(1);
    loop.run_for(10ms);
    restart_index();
  }

  void restart_index() {
    index_.emplace(state, [this](TunnelIndex index) { notified_tunnels_.push_back(index); });
  }

  // The routes are 10.2.N.0/24 for each key N, with the value as the VTEP's port.
  void set_routes(const std::map<int, std::uint16_t>& ports_by_subnet) {
    proto::NetworkRecord record = *state.networks.find_record(vni);
    record.clear_routes();
    for (const auto& [subnet, port] : ports_by_subnet) {
      proto::VxlanRoute& route = *record.add_routes();
      *route.mutable_prefix() =
          to_proto(IpPrefix::parse(fmt::format("10.2.{}.0/24", subnet)).value());
      *route.mutable_vtep() = to_proto(Endpoint{.port = port});
    }
    put_record(state.networks, vni, record);
    loop.run_for(1ms);
  }

  void add_tunnel(TunnelIndex index, std::string_view remote_prefix) {
    proto::TunnelRecord tunnel = *state.tunnels.find_record(1);
    tunnel.set_index(index);
    tunnel.set_name(fmt::format("office-{}", index));
    *tunnel.mutable_remote_prefixes(0) = to_proto(IpPrefix::parse(remote_prefix).value());
    put_record(state.tunnels, index, tunnel);
    loop.run_for(1ms);
  }

  // Further prefixes within 10.0.0.0/8 then leave the tunnel_prefixes of specs unchanged.
  void add_summarized_offices() {
    for (TunnelIndex number = 0; number <= 16; ++number) {
      add_tunnel(100 + number, fmt::format("10.{}.255.0/24", number * 15));
    }
    notified_tunnels_.clear();
  }

  // Makes tunnel 2 a BGP tunnel. Returns a record of it that has learned prefix, unless it is
  // empty.
  proto::SessionRecord make_learning_session(std::uint32_t version, std::string_view prefix) {
    if (state.tunnels.find_record(2) == nullptr) add_tunnel(2, "10.7.0.0/24");
    proto::TunnelRecord tunnel = *state.tunnels.find_record(2);
    if (tunnel.bgp_peer_as() == 0) {
      tunnel.set_bgp_peer_as(65'010);
      put_record(state.tunnels, tunnel.index(), tunnel);
      loop.run_for(1ms);
    }
    proto::SessionRecord session;
    session.set_sa_set_version(version);
    session.set_child_sa_count(1);
    if (!prefix.empty())
      append_packed_prefix(*session.mutable_bgp()->add_learned(), IpPrefix::parse(prefix).value());
    return session;
  }

  [[nodiscard]] proto::TunnelSpec get_spec(TunnelIndex index) const {
    const TunnelRecords records = TunnelRecords::find(state, index).value();
    proto::TunnelSpec spec;
    spec.set_revision(index_->get_spec_revision(records));
    index_->fill_network(records, spec);
    return spec;
  }

  std::vector<TunnelIndex> notified_tunnels_;
  std::optional<NetworkIndex> index_;
};

TEST_F(NetworkIndexTest, SpecOmitsManyRoutes) {
  std::map<int, std::uint16_t> routes;
  for (int subnet = 0; subnet < 100; ++subnet) routes[subnet] = 1;
  set_routes(routes);
  EXPECT_TRUE(get_spec(1).has_vtep_routes());
  EXPECT_EQ(get_spec(1).network().routes_size(), 0);
}

TEST_F(NetworkIndexTest, UpdatesBringANodeThatSkipsRevisionsToTheStoredRoutes) {
  const auto sample_below = [&](unsigned limit) {
    return static_cast<std::uint16_t>(observer.random.generate_integer<unsigned>() % limit);
  };
  proto::RouteTableVersion known_version;
  known_version.set_vni(vni);
  known_version.set_network_create_revision(state.networks.find_entry(vni)->create_revision);
  std::map<int, std::uint16_t> node_routes;
  int partial_update_count = 0;
  for (int round = 0; round < 500; ++round) {
    std::map<int, std::uint16_t> expected_routes;
    for (int count = sample_below(60); count >= 0; --count) {
      expected_routes[sample_below(20)] = 1 + sample_below(2);
    }
    set_routes(expected_routes);
    if (sample_below(20) == 0) restart_index();
    if (sample_below(2) == 0) continue;

    const proto::RouteTableUpdate update = index_->create_update(known_version).value();
    known_version = update.version();
    if (update.base_revision() == 0) node_routes.clear();
    partial_update_count += update.base_revision() != 0 ? 1 : 0;
    proto::RouteEntries changes;
    ASSERT_TRUE(changes.ParseFromString(update.entries()));
    for (const proto::RouteEntry& entry : changes.entries()) {
      const int subnet = to_ip_prefix(entry.prefix()).address.get_bytes()[2];
      node_routes[subnet] = to_endpoint(entry.vtep()).port;
      if (!entry.has_vtep()) node_routes.erase(subnet);
    }
    ASSERT_EQ(node_routes, expected_routes) << "round " << round;
  }
  EXPECT_GT(partial_update_count, 50);
}

TEST_F(NetworkIndexTest, OnlyACoveringTunnelGetsTheOtherTunnelsPrefixes) {
  add_summarized_offices();
  add_tunnel(2, "10.7.0.0/24");
  EXPECT_THAT(notified_tunnels_, IsEmpty());
  const proto::TunnelSpec previous_spec = get_spec(1);
  EXPECT_FALSE(previous_spec.has_tunnel_routes());

  add_tunnel(3, "10.1.0.128/25");

  EXPECT_THAT(notified_tunnels_, ElementsAre(1));
  EXPECT_GT(get_spec(1).revision(), previous_spec.revision());
  EXPECT_TRUE(get_spec(1).has_tunnel_routes());
  EXPECT_FALSE(get_spec(3).has_tunnel_routes());
}

// Without tunnel_routes, a worker admits every source within the tunnel's selectors.
TEST_F(NetworkIndexTest, KnownIssueCoveringTunnelCannotSendFromALearnedPrefix) {
  put_record(state.sessions, TunnelIndex{2}, make_learning_session(1, "10.1.0.128/25"));
  loop.run_for(1ms);

  ASSERT_FALSE(get_spec(1).has_tunnel_routes()) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: the covering tunnel's node does not know the learned prefix";
}

// A node replaces a spec only by one with a higher revision.
TEST_F(NetworkIndexTest, WithdrawalWithoutTheStoreLeavesNoOutdatedSpec) {
  put_record(state.sessions, TunnelIndex{2}, make_learning_session(1, "10.1.0.128/25"));
  loop.run_for(1ms);
  const proto::TunnelSpec previous_spec = get_spec(1);

  ASSERT_TRUE(observer.state.sessions.apply_unstored(2, make_learning_session(2, "")));

  const proto::TunnelSpec spec = get_spec(1);
  EXPECT_TRUE(spec.revision() > previous_spec.revision() ||
              spec.SerializeAsString() == previous_spec.SerializeAsString());
}

TEST_F(NetworkIndexTest, TransitUpdatesOtherTunnelsOnlyForANewSelectorOrAPrefixWithinARoute) {
  proto::NetworkRecord network = *state.networks.find_record(vni);
  network.set_allows_transit(true);
  *network.add_selectors() = to_proto(IpPrefix::parse("10.0.0.0/8").value());
  put_record(state.networks, vni, network);
  loop.run_for(1ms);
  set_routes({{0, 1}});
  add_summarized_offices();
  add_tunnel(2, "10.7.0.0/24");
  EXPECT_THAT(notified_tunnels_, IsEmpty());

  add_tunnel(3, "10.2.0.128/25");
  EXPECT_THAT(std::exchange(notified_tunnels_, {}),
              testing::AllOf(testing::SizeIs(20), testing::IsSupersetOf({1, 2, 3})));
  EXPECT_TRUE(get_spec(1).has_tunnel_routes());

  const auto get_records = [&] { return TunnelRecords::find(state, 1).value(); };
  EXPECT_EQ(index_->get_selectors(get_records()).gateway_prefixes.size(), 1U);
  const Revision policy_revision = index_->get_policy_revision(get_records());
  add_tunnel(4, "172.16.0.0/24");
  EXPECT_THAT(notified_tunnels_, testing::Contains(1));
  EXPECT_GT(index_->get_policy_revision(get_records()), policy_revision);
  EXPECT_THAT(
      index_->get_selectors(get_records()).gateway_prefixes,
      ElementsAre(IpPrefix::parse("10.0.0.0/8").value(), IpPrefix::parse("172.16.0.0/24").value()));
}

TEST_F(NetworkIndexTest, SpecHasTheConfiguredSelectorsOnlyWithTransit) {
  proto::NetworkRecord network = *state.networks.find_record(vni);
  *network.add_selectors() = to_proto(IpPrefix::parse("10.2.0.0/25").value());
  for (const bool allows_transit : {false, true}) {
    network.set_allows_transit(allows_transit);
    put_record(state.networks, vni, network);
    loop.run_for(1ms);
    EXPECT_EQ(get_spec(1).network().selectors_size(), allows_transit ? 1 : 0);
  }
}

TEST_F(NetworkIndexTest, SpecOfALaptopHasTheConfiguredSelectors) {
  proto::NetworkRecord network = *state.networks.find_record(vni);
  *network.add_selectors() = to_proto(IpPrefix::parse("10.2.0.0/25").value());
  put_record(state.networks, vni, network);
  proto::TunnelRecord tunnel = *state.tunnels.find_record(1);
  tunnel.mutable_remote_session()->set_user("alice");
  put_record(state.tunnels, tunnel.index(), tunnel);
  loop.run_for(1ms);

  EXPECT_THAT(format_prefixes(get_spec(1).network().selectors()), ElementsAre("10.2.0.0/25"));
}

class TransitPoolTest : public NetworkIndexTest {
 protected:
  TransitPoolTest() {
    set_routes({{0, 1}});
    proto::NetworkRecord network = *state.networks.find_record(vni);
    network.set_allows_transit(true);
    put_record(state.networks, vni, network);
    set_pool("10.9.0.0/24");
  }

  void set_pool(std::string_view pool) {
    proto::RemoteEndpointRecord endpoint;
    endpoint.set_vni(vni);
    endpoint.set_tenant(state.networks.find_record(vni)->tenant());
    *endpoint.add_address_pools() = to_proto(IpPrefix::parse(pool).value());
    put_record(state.endpoints, vni, endpoint);
    loop.run_for(1ms);
  }
};

TEST_F(TransitPoolTest, SpecOfAnOfficeHasThePoolsAndTheSelectorsWhileTheEndpointExists) {
  const proto::TunnelSpec spec = get_spec(1);
  EXPECT_THAT(format_prefixes(spec.address_pools()), ElementsAre("10.9.0.0/24"));
  EXPECT_THAT(format_prefixes(spec.network().selectors()), ElementsAre("10.2.0.0/24"));
  notified_tunnels_.clear();

  delete_record(state.endpoints, vni);
  loop.run_for(1ms);

  EXPECT_THAT(notified_tunnels_, testing::Contains(1));
  EXPECT_GT(get_spec(1).revision(), spec.revision());
  EXPECT_THAT(get_spec(1).address_pools(), IsEmpty());
}

TEST_F(TransitPoolTest, LaptopWithAnAddressOfAFormerPoolHasNoTransit) {
  proto::TunnelRecord tunnel = *state.tunnels.find_record(1);
  tunnel.mutable_remote_session()->set_user("alice");
  *tunnel.mutable_remote_prefixes(0) = to_proto(IpPrefix::parse("10.9.0.1/32").value());
  put_record(state.tunnels, tunnel.index(), tunnel);
  loop.run_for(1ms);
  EXPECT_TRUE(get_spec(1).network().allows_transit());

  set_pool("10.8.0.0/24");

  EXPECT_FALSE(get_spec(1).network().allows_transit());
}

TEST_F(NetworkIndexTest, SpecNamesTheAddressesOfOtherOfficesAndOfLaptops) {
  const Revision first_revision = get_spec(1).revision();
  add_tunnel(2, "10.7.0.0/24");
  EXPECT_THAT(notified_tunnels_, testing::Contains(1));
  const Revision second_revision = get_spec(1).revision();
  EXPECT_GT(second_revision, first_revision);

  proto::RemoteEndpointRecord endpoint;
  endpoint.set_vni(vni);
  endpoint.set_tenant(state.networks.find_record(vni)->tenant());
  *endpoint.add_address_pools() = to_proto(IpPrefix::parse("10.9.0.0/24").value());
  put_record(state.endpoints, vni, endpoint);
  loop.run_for(1ms);

  EXPECT_GT(get_spec(1).revision(), second_revision);
  EXPECT_THAT(format_prefixes(get_spec(1).tunnel_prefixes()),
              testing::IsSupersetOf({"10.7.0.0/24", "10.9.0.0/24"}));
}

TEST_F(NetworkIndexTest, LaterControllerReplacesASpecThatPrecedesADeletion) {
  add_tunnel(2, "10.1.0.128/25");
  const proto::TunnelSpec previous_spec = get_spec(1);
  mark_tunnel_deleted(2);
  loop.run_for(100ms);

  restart_index();

  EXPECT_GT(get_spec(1).revision(), previous_spec.revision());
  EXPECT_FALSE(get_spec(1).has_tunnel_routes());
}

}  // namespace
}  // namespace ipsecgw
