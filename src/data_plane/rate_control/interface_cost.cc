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

std::vector<InterfaceUse> read_interface_uses(std::span<const std::string> interface_names) {
  std::vector<InterfaceUse> uses;
  for (const std::string& name : interface_names) {
    if (const std::optional<std::uint64_t> speed = read_interface_speed(name)) {
      uses.push_back({*speed, static_cast<std::size_t>(std::ranges::count(interface_names, name))});
    }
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
