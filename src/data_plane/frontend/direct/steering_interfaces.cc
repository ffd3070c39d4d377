#include "data_plane/frontend/direct/steering_interfaces.h"

#include <net/if.h>

#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/packet_io/routing/route_netlink.h"

namespace ipsecgw {

Expected<std::string> find_default_interface(const IpAddress& address) {
  if (auto name = find_interface_name(address)) return name;
  ASSIGN_OR_RETURN(RouteNetlink netlink, RouteNetlink::open());
  const auto route = netlink.find_route(address.fill_host_bits(0, false), address);
  std::array<char, IF_NAMESIZE> name{};
  if (route && if_indextoname(route->interface_index, name.data()) != nullptr) return name.data();
  return std::string(loopback_interface_name);
}

Expected<std::map<std::string, unsigned>> list_steering_interfaces(const EdgeConfig& config,
                                                                   std::size_t side_index) {
  std::vector<std::string> names = config.interface_names[side_index];
  if (names.empty()) {
    const Endpoint& endpoint =
        side_index == peer_side_index ? config.nat_t_endpoint : config.vxlan_endpoint;
    ASSIGN_OR_RETURN(names.emplace_back(), find_default_interface(endpoint.address));
  }
  names.emplace_back(loopback_interface_name);
  std::map<std::string, unsigned> interfaces;
  for (const std::string& name : names) {
    interfaces[name] = if_nametoindex(name.c_str());
    if (interfaces[name] == 0) {
      return make_system_error(
          fmt::format("find interface '{}' of {}", name, interface_field_names[side_index]));
    }
  }
  return interfaces;
}

}  // namespace ipsecgw
