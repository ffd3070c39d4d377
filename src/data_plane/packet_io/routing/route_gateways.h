// Which routers can take each other's place, according to the kernel's multipath routes.
#pragma once

#include <map>
#include <set>

#include "shared/common/address.h"

namespace ipsecgw {

using GatewayAlternatives = std::map<IpAddress, std::set<IpAddress>>;

struct RouteGateways {
  std::set<IpAddress> addresses;  // Of all routes.
  // For each gateway of a multipath route, the others that all of its multipath routes have.
  GatewayAlternatives alternatives;
  // The gateways of the default route that the main table uses, by AF_INET or AF_INET6.
  std::map<int, std::set<IpAddress>> default_gateways;
};

// The result is empty if the kernel has so many routes that reading them would stall the thread.
[[nodiscard]] RouteGateways read_route_gateways();

}  // namespace ipsecgw
