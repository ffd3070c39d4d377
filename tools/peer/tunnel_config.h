// Everything that defines a simulated tunnel: its peer, its tenant network and its traffic.
#pragma once

#include <string>

#include "checker/commitment_meter.h"
#include "peer/peer_profile.h"
#include "peer/traffic_source.h"
#include "peer/wan_model.h"
#include "shared/common/address.h"
#include "shared/common/bytes.h"
#include "shared/common/identifiers.h"

namespace ipsecgw::peer {

using checker::Direction;
using checker::PerDirection;
using checker::TunnelId;

// The inner UDP port of a flood, whose packets a device only counts.
inline constexpr std::uint16_t flood_port = 19;

[[nodiscard]] inline IpAddress add_to_ipv4_address(const IpAddress& base, std::size_t offset) {
  std::array<std::uint8_t, IpAddress::ipv4_size> bytes{};
  write_big_endian(
      bytes.data(),
      static_cast<std::uint32_t>(read_big_endian<std::uint32_t>(base.get_bytes().data()) + offset));
  return IpAddress::read_ipv4(bytes.data());
}

struct TenantNetwork {
  Vni vni = 0;
  IpPrefix prefix;
  IpAddress vtep_address;
  MacAddress router_mac;
  MacAddress gateway_mac;
};

// A laptop signs in with a password, and gets its address from the network's pool.
enum class DeviceKind { router, laptop, bgp_router };

struct TunnelConfig {
  TunnelId id = 0;  // Below 2^20 - 1.
  DeviceKind kind = DeviceKind::router;
  std::string peer_id;                 // For a laptop, also the name of its user.
  IpAddress peer_address;              // As the gateway sees it.
  std::size_t nat_index = 0;           // Numbers the peers that have the same address.
  IpPrefix peer_prefix;                // For a laptop, the pool until it has an address.
  std::uint32_t bgp_prefix_count = 0;  // With peer_prefix.
  std::size_t index_in_network = 0;
  TenantNetwork network;
  std::uint8_t tenant_host_number = 1;  // See get_tenant_host_address().
  checker::Commitment commitment;
  std::optional<checker::Commitment> tenant_commitment;
  Vni tenant_id = 0;  // That of the tenant's first network.
  PeerProfile profile;
  std::optional<WanConditions> wan;
  TrafficShape shape;
  PerDirection<double> packets_per_second;
  bool captures_packets = false;  // For replays.

  // Returns the address in network.prefix with which the device exchanges packets.
  [[nodiscard]] IpAddress get_tenant_host_address() const {
    return add_to_ipv4_address(network.prefix.address, tenant_host_number);
  }
};

// The gateway's side of a tunnel's configuration.
struct Credentials {
  std::string gateway_id;
  std::string psk;  // For a laptop, the password.
};

}  // namespace ipsecgw::peer
