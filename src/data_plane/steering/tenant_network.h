#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <vector>

#include "data_plane/steering/network_configuration.h"
#include "shared/common/identifiers.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/prefetch.h"
#include "shared/packet/prefix_table.h"

namespace ipsecgw {

// Of the tunnels that share a prefix, those with the lowest value carry it.
struct RoutePreference {
  bool is_withdrawn = false;
  std::uint32_t priority = 0;  // Zero for a tunnel that shares no prefix.

  auto operator<=>(const RoutePreference&) const = default;
};

// What a front end knows about one VNI. Routes and configuration may arrive in either order.
class TenantNetwork {
 public:
  // An empty configuration removes the previous one and keeps the routes.
  void set_configuration(NetworkConfiguration configuration);

  // While a prefix passes from a deleted tunnel to a new one, both hold it and the later is used.
  void add_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index,
                 RoutePreference preference = {});
  // The route must have been added.
  void remove_route(const IpPrefix& remote_prefix, TunnelIndex tunnel_index);

  [[nodiscard]] bool is_configured() const { return !configuration_.is_empty(); }
  [[nodiscard]] bool has_routes() const { return !routes_.is_empty(); }
  [[nodiscard]] const MacAddress& get_gateway_mac() const {
    return configuration_.get_gateway_mac();
  }

  // Returns null unless address is that of one of the network's VTEPs.
  [[nodiscard]] const Endpoint* find_vtep(const IpAddress& address) const {
    return configuration_.find_vtep(address);
  }
  // Returns the tunnel with the longest remote prefix that contains packet.destination. Of several
  // with equal preference, every front end returns the same one for a flow.
  [[nodiscard]] std::optional<TunnelIndex> find_tunnel(const IpPacketInfo& packet) const;
  // Starts loading what find_tunnel() reads in a network with few routes.
  void prefetch_routes() const { prefetch_range(&routes_, &candidates_); }

  // Whether the gateway answers the ARP request or neighbor solicitation of requester for target.
  // It answers only the network's routers, and only for addresses that no tenant host should have:
  // those behind a tunnel, 169.254.0.1, fe80::1, and address 1 of each of the network's prefixes.
  [[nodiscard]] bool is_next_hop(const MacAddress& requester, const IpAddress& target) const;

 private:
  using TunnelList = absl::InlinedVector<TunnelIndex, 2>;
  struct Candidate {
    TunnelIndex tunnel_index = 0;
    RoutePreference preference;
  };

  void select_tunnels(const IpPrefix& remote_prefix);

  NetworkConfiguration configuration_;
  PrefixTable<TunnelList> routes_;  // The preferred ones of candidates_.
  std::map<IpPrefix, absl::InlinedVector<Candidate, 1>> candidates_;  // In order of addition.
};

}  // namespace ipsecgw
