#include "control_plane/scheduler/demand_tracker.h"

#include "shared/capacity/share_interval.h"

namespace ipsecgw {

void DemandTracker::handle_report(const WorkerId& worker, const proto::WorkerDemand& report) {
  remove_report(worker);
  for (const proto::TenantDemand& tenant : report.tenants()) {
    if (reports_[tenant.tenant()].emplace(worker, tenant).second) {
      reported_tenants_[worker].push_back(tenant.tenant());
    }
  }
}

void DemandTracker::remove_report(const WorkerId& worker) {
  const auto entry = reported_tenants_.extract(worker);
  if (entry.empty()) return;
  for (const std::string& tenant : entry.mapped()) {
    const auto reports = reports_.find(tenant);
    reports->second.erase(worker);
    if (reports->second.empty()) reports_.erase(reports);
  }
}

const DemandTracker::Reports& DemandTracker::get_reports(const std::string& tenant) const {
  static const Reports empty_reports;
  const auto reports = reports_.find(tenant);
  return reports == reports_.end() ? empty_reports : reports->second;
}

void DemandTracker::track_departure(TunnelIndex index, const WorkerId& source) {
  const TunnelReservation* tunnel = reservations_.find_tunnel(index);
  if (tunnel == nullptr) return;
  const auto entries = entries_.find(tunnel->tenant);
  if (entries == entries_.end() || entries->second.contains(index)) return;
  if (!get_reports(tunnel->tenant).contains(source)) return;
  proto::TenantDemand& report = reports_.at(tunnel->tenant).at(source);
  const auto listed =
      std::ranges::find(report.tunnels(), index, &proto::TunnelDemand::tunnel_index);
  Demand demand;
  if (listed != report.tunnels().end()) {
    demand = Demand::from_proto(*listed);
  } else if (const std::uint32_t count = report.unlisted_tunnel_count(); count > 0) {
    const TwoWayRate total = to_two_way_rate(report.unlisted_total().excess());
    demand.excess = total * (1.0 / count);
    *report.mutable_unlisted_total()->mutable_excess() = to_proto(total * (1 - 1.0 / count));
    report.set_unlisted_tunnel_count(count - 1);
  }
  if (demand.get_bit_rate() > 0) entries->second[index] = {{demand, source}};
}

std::map<TunnelIndex, TrackedDemand> DemandTracker::update_demands(const std::string& tenant,
                                                                   TimePoint current_time) {
  std::map<TunnelIndex, Entry> entries;
  for (const auto& [worker, report] : get_reports(tenant)) {
    for (const proto::TunnelDemand& listed : report.tunnels()) {
      const TunnelReservation* tunnel = find_tunnel(listed.tunnel_index(), tenant);
      if (tunnel == nullptr) continue;
      const WorkerId& running_worker = get_running_worker(*tunnel);
      if (worker != running_worker && worker != tunnel->worker && !tunnel->sources.contains(worker))
        continue;
      Entry& entry = entries[listed.tunnel_index()];
      entry.worker = running_worker;
      entry.is_listed |= worker == running_worker;
      entry.demand =
          std::ranges::max(entry.demand, Demand::from_proto(listed), {}, &Demand::get_bit_rate);
    }
  }
  for (const auto& [index, previous] : entries_[tenant]) {
    const TunnelReservation* tunnel = find_tunnel(index, tenant);
    if (tunnel == nullptr) continue;
    Entry& entry = entries[index];
    entry.worker = get_running_worker(*tunnel);
    const bool is_moving = previous.worker != tunnel->worker || entry.worker != tunnel->worker ||
                           !tunnel->sources.empty();
    entry.hold_end_time = is_moving ? current_time + 3 * share_interval : previous.hold_end_time;
    if (current_time < entry.hold_end_time) {
      entry.demand = std::ranges::max(entry.demand, previous.demand, {}, &Demand::get_bit_rate);
    }
  }
  std::map<TunnelIndex, TrackedDemand> demands;
  for (const auto& [index, entry] : entries) demands.emplace_hint(demands.end(), index, entry);
  std::erase_if(entries, [](const auto& entry) { return entry.second.demand.get_bit_rate() == 0; });
  entries_[tenant] = std::move(entries);
  return demands;
}

void DemandTracker::remove_stale_entries() {
  const NodePool& pool = reservations_.get_pool();
  std::vector<WorkerId> failed_workers;
  for (const auto& [worker, tenants] : reported_tenants_) {
    if (pool.find_worker(worker) == nullptr) failed_workers.push_back(worker);
  }
  for (const WorkerId& worker : failed_workers) remove_report(worker);
  std::erase_if(entries_, [&](const auto& entry) {
    return !pool.get_shared_commitments().contains(entry.first);
  });
}

const WorkerId& DemandTracker::get_running_worker(const TunnelReservation& tunnel) const {
  return reservations_.get_pool().find_node(tunnel.worker.owner) == nullptr ? tunnel.fallback
                                                                            : tunnel.worker;
}

const TunnelReservation* DemandTracker::find_tunnel(TunnelIndex index,
                                                    const std::string& tenant) const {
  const TunnelReservation* tunnel = reservations_.find_tunnel(index);
  return tunnel != nullptr && tunnel->tenant == tenant ? tunnel : nullptr;
}

}  // namespace ipsecgw
