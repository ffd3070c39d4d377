#include "scenario/plan.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ipsecgw::scenario {
namespace {

using PacketRates = peer::PerDirection<double>;

// The hosts of max_tunnel_count tunnels fit a network's prefix.
constexpr std::size_t max_tunnels_per_host = 4096;
constexpr std::size_t max_vtep_count = 1024;

constexpr std::uint32_t first_vtep_address = 0x7f20'0001;  // 127.32.0.1
constexpr std::uint32_t first_peer_address = 0x7f40'0001;  // 127.64.0.1
constexpr std::uint32_t first_peer_prefix = 0x0a01'0000;   // 10.1.0.0/24
constexpr std::uint32_t network_prefix = 0x0a02'0000;      // 10.2.0.0/24
constexpr std::uint32_t address_pool = 0x6440'0000;        // 100.64.0.0
constexpr MacAddress router_mac{{0x02, 0, 0, 0, 0, 0x02}};

IpAddress make_address(std::uint32_t base, std::size_t offset) {
  return peer::add_to_ipv4_address(IpAddress(), base + offset);
}

// index counts the tunnels of one network. The result skips 10.2.0.0/16.
IpPrefix make_peer_prefix(std::size_t index) {
  return {make_address(first_peer_prefix, (index < 256 ? index : index + 256) << 8), 24};
}

// A laptop that restarts holds two addresses until the gateway has ended its old session.
IpPrefix make_address_pool(std::size_t laptop_count) {
  return {make_address(address_pool, 0),
          static_cast<std::uint8_t>(32 - std::bit_width(2 * laptop_count + 2))};
}

// Returns the rates of the group's tunnels, highest first. One-way tunnels are spread evenly over
// the ranks and alternate in direction.
std::vector<PacketRates> compute_rates(const TunnelGroup& group, double node_packets_per_second) {
  const GroupTraffic& traffic = group.traffic;
  const double total_rate = traffic.node_capacity_factor
                                ? *traffic.node_capacity_factor * node_packets_per_second
                                : traffic.packets_per_second;
  const std::size_t active_count =
      std::max(1L, std::lround(group.tunnel_count * (1 - traffic.idle_share)));
  const std::size_t one_way_count = std::lround(group.tunnel_count * traffic.one_way_share);
  const auto get_weight = [&](std::size_t rank) {
    return std::pow(static_cast<double>(rank), -traffic.zipf_exponent);
  };
  double total_weight = 0;
  for (std::size_t rank = 1; rank <= active_count; ++rank) total_weight += get_weight(rank);

  std::vector<PacketRates> rates(group.tunnel_count);
  std::size_t assigned_one_way_count = 0;
  for (std::size_t rank = 1; rank <= active_count; ++rank) {
    double inbound_share = traffic.inbound_share;
    if (rank * one_way_count / active_count > assigned_one_way_count) {
      inbound_share = ++assigned_one_way_count % 2 == 1 ? 1 : 0;
    }
    const double rate = total_rate * get_weight(rank) / total_weight;
    rates[rank - 1] = {rate * inbound_share, rate * (1 - inbound_share)};
  }
  return rates;
}

void add_network(Plan& plan, Vni first_vni) {
  const std::size_t index = plan.networks.size();
  plan.networks.push_back(
      {.tenant_index = plan.tenant_count,
       .network = {.vni = static_cast<Vni>(first_vni + index),
                   .prefix = {make_address(network_prefix, 0), 24},
                   .vtep_address = make_address(first_vtep_address, index % max_vtep_count),
                   .router_mac = router_mac}});
}

// Adds a tunnel to the last network, which will have network_size tunnels.
void add_tunnel(Plan& plan, const Scenario& scenario, std::size_t group_index,
                const PacketRates& rates, Vni tenant_id, std::size_t network_size) {
  const TunnelGroup& group = scenario.groups[group_index];
  PlannedNetwork& network = plan.networks.back();
  const auto id = static_cast<peer::TunnelId>(plan.tunnels.size());
  const auto replays_group = [group_index](const Event& event) {
    const auto* const replay = std::get_if<ReplayPackets>(&event.action);
    return replay != nullptr && replay->tunnels.group_index.value_or(group_index) == group_index;
  };
  const bool continues_group = id > 0 && plan.tunnels.back().group_index == group_index;
  const std::size_t nat_index =
      continues_group ? (plan.tunnels.back().config.nat_index + 1) % group.peers_per_address : 0;
  if (network.tunnel_ids.size() % max_tunnels_per_host == 0) {
    network.host_indices.push_back(plan.hosts.size());
    plan.hosts.push_back({.network_index = plan.networks.size() - 1});
  }
  const bool is_laptop = group.kind == peer::DeviceKind::laptop;
  plan.tunnels.push_back(
      {.group_index = group_index,
       .network_index = plan.networks.size() - 1,
       .host_index = plan.hosts.size() - 1,
       .config = {.id = id,
                  .kind = group.kind,
                  .peer_id = is_laptop ? fmt::format("tunnel-{}", id)
                                       : fmt::format("tunnel-{}.load.example", id),
                  .peer_address = make_address(first_peer_address, id - nat_index),
                  .nat_index = nat_index,
                  .peer_prefix = is_laptop ? make_address_pool(network_size)
                                           : make_peer_prefix(network.tunnel_ids.size()),
                  .bgp_prefix_count = group.bgp_prefix_count,
                  .index_in_network = network.tunnel_ids.size(),
                  .network = network.network,
                  .tenant_host_number = static_cast<std::uint8_t>(network.host_indices.size()),
                  .commitment = group.commitment,
                  .tenant_commitment = group.tenant_commitment,
                  .tenant_id = tenant_id,
                  .profile = group.profile,
                  .wan = group.wan,
                  .shape = group.traffic.shape,
                  .packets_per_second = rates,
                  .captures_packets = std::ranges::any_of(scenario.events, replays_group)}});
  plan.tunnels.back().config.profile.is_behind_nat |= group.peers_per_address > 1;
  network.tunnel_ids.push_back(id);
  plan.hosts.back().tunnel_ids.push_back(id);
}

}  // namespace

Plan make_plan(const Scenario& scenario, std::uint64_t seed, Vni first_vni,
               double node_packets_per_second) {
  peer::RandomEngine engine(seed);
  Plan plan;
  for (std::size_t group_index = 0; group_index < scenario.groups.size(); ++group_index) {
    const TunnelGroup& group = scenario.groups[group_index];
    std::vector<PacketRates> rates = compute_rates(group, node_packets_per_second);
    std::ranges::shuffle(rates, engine);
    for (std::size_t remaining_count = group.tenant_count; remaining_count > 0; --remaining_count) {
      const std::size_t tunnel_count = rates.size() / remaining_count;
      const auto tenant_id = static_cast<Vni>(first_vni + plan.networks.size());
      for (std::size_t index = 0; index < tunnel_count; ++index) {
        if (index % group.tunnels_per_network == 0) add_network(plan, first_vni);
        add_tunnel(plan, scenario, group_index, rates.back(), tenant_id,
                   std::min<std::size_t>(tunnel_count, group.tunnels_per_network));
        rates.pop_back();
      }
      if (group.tenant_commitment)
        plan.tenant_commitments[plan.tenant_count] = *group.tenant_commitment;
      ++plan.tenant_count;
    }
  }
  return plan;
}

}  // namespace ipsecgw::scenario
