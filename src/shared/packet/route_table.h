// The routes of a tenant network, whatever their source.
#pragma once

#include <absl/container/inlined_vector.h>

#include "shared/common/identifiers.h"
#include "shared/packet/prefix_table.h"

namespace ipsecgw {

struct NextHop {
  Endpoint vtep;
  MacAddress router_mac;

  bool operator==(const NextHop&) const = default;
};

// Where the addresses of a prefix are: behind a VTEP, or behind tunnels.
struct RouteTarget {
  NextHop next_hop;
  absl::InlinedVector<TunnelIndex, 2> tunnel_indexes;
  bool is_shared = false;  // As in proto::RouteEntry.

  [[nodiscard]] bool is_empty() const { return *this == RouteTarget{}; }
  bool operator==(const RouteTarget&) const = default;
};

using RouteTable = PrefixTable<RouteTarget>;

}  // namespace ipsecgw
