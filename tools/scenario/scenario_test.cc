#include "scenario/scenario.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "scenario/fault_sampler.h"
#include "scenario/plan.h"
#include "scenario/reduction.h"
#include "shared/common/field_reader.h"

namespace ipsecgw::scenario {
namespace {

// group_fields and top_level_fields complete a scenario that has one group.
Expected<Scenario> parse_scenario(std::string_view group_fields,
                                  std::string_view top_level_fields = "") {
  constexpr std::array<std::string_view, 2> figure_names{"move_count", "loss_ratio"};
  const std::string text =
      fmt::format("duration: 10s\ngroups: [{{name: a, count: 1000, committed_rate: 1M, {}}}]\n{}",
                  group_fields, top_level_fields);
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::parse_yaml(text));
  return read_scenario(reader, figure_names);
}

TEST(ScenarioTest, RefusesIncompleteFaults) {
  for (const auto& [fields, expected_field] :
       {std::pair{"action: partition", "events[0].duration"},
        {"action: kill, select: leader", "events[0].select"},
        {"action: impair, duration: 1s, peers: {role: router}", "events[0].peers.role"},
        {"action: jump_clock, offset: -1h, duration: 1s", "events[0].role"},
        {"action: chaos, faults: [{action: move}]", "events[0].faults[0].action"},
        {"action: chaos, faults: [{action: kill}]", "events[0].faults[0].duration"}}) {
    const auto scenario = parse_scenario("", fmt::format("events: [{{at: 1s, {}}}]", fields));
    ASSERT_FALSE(scenario) << fields;
    EXPECT_EQ(scenario.error().field, expected_field);
  }
}

TEST(FaultSamplerTest, DrawsEveryFaultAloneAndMakesTheOthersOverlap) {
  RunChaos chaos{.overlap_interval = 4};
  for (const char* name : {"a", "b", "c"}) chaos.faults.push_back({.name = name, .duration = 0s});
  FaultSampler sampler(chaos, /*seed=*/1);
  for (int round = 0; round < 100; ++round) {
    std::multiset<std::string> names;
    for (int count = 0; count < 3; ++count) {
      for (const TimedFault& timed : sampler.sample_episode()) names.insert(timed.fault.name);
    }
    ASSERT_EQ(names, (std::multiset<std::string>{"a", "b", "c"}));
    const Episode episode = sampler.sample_episode();
    ASSERT_GE(episode.size(), 2);
    for (const auto& [start_offset, fault] : episode) {
      ASSERT_GT(start_offset + fault.duration.value(), episode.back().start_offset);
    }
  }
}

TEST(ScenarioTest, ReadsGroupWithProfileAndWan) {
  const Scenario scenario =
      parse_scenario(
          "peer: Old, traffic: {shape: BULK, rate: 11.2 Mbps, burst: {duration: 1s, period: 4s}}",
          R"(
wan: {delay: 20 ms, loss: 1%}
peers: [{name: old, cipher: AES128GCM16, dh_group: modp2048, esn: yes, rekey_by: gateway}]
)")
          .value();
  const TunnelGroup& group = scenario.groups.at(0);
  EXPECT_EQ(group.tenant_count, 500);
  EXPECT_EQ(group.commitment.packets_per_second, 250);
  EXPECT_EQ(group.traffic.packets_per_second, 1000);
  EXPECT_EQ(group.traffic.shape.burst.value().duration, 1s);
  EXPECT_EQ(group.wan.value().loss_ratio, 0.01);
  EXPECT_EQ(group.profile.esp_cipher, ike::Cipher::aes_128_gcm);
  EXPECT_EQ(group.profile.dh_group, ike::DhGroup::modp_2048);
  EXPECT_EQ(group.profile.rekey_initiator, peer::RekeyInitiator::gateway);
  EXPECT_TRUE(group.profile.uses_esn);
}

TEST(ScenarioTest, ReadsEventsAndBounds) {
  const Scenario scenario = parse_scenario("", R"(
events:
  - {at: 1s, every: 100ms, action: move, select: busiest}
  - {when: {move_count: 5}, action: pause, role: frontend}
  - {after: pause, delay: 2s, action: resume, select: previous}
minimums: {move_count: 2k}
maximums: {loss_ratio: 0.5%}
)")
                                .value();
  ASSERT_EQ(scenario.events.size(), 3);
  EXPECT_EQ(scenario.events[0].repeat_count, std::nullopt);
  EXPECT_EQ(std::get<MoveTunnels>(scenario.events[0].action).tunnels.count, 1);
  EXPECT_EQ(scenario.events[1].trigger.minimums.at(0).value, 5);
  EXPECT_EQ(std::get<InjectFault>(scenario.events[1].action).processes.role, ProcessRole::frontend);
  EXPECT_EQ(scenario.events[2].trigger.previous_event_index, 1);
  EXPECT_EQ(scenario.events[2].repeat_count, 1);
  EXPECT_EQ(scenario.minimums.at(0).value, 2000);
  EXPECT_EQ(scenario.maximums.at(0).value, 0.005);
}

TEST(ScenarioTest, ErrorNamesInvalidField) {
  const std::vector<std::array<std::string_view, 3>> cases{
      {"tenants: 1001", "", "groups[0].tenants"},
      {"open: false, node: node-1", "", "groups[0].node"},
      {"peer: missing", "", "groups[0].peer"},
      {"peer: b", "peers: [{name: b}, {name: B}]", "groups[0].peer"},
      {"trafic: {}", "", "groups[0].trafic"},
      {"committed_packet_rate: 0", "", "groups[0].committed_packet_rate"},
      {"traffic: {shape: mixed}", "", "groups[0].traffic.rate"},
      {"traffic: {rate: 1M, packet_rate: 5}", "", "groups[0].traffic.rate"},
      {"traffic: {packet_rate: 1e15}", "", "groups[0].traffic.packet_rate"},
      {"traffic: {rate: 1M, sizes: []}", "", "groups[0].traffic.sizes"},
      {"traffic: {rate: 1M, sizes: [{min: 90, max: 80}]}", "", "groups[0].traffic.sizes[0].max"},
      {"traffic: {rate: 1M, idle_share: 100%}", "", "groups[0].traffic.idle_share"},
      {"traffic: {rate: 1M, shape: mixed, one_way_share: 0.6}", "",
       "groups[0].traffic.one_way_share"},
      {"traffic: {rate: 1M, burst: {duration: 2s, period: 1s}}", "",
       "groups[0].traffic.burst.duration"},
      {"", "measurement: {from: 10s}", "measurement.from"},
      {"", "minimums: {moves: 1}", "minimums.moves"},
      {"", "events: [{action: kill}]", "events[0].at"},
      {"", "events: [{at: 11s, action: kill}]", "events[0].at"},
      {"", "events: [{at: 1s, action: reboot}]", "events[0].action"},
      {"", "events: [{after: kill, action: kill}]", "events[0].after"},
      {"", "events: [{at: 1s, action: kill, group: a}]", "events[0].group"},
      {"", "events: [{at: 1s, action: move, group: b}]", "events[0].group"},
      {"", "events: [{at: 1s, action: replay, select: previous}]", "events[0].select"},
      {"", "events: [{at: 1s, action: kill, role: store, select: busiest}]", "events[0].select"},
      {"device: phone", "", "groups[0].device"},
      {"", "events: [{at: 1s, action: change, until: change}]", "events[0].until"},
      {"", "events: [{at: 1s, action: change, every: 1s, until: kill}]", "events[0].until"},
      {"",
       "events: [{at: 1s, action: change, every: 1s, until: kill}, {after: change, action: kill}]",
       "events[0].until"},
  };
  for (const auto& [group_fields, top_level_fields, expected_field] : cases) {
    const Expected<Scenario> scenario = parse_scenario(group_fields, top_level_fields);
    ASSERT_FALSE(scenario.has_value()) << expected_field;
    EXPECT_EQ(scenario.error().field, expected_field) << scenario.error().message;
  }
}

TEST(ScenarioTest, ScalesTunnelsNodesAndCountsButNoLimit) {
  Scenario scenario = parse_scenario("tenants: 1, traffic: {packet_rate: 500}", R"(
cluster: {nodes: 200, frontends: 4, controllers: 6}
events:
  - {at: 0s, every: 1s, until: drain, action: rekey, count: 100}
  - {at: 1s, action: kill, role: controller, count: 3}
  - {at: 1s, action: drain, count: 30}
minimums: {move_count: 50, loss_ratio: 0.5}
maximums: {move_count: 90}
)")
                          .value();
  scale_scenario(scenario, 0.1);

  EXPECT_EQ(scenario.groups[0].tunnel_count, 100);
  EXPECT_EQ(scenario.groups[0].tenant_count, 1);
  EXPECT_EQ(scenario.groups[0].traffic.packets_per_second, 50);
  EXPECT_EQ(scenario.cluster.node_count, 20);
  EXPECT_EQ(scenario.cluster.frontend_count, 2);
  EXPECT_EQ(scenario.events[0].ending_event_index, 2);
  EXPECT_EQ(std::get<RekeyTunnels>(scenario.events[0].action).tunnels.count, 10);
  EXPECT_EQ(std::get<InjectFault>(scenario.events[1].action).processes.count, 3);
  EXPECT_EQ(std::get<DrainNodes>(scenario.events[2].action).processes.count, 3);
  EXPECT_EQ(scenario.minimums[0].value, 5);
  EXPECT_EQ(scenario.minimums[1].value, 0.5);
  EXPECT_EQ(scenario.maximums[0].value, 90);
}

TEST(PlanTest, LargeNetworkHasSeveralHostsAndDisjointPrefixes) {
  Scenario scenario = parse_scenario("tenants: 1, tunnels_per_network: 10k").value();
  scenario.groups[0].tunnel_count = 10'000;
  const Plan plan = make_plan(scenario, 1, 100);
  std::set<IpAddress> host_addresses;
  std::set<IpPrefix> prefixes{plan.networks.at(0).network.prefix};
  for (const PlannedTunnel& tunnel : plan.tunnels) {
    host_addresses.insert(tunnel.config.get_tenant_host_address());
    prefixes.insert(tunnel.config.peer_prefix);
  }
  EXPECT_EQ(plan.networks.size(), 1);
  EXPECT_EQ(host_addresses.size(), 3);
  EXPECT_EQ(prefixes.size(), 10'001);
}

TEST(PlanTest, LaptopsOfATenantShareAPoolWithTwoAddressesForEach) {
  const Plan plan = make_plan(parse_scenario("tenants: 2, device: laptop").value(), 1, 100);
  EXPECT_EQ(plan.networks.size(), 2);
  EXPECT_EQ(plan.tunnels.back().config.peer_prefix.to_string(), "100.64.0.0/22");
}

TEST(PlanTest, MixedTrafficHasStandardShares) {
  const Scenario scenario = parse_scenario("traffic: {shape: mixed, packet_rate: 100k}").value();
  std::vector<double> rates;
  std::array<int, 3> counts_by_active_directions{};
  for (const PlannedTunnel& tunnel : make_plan(scenario, 1, 100).tunnels) {
    const auto [inbound, outbound] = tunnel.config.packets_per_second;
    ++counts_by_active_directions.at((inbound > 0 ? 1 : 0) + (outbound > 0 ? 1 : 0));
    rates.push_back(tunnel.get_packet_rate());
  }
  EXPECT_EQ(counts_by_active_directions, (std::array{500, 100, 400}));
  std::ranges::sort(rates, std::greater());
  EXPECT_NEAR(std::reduce(rates.begin(), rates.end()), 100'000, 1e-6);
  EXPECT_DOUBLE_EQ(rates[0] / rates[99], 100);
}

TEST(PlanTest, PeersAreDistinctAndPrefixesOverlap) {
  std::set<IpAddress> peer_addresses;
  std::set<IpAddress> vtep_addresses;
  std::set<IpPrefix> prefixes;
  for (const PlannedTunnel& tunnel : make_plan(parse_scenario("").value(), 1, 100).tunnels) {
    peer_addresses.insert(tunnel.config.peer_address);
    vtep_addresses.insert(tunnel.config.network.vtep_address);
    prefixes.insert({tunnel.config.peer_prefix, tunnel.config.network.prefix});
  }
  EXPECT_EQ(peer_addresses.size(), 1000);
  EXPECT_EQ(vtep_addresses.size(), 500);
  EXPECT_EQ(prefixes.size(), 3);
}

TEST(PlanTest, LargeTenantsHaveSeveralNetworks) {
  const Plan plan = make_plan(parse_scenario("tenants: 3").value(), 1, 100);
  EXPECT_EQ(plan.tenant_count, 3);
  EXPECT_EQ(plan.networks.size(), 63);
  EXPECT_EQ(plan.tunnels.size(), 1000);
}

TEST(PlanTest, SeedDecidesWhichTunnelIsBusiest) {
  const Scenario scenario = parse_scenario("traffic: {shape: mixed, packet_rate: 100k}").value();
  const auto find_busiest_tunnel = [&](std::uint64_t seed) {
    const Plan plan = make_plan(scenario, seed, 100);
    return std::ranges::max_element(plan.tunnels, {}, &PlannedTunnel::get_packet_rate)->config.id;
  };
  EXPECT_EQ(find_busiest_tunnel(1), find_busiest_tunnel(1));
  EXPECT_NE(find_busiest_tunnel(1), find_busiest_tunnel(2));
}

}  // namespace
}  // namespace ipsecgw::scenario
