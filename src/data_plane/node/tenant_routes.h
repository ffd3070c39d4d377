#pragma once

#include <memory>
#include <optional>

#include "shared/packet/prefix_table.h"

namespace ipsecgw {
namespace proto {
class NetworkRecord;
}

struct NextHop {
  Endpoint vtep;
  MacAddress router_mac;
};

// The routes of a tenant network. A network with one route, the usual case, is looked up without
// leaving this object, which saves the two cache misses of a hash table.
class TenantRoutes {
 public:
  // Has no route.
  TenantRoutes() = default;
  explicit TenantRoutes(const proto::NetworkRecord& network);

  // Returns the next hop of the longest prefix that contains destination, or null.
  [[nodiscard]] const NextHop* find_next_hop(const IpAddress& destination) const {
    if (!only_route_) return table_ ? table_->find_longest_match(destination) : nullptr;
    const bool is_match =
        only_route_->first_address <= destination && destination <= only_route_->last_address;
    return is_match ? &only_route_->next_hop : nullptr;
  }

 private:
  struct Route {
    IpAddress first_address;
    IpAddress last_address;
    NextHop next_hop;
  };

  std::unique_ptr<PrefixTable<NextHop>> table_;
  std::optional<Route> only_route_;
};

}  // namespace ipsecgw
