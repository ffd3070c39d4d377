// A scenario's groups, expanded into individual tenants, networks and tunnels.
#pragma once

#include <map>

#include "scenario/scenario.h"

namespace ipsecgw::scenario {

// A host in a tenant network, with a VTEP of its own. One generator thread plays it and its
// tunnels.
struct PlannedHost {
  std::size_t network_index = 0;
  std::vector<peer::TunnelId> tunnel_ids;
};

struct PlannedNetwork {
  std::size_t tenant_index = 0;
  peer::TenantNetwork network;  // Without gateway_mac, which the gateway assigns.
  std::vector<peer::TunnelId> tunnel_ids;
  std::vector<std::size_t> host_indices;  // Only a large network has several.
};

struct PlannedTunnel {
  std::size_t group_index = 0;
  std::size_t network_index = 0;
  std::size_t host_index = 0;
  peer::TunnelConfig config;

  [[nodiscard]] double get_packet_rate() const {
    return config.packets_per_second.inbound + config.packets_per_second.outbound;
  }
};

// All networks have the same prefix and the same peer prefixes, so that only the VNI and the keys
// separate the tenants. Peers and VTEPs have loopback addresses.
struct Plan {
  std::size_t tenant_count = 0;
  std::map<std::size_t, checker::Commitment> tenant_commitments;  // By tenant index.
  std::vector<PlannedNetwork> networks;
  std::vector<PlannedHost> hosts;
  std::vector<PlannedTunnel> tunnels;  // Indexed by TunnelId.
};

// seed decides which tunnel of a group gets which rate. The set of rates does not depend on it.
// node_packets_per_second is the capacity to which GroupTraffic::node_capacity_factor refers.
[[nodiscard]] Plan make_plan(const Scenario& scenario, std::uint64_t seed, Vni first_vni,
                             double node_packets_per_second = 0);

}  // namespace ipsecgw::scenario
