#include "control_plane/scheduler/demand_tracker.h"

#include "shared/capacity/share_interval.h"

namespace ipsecgw {

void DemandTracker::handle_report(const WorkerId& worker, const proto::WorkerDemand& report) {
  Report& entry = reports_[worker] = {};
  for (const proto::TenantDemand& tenant : report.tenants()) {
    entry.committed_traffic[tenant.tenant()] = to_two_way_rate(tenant.committed());
    entry.forwarded_traffic[tenant.tenant()] = to_two_way_rate(tenant.forwarded());
    for (const proto::TunnelDemand& tunnel : tenant.tunnels()) {
      entry.demands[tunnel.tunnel_index()] = {to_two_way_rate(tunnel.excess()), tunnel.is_shed(),
                                              tunnel.is_capped()};
    }
  }
}

Demand DemandTracker::update_demand(TunnelIndex index, const TunnelReservation& tunnel,
                                    bool is_moving, TimePoint current_time) {
  Entry entry{.worker = tunnel.worker};
  const auto get_bit_rate = [](const Entry& other) {
    return other.demand.excess.get_mean().bits_per_second;
  };
  const auto merge_report = [&](const WorkerId& worker) {
    const auto& demands = reports_[worker].demands;
    const auto reported = demands.find(index);
    if (reported != demands.end() && get_bit_rate({reported->second}) >= get_bit_rate(entry)) {
      entry.demand = reported->second;
    }
  };
  merge_report(tunnel.worker);
  for (const WorkerId& source : tunnel.sources) merge_report(source);
  if (const auto position = previous_entries_.find(index); position != previous_entries_.end()) {
    const Entry& previous = position->second;
    entry.hold_end_time = previous.worker != tunnel.worker || is_moving
                              ? current_time + 3 * share_interval
                              : previous.hold_end_time;
    if (current_time < entry.hold_end_time && get_bit_rate(previous) > get_bit_rate(entry)) {
      entry.demand = previous.demand;
    }
  }
  entry.demand.is_arriving =
      get_bit_rate(entry) > 0 && (is_moving || current_time < entry.hold_end_time);
  if (get_bit_rate(entry) > 0) entries_[index] = entry;
  return entry.demand;
}

TwoWayRate DemandTracker::get_committed_traffic(const WorkerId& worker,
                                                const std::string& tenant) const {
  const auto report = reports_.find(worker);
  if (report == reports_.end()) return {};
  const auto traffic = report->second.committed_traffic.find(tenant);
  return traffic == report->second.committed_traffic.end() ? TwoWayRate{} : traffic->second;
}

absl::flat_hash_map<std::string, TwoWayRate> DemandTracker::take_forwarded_traffic() {
  absl::flat_hash_map<std::string, TwoWayRate> totals;
  for (auto& [worker, report] : reports_) {
    for (const auto& [tenant, rate] : report.forwarded_traffic) totals[tenant] += rate;
    report.forwarded_traffic.clear();
  }
  return totals;
}

void DemandTracker::finish_division(const NodePool& pool) {
  previous_entries_ = std::exchange(entries_, {});
  std::erase_if(reports_,
                [&](const auto& entry) { return pool.find_worker(entry.first) == nullptr; });
}

}  // namespace ipsecgw
