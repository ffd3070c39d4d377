#include "data_plane/rate_control/interface_cost.h"

#include <algorithm>

#include "data_plane/packet_io/routing/network_interface.h"

namespace ipsecgw {
namespace {

// The bytes that accompany an inner packet: Ethernet with its preamble and gap (38), IPv6 and UDP
// (48), ESP with AES-CBC and SHA-512 (73), and a link's segment and record headers (43).
constexpr double max_overhead_size = 202;

}  // namespace

proto::CostModel apply_interface_cost(proto::CostModel model, const InterfaceUse& use) {
  // A commitment is charged the cost twice, and against cpu_share.
  const double nanoseconds_per_byte = 8e9 / static_cast<double>(use.bits_per_second) *
                                      static_cast<double>(use.traversal_count * use.thread_count) *
                                      model.cpu_share() / 2;
  const auto min_byte_cost = static_cast<float>(nanoseconds_per_byte);
  const auto min_packet_cost = static_cast<float>(nanoseconds_per_byte * max_overhead_size);
  for (proto::CipherCost& cost : *model.mutable_costs()) {
    cost.set_nanoseconds_per_byte(std::max(cost.nanoseconds_per_byte(), min_byte_cost));
    cost.set_nanoseconds_per_packet(std::max(cost.nanoseconds_per_packet(), min_packet_cost));
  }
  return model;
}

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

std::vector<InterfaceUse> read_interface_uses(const std::vector<NetworkLoad>& loads) {
  std::vector<InterfaceUse> uses;
  for (const auto& [name, count] : count_traversals(LinkTopology::read(), loads)) {
    if (const auto speed = read_interface_speed(name)) uses.push_back({*speed, count});
  }
  return uses;
}

proto::CostModel apply_interface_speeds(proto::CostModel model, std::span<const InterfaceUse> uses,
                                        std::size_t thread_count) {
  for (InterfaceUse use : uses) {
    use.thread_count = thread_count;
    model = apply_interface_cost(std::move(model), use);
  }
  return model;
}

}  // namespace ipsecgw
