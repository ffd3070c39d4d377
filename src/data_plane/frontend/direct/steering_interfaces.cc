#include "data_plane/frontend/direct/steering_interfaces.h"

#include <arpa/inet.h>
#include <net/if.h>

#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/steering/steering_mirror.h"

namespace ipsecgw {

std::vector<std::string> list_side_interfaces(const EdgeConfig& config, std::size_t side_index) {
  if (!config.interface_names[side_index].empty()) return config.interface_names[side_index];
  // The loopback interface has all of 127.0.0.0/8 without an entry.
  return {find_interface_name(config.get_endpoint(side_index).address)
              .value_or(std::string(loopback_interface_name))};
}

Expected<std::map<std::string, unsigned>> list_steering_interfaces(const EdgeConfig& config,
                                                                   std::size_t side_index) {
  std::vector<std::string> names = list_side_interfaces(config, side_index);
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

Expected<std::set<std::string>> write_steering_sides(
    const EdgeConfig& config, std::span<SteeringSide, edge_side_count> sides) {
  std::set<std::string> names;
  for (std::size_t side_index = 0; side_index < edge_side_count; ++side_index) {
    const Endpoint& endpoint = config.get_endpoint(side_index);
    SteeringSide& side = sides[side_index] = {.address = to_steering_address(endpoint.address),
                                              .port = htons(endpoint.port),
                                              .is_ipv4 = endpoint.address.is_ipv4()};
    ASSIGN_OR_RETURN(const auto interfaces, list_steering_interfaces(config, side_index));
    std::ranges::transform(interfaces, side.interface_indexes,
                           [](const auto& entry) { return entry.second; });
    for (const auto& [name, index] : interfaces) names.insert(name);
  }
  sides[peer_side_index].accepts_raw_esp = config.accepts_raw_esp;
  sides[peer_side_index].ike_port = htons(config.ike_endpoint.port);
  return names;
}

}  // namespace ipsecgw
