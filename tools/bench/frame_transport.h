// Plays peers and tenant networks at the far ends of Ethernet links. It bypasses the IP stack,
// which takes several times as long as everything else that the generator does for a packet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <filesystem>

#include "load/host_transport.h"
#include "peer/tunnel_config.h"

namespace ipsecgw::bench {

inline constexpr std::uint16_t ike_port = 500;
inline constexpr std::uint16_t nat_t_port = 4500;
inline constexpr std::uint16_t vxlan_port = 4789;

struct Wiring {
  std::filesystem::path network_namespace;  // Has the far ends of all links, and nothing else.
  // The indexes of the interfaces through which hosts send, unless their tunnel has its own.
  int peer_interface = 0;
  int tenant_interface = 0;
  std::span<const std::atomic<int>> tunnel_interfaces;  // By TunnelId, or empty. Zero is none.
  MacAddress gateway_mac;                               // Each is the same on all links.
  MacAddress router_mac;

  // The simulated hosts always use ESP in UDP, and VXLAN. For a gateway without them, the transport
  // removes those headers from what it sends and restores them on what it receives.
  bool uses_udp_encapsulation = true;
  bool uses_vxlan = true;
  // Without VXLAN, the network of each prefix's first address. It is complete before any packet
  // is sent.
  absl::flat_hash_map<IpAddress, peer::TenantNetwork> networks;
};

// wiring outlives the result.
[[nodiscard]] Expected<std::unique_ptr<load::HostTransport>> create_frame_transport(
    const Wiring& wiring);

}  // namespace ipsecgw::bench
