#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "proto/configuration.pb.h"
#include "shared/common/address.h"

namespace ipsecgw::ike {

// Returns the prefixes of network's routes, with many host routes summarized.
[[nodiscard]] std::vector<IpPrefix> list_route_prefixes(const proto::NetworkRecord& network);

// Returns the prefixes that stand for network in traffic selectors: its configured ones, or else
// prefixes that contain its routes and fit one TS payload.
[[nodiscard]] std::vector<IpPrefix> list_selector_prefixes(const proto::NetworkRecord& network);

// Returns up to 16 prefixes as they are, and otherwise at most 128 that contain them.
[[nodiscard]] std::vector<IpPrefix> summarize_office_prefixes(
    const absl::btree_multiset<IpPrefix>& prefixes);

// The two sides of a tunnel's child SAs.
struct TunnelSelectors {
  std::vector<IpPrefix> gateway_prefixes;
  std::vector<IpPrefix> device_prefixes;
};

// network_prefixes is a result of list_selector_prefixes(). transit_prefixes has the remote
// prefixes that tunnel may reach, and may include its own. The time is logarithmic in their number.
[[nodiscard]] TunnelSelectors make_tunnel_selectors(
    const proto::TunnelRecord& tunnel, const std::vector<IpPrefix>& network_prefixes,
    const absl::btree_multiset<IpPrefix>& transit_prefixes);

// Returns 0.0.0.0/0 and ::/0.
[[nodiscard]] const std::vector<IpPrefix>& list_default_prefixes();

// Whether one of the network's service_peers may be behind tunnel.
[[nodiscard]] bool may_host_service_peer(const proto::NetworkRecord& network,
                                         const proto::TunnelRecord& tunnel);
// Adds the network's service_address to the selectors of such a tunnel.
void add_service_selector(const proto::NetworkRecord& network, const proto::TunnelRecord& tunnel,
                          TunnelSelectors& selectors);

}  // namespace ipsecgw::ike
