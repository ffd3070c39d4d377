#include "data_plane/frontend/direct/steering_interfaces.h"

#include <net/if.h>

#include "data_plane/packet_io/routing/network_interface.h"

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

}  // namespace ipsecgw
