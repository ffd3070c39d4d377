#include "data_plane/node/tenant_routes.h"

#include "proto/configuration.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

TenantRoutes::TenantRoutes(const proto::NetworkRecord& network) {
  if (network.routes_size() > 1) table_ = std::make_unique<PrefixTable<NextHop>>();
  for (const proto::VxlanRoute& route : network.routes()) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    const NextHop next_hop{to_endpoint(route.vtep()), to_mac_address(route.router_mac())};
    if (table_) {
      table_->insert_prefix(prefix, next_hop);
    } else {
      only_route_ = Route{prefix.address, prefix.get_last_address(), next_hop};
    }
  }
}

}  // namespace ipsecgw
