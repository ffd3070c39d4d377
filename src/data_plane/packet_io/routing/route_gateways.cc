#include "data_plane/packet_io/routing/route_gateways.h"

#include <linux/rtnetlink.h>

#include "data_plane/packet_io/routing/netlink_dump.h"

namespace ipsecgw {
namespace {

std::set<IpAddress> list_gateways(const nlmsghdr& route) {
  std::set<IpAddress> gateways;
  const auto add_gateway = [&](ByteSpan attributes) {
    const auto address = IpAddress::from_bytes(find_attribute(attributes, RTA_GATEWAY));
    if (address) gateways.insert(*address);
  };
  const ByteSpan attributes = get_attributes(route, sizeof(rtmsg));
  add_gateway(attributes);
  for (ByteSpan next_hops = find_attribute(attributes, RTA_MULTIPATH); !next_hops.empty();) {
    const std::size_t size = reinterpret_cast<const rtnexthop*>(next_hops.data())->rtnh_len;
    add_gateway(next_hops.first(size).subspan(sizeof(rtnexthop)));
    next_hops = next_hops.subspan(MNL_ALIGN(size));
  }
  return gateways;
}

void add_route(const nlmsghdr& route, RouteGateways& result) {
  const std::set<IpAddress> gateways = list_gateways(route);
  const auto& header = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&route));
  if (header.rtm_table == RT_TABLE_MAIN && header.rtm_dst_len == 0 && header.rtm_src_len == 0 &&
      header.rtm_tos == 0 && (header.rtm_flags & RTNH_F_DEAD) == 0) {
    // The kernel lists the routes of a prefix by ascending metric.
    result.default_gateways.try_emplace(header.rtm_family, gateways);
  }
  result.addresses.insert(gateways.begin(), gateways.end());
  if (gateways.size() < 2) return;
  for (const IpAddress& gateway : gateways) {
    std::erase_if(
        result.alternatives.try_emplace(gateway, gateways).first->second,
        [&](const IpAddress& other) { return other == gateway || !gateways.contains(other); });
  }
}

}  // namespace

RouteGateways read_route_gateways() {
  RouteGateways result;
  const bool is_complete = dump_netlink_table(
      RTM_GETROUTE, sizeof(rtmsg), [&](const nlmsghdr& route) { add_route(route, result); });
  return is_complete ? result : RouteGateways();
}

}  // namespace ipsecgw
