#include "data_plane/rate_control/link_budget.h"

#include <algorithm>

#include "data_plane/packet_io/routing/network_interface.h"

namespace ipsecgw {

std::map<std::string, std::size_t> count_traversals(const LinkTopology& topology,
                                                    const std::vector<NetworkLoad>& loads) {
  std::map<std::string, NetworkLoad> totals;
  for (const NetworkLoad& load : loads) {
    std::set<std::string> names;
    for (const std::string& name : load.interface_names)
      names.merge(topology.list_bottlenecks(name));
    for (const std::string& name : names) {
      totals[name].receive_count += load.receive_count;
      totals[name].transmit_count += load.transmit_count;
    }
  }
  std::map<std::string, std::size_t> counts;
  for (const auto& [name, total] : totals) {
    counts[name] = std::max(total.receive_count, total.transmit_count);
  }
  return counts;
}

double read_link_budget(const std::vector<NetworkLoad>& loads, const LinkSettings& settings) {
  double budget = 0;
  for (const auto& [name, count] : count_traversals(LinkTopology::read(), loads)) {
    for (const auto& speed : {read_interface_speed(name), settings.max_bits_per_second}) {
      if (!speed) continue;
      const double rate = static_cast<double>(*speed) / static_cast<double>(count);
      if (budget == 0 || rate < budget) budget = rate;
    }
  }
  return budget;
}

}  // namespace ipsecgw
