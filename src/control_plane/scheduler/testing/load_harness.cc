#include "control_plane/scheduler/testing/load_harness.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

LoadHarness::LoadHarness(const PoolOptions& options) : AdminHarness(options) {
  const auto count_placement = [this](TunnelIndex /*index*/, const auto* previous,
                                      const auto* current) {
    const auto get_worker = [](const auto* entry) { return to_worker_id(entry->record.worker()); };
    if (previous != nullptr) --tunnel_counts_[get_worker(previous).owner];
    if (current != nullptr) ++tunnel_counts_[get_worker(current).owner];
    if (previous != nullptr && current != nullptr && get_worker(previous) != get_worker(current))
      ++move_count;
  };
  const auto count_orphaned_tunnels = [this](const OwnerId& owner, const auto* /*previous*/,
                                             const auto* current) {
    if (current == nullptr) orphaned_tunnel_count += tunnel_counts_[owner];
  };
  subscriptions_ = {state.placements.add_listener(count_placement),
                    state.nodes.add_listener(count_orphaned_tunnels)};
}

void LoadHarness::set_utilizations(double utilization) {
  for (const auto& [index, entry] : state.tunnels.get_entries()) utilizations[index] = utilization;
}

void LoadHarness::run_traffic(Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += report_interval) {
    max_utilization = 0;
    for (const auto& [worker, tunnels] :
         fleet.report_load([this](TunnelIndex index) { return utilizations[index]; })) {
      double total = 0;
      for (const auto& [utilization, index] : tunnels) total += utilization;
      max_utilization = std::max(max_utilization, total);
    }
    loop.run_for(report_interval);
  }
}

}  // namespace ipsecgw
