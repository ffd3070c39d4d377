#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "proto/configuration.pb.h"
#include "shared/common/address.h"

namespace ipsecgw {

// The provider's side of a tenant network. It consists of sorted arrays, so that a packet thread
// can search, replace and free it quickly however many routes the network has.
class NetworkConfiguration {
 public:
  NetworkConfiguration() = default;
  explicit NetworkConfiguration(const proto::NetworkRecord& record);

  [[nodiscard]] bool is_empty() const { return vteps_.empty(); }
  [[nodiscard]] const MacAddress& get_gateway_mac() const { return gateway_mac_; }
  // Returns null unless address is that of one of the network's VTEPs.
  [[nodiscard]] const Endpoint* find_vtep(const IpAddress& address) const;
  [[nodiscard]] bool has_router(const MacAddress& address) const;
  [[nodiscard]] bool has_route_to(const IpAddress& address) const;
  // Whether address is number 1 of the prefix of a route.
  [[nodiscard]] bool is_first_host(const IpAddress& address) const;

 private:
  absl::InlinedVector<Endpoint, 1> vteps_;
  MacAddress gateway_mac_;
  std::vector<MacAddress> router_macs_;
  std::vector<IpAddress> first_hosts_;
  std::vector<IpPrefix> outermost_prefixes_;
};

}  // namespace ipsecgw
