#include "control_plane/scheduler/demand_tracker.h"

#include "shared/capacity/share_interval.h"

namespace ipsecgw {

void DemandTracker::handle_report(const WorkerId& worker, const proto::WorkerDemand& report) {
  Report& entry = reports_[worker] = {};
  for (const proto::TenantDemand& tenant : report.tenants()) {
    entry.committed_traffic[tenant.tenant()] = to_two_way_rate(tenant.committed());
    for (const proto::TunnelDemand& tunnel : tenant.tunnels()) {
      entry.demands[tunnel.tunnel_index()] = {to_two_way_rate(tunnel.excess()), tunnel.is_shed(),
                                              tunnel.is_capped()};
    }
  }
}

Demand DemandTracker::update_demand(TunnelIndex index, const TunnelReservation& tunnel,
                                    bool is_moving, TimePoint current_time) {
  if (const auto previous = previous_entries_.find(index); previous != previous_entries_.end()) {
    Entry& entry = previous->second;
    if (std::exchange(entry.worker, tunnel.worker) != tunnel.worker || is_moving) {
      entry.hold_end_time = current_time + 3 * share_interval;
    }
    if (current_time < entry.hold_end_time) return (entries_[index] = entry).demand;
  }
  const auto& demands = reports_[tunnel.worker].demands;
  const auto reported = demands.find(index);
  if (reported == demands.end()) return {};
  entries_[index] = {reported->second, tunnel.worker};
  return reported->second;
}

TwoWayRate DemandTracker::get_committed_traffic(const WorkerId& worker,
                                                const std::string& tenant) const {
  const auto report = reports_.find(worker);
  if (report == reports_.end()) return {};
  const auto traffic = report->second.committed_traffic.find(tenant);
  return traffic == report->second.committed_traffic.end() ? TwoWayRate{} : traffic->second;
}

void DemandTracker::finish_division(const NodePool& pool) {
  previous_entries_ = std::exchange(entries_, {});
  std::erase_if(reports_,
                [&](const auto& entry) { return pool.find_worker(entry.first) == nullptr; });
}

}  // namespace ipsecgw
