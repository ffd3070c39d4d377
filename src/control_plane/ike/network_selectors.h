#pragma once

#include <vector>

#include "proto/configuration.pb.h"
#include "shared/common/address.h"

namespace ipsecgw::ike {

// Returns the prefixes that stand for network in traffic selectors: its configured ones, or else
// prefixes that contain its routes and fit one TS payload.
[[nodiscard]] std::vector<IpPrefix> list_selector_prefixes(const proto::NetworkRecord& network);

// The two sides of a tunnel's child SAs.
struct TunnelSelectors {
  std::vector<IpPrefix> gateway_prefixes;
  std::vector<IpPrefix> device_prefixes;
};

// network_prefixes is a result of list_selector_prefixes(). transit_prefixes has the remote
// prefixes that tunnel may reach, and may include its own.
[[nodiscard]] TunnelSelectors make_tunnel_selectors(const proto::TunnelRecord& tunnel,
                                                    const std::vector<IpPrefix>& network_prefixes,
                                                    std::span<const IpPrefix> transit_prefixes);

}  // namespace ipsecgw::ike
