// A scenario file (docs/load-testing.md), parsed and validated.
#pragma once

#include <span>

#include "peer/tunnel_config.h"
#include "scenario/event.h"

namespace ipsecgw {
class FieldReader;
}

namespace ipsecgw::scenario {

inline constexpr std::uint32_t max_tunnel_count = 1'000'000;

struct GroupTraffic {
  double packets_per_second = 0;  // Of all the group's tunnels, in both directions.
  double zipf_exponent = 0;       // Zero gives every active tunnel the same rate.
  double idle_share = 0;
  double one_way_share = 0;
  double inbound_share = 0.5;  // Of the packets of a two-way tunnel.
  peer::TrafficShape shape;
  // Replaces packets_per_second by this multiple of the most that a node can forward.
  std::optional<double> node_capacity_factor;
};

struct TunnelGroup {
  std::string name;
  peer::DeviceKind kind = peer::DeviceKind::router;
  std::uint32_t tunnel_count = 0;
  std::uint32_t tenant_count = 0;
  std::uint32_t tunnels_per_network = 16;  // At most.
  std::uint32_t bgp_prefix_count = 0;      // Of each BGP router.
  bool is_initially_open = true;
  std::optional<std::string> initial_node;  // Default: wherever the scheduler places each tunnel.
  checker::Commitment commitment;
  std::optional<checker::Commitment> tenant_commitment;  // Each tenant's tunnels share one.
  peer::PeerProfile profile;
  std::uint32_t peers_per_address = 1;  // Those that share one are behind a NAT.
  std::optional<peer::WanConditions> wan;
  GroupTraffic traffic;
};

// Offsets from the start of traffic.
struct MeasurementWindow {
  Duration begin{};
  Duration end{};
};

struct Scenario {
  std::string description;
  Duration duration{};
  MeasurementWindow measurement;
  bool is_overload_expected = false;
  bool compares_usage = false;
  LocalClusterOptions cluster;
  std::optional<std::uint32_t> generator_thread_count;
  std::vector<TunnelGroup> groups;
  std::vector<Event> events;
  std::vector<FigureBound> minimums;
  std::vector<FigureBound> maximums;
};

// figure_names are the report fields that minimums, maximums and triggers may name.
[[nodiscard]] Expected<Scenario> read_scenario(FieldReader& reader,
                                               std::span<const std::string_view> figure_names);

}  // namespace ipsecgw::scenario
