// Everything that defines a simulated tunnel: its peer, its tenant network and its traffic.
#pragma once

#include <string>

#include "checker/commitment_meter.h"
#include "peer/peer_profile.h"
#include "peer/traffic_source.h"
#include "peer/wan_model.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"

namespace ipsecgw::peer {

using checker::Direction;
using checker::PerDirection;
using checker::TunnelId;

// The inner UDP port of a flood, whose packets a device only counts.
inline constexpr std::uint16_t flood_port = 19;

struct TenantNetwork {
  Vni vni = 0;
  IpPrefix prefix;
  IpAddress vtep_address;
  MacAddress router_mac;
  MacAddress gateway_mac;
};

struct TunnelConfig {
  TunnelId id = 0;  // Below 2^20 - 1.
  std::string peer_id;
  IpAddress peer_address;     // As the gateway sees it.
  std::size_t nat_index = 0;  // Numbers the peers that have the same address.
  IpPrefix peer_prefix;
  TenantNetwork network;
  checker::Commitment commitment;
  std::optional<checker::Commitment> tenant_commitment;
  Vni tenant_id = 0;  // That of the tenant's first network.
  PeerProfile profile;
  std::optional<WanConditions> wan;
  TrafficShape shape;
  PerDirection<double> packets_per_second;
  bool captures_packets = false;  // For replays.
};

// The gateway's side of a tunnel's configuration.
struct Credentials {
  std::string gateway_id;
  std::string psk;
};

}  // namespace ipsecgw::peer
