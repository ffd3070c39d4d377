#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <variant>

#include "shared/packet/address_range.h"
#include "shared/packet/route_table.h"

namespace ipsecgw {
namespace proto {
class NetworkRecord;
}

// A table with the addresses of its VTEPs.
class IndexedRouteTable : public RouteTable {
 public:
  explicit IndexedRouteTable(RouteTable routes);

  [[nodiscard]] bool has_vtep(const IpAddress& address) const {
    return vtep_addresses_.contains(address);
  }

 private:
  absl::flat_hash_set<IpAddress> vtep_addresses_;
};

// The tables that a TunnelSpec names. One that it does not name is null.
struct SharedRoutes {
  std::shared_ptr<const IndexedRouteTable> vtep_routes;
  std::shared_ptr<const IndexedRouteTable> tunnel_routes;
};

// The prefixes that one tunnel has learned by BGP, whether or not their routes are the best.
using LearnedPrefixes = PrefixTable<std::monostate>;

// The routes of a tenant network. A network with one route, the usual case, is looked up without
// leaving this object, which saves the two cache misses of a hash table.
class TenantRoutes {
 public:
  struct Route {
    NumericAddressRange destinations;
    NextHop next_hop;
    std::uint8_t prefix_length;
  };

  // Has no route.
  TenantRoutes() = default;
  // network has no routes if tables.vtep_routes is set.
  TenantRoutes(const proto::NetworkRecord& network, SharedRoutes tables);

  // Returns the next hop of the longest prefix that contains destination, or null.
  [[nodiscard]] const NextHop* find_next_hop(const IpAddress& destination) const {
    if (!only_route_) return find_next_hop_in_table(destination);
    const bool is_match = only_route_->destinations.contains(destination);
    return is_match ? &only_route_->next_hop : nullptr;
  }

  // Returns null unless the network has exactly one route to a VTEP.
  [[nodiscard]] const Route* get_only_route() const {
    return only_route_ ? &*only_route_ : nullptr;
  }
  [[nodiscard]] bool has_tunnel_routes() const { return tables_.tunnel_routes != nullptr; }

  // Returns whether any route leads to a VTEP at address.
  [[nodiscard]] bool has_vtep(const IpAddress& address) const {
    if (only_route_) return only_route_->next_hop.vtep.address == address;
    return tables_.vtep_routes && tables_.vtep_routes->has_vtep(address);
  }

  // Returns false if the longest remote prefix that contains source is not one of tunnel_index.
  // For a tunnel without tunnel_routes, the selectors of its SAs already ensure that it is.
  [[nodiscard]] bool is_source_allowed(const IpAddress& source, TunnelIndex tunnel_index) const {
    return !tables_.tunnel_routes || is_source_allowed_by_table(source, tunnel_index);
  }

  // The check for a tunnel whose selectors admit any source. Returns whether the longest remote
  // prefix that contains source is the tunnel's, or a learned prefix contains source and no
  // configured route takes precedence over that.
  [[nodiscard]] bool has_source_route(const IpAddress& source, TunnelIndex tunnel_index,
                                      const LearnedPrefixes& learned_prefixes) const;

  // Returns whether a route contains destination, and no longer remote prefix does.
  [[nodiscard]] bool is_behind_vtep(const IpAddress& destination) const;

 private:
  [[nodiscard]] const NextHop* find_next_hop_in_table(const IpAddress& destination) const;
  // Each returns the length of the longest matching prefix, or -1.
  [[nodiscard]] int get_vtep_match_length(const IpAddress& address) const;
  [[nodiscard]] int get_tunnel_match_length(const IpAddress& address) const;
  [[nodiscard]] bool is_source_allowed_by_table(const IpAddress& source,
                                                TunnelIndex tunnel_index) const;

  SharedRoutes tables_;
  std::optional<Route> only_route_;
};

}  // namespace ipsecgw
