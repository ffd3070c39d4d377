#include "control_plane/scheduler/frontend_usage_tracker.h"

#include "control_plane/placement/frontend_group.h"

namespace ipsecgw {

FrontendUsageTracker::FrontendUsageTracker(ControllerContext& context) : context_(context) {
  const auto handle_tunnel = [this](TunnelIndex /*index*/, const auto* previous,
                                    const auto* current) {
    count_tunnel(previous, /*is_added=*/false);
    count_tunnel(current, /*is_added=*/true);
  };
  const auto handle_network = [this](Vni vni, const auto* /*previous*/, const auto* current) {
    auto& [group, total] = networks_[vni];
    group_totals_[group] -= total;
    group = current == nullptr ? "" : current->record.frontend_group();
    group_totals_[group] += total;
    if (group.empty() && total == Rate{}) networks_.erase(vni);
  };
  const auto handle_tenant = [this](const std::string& name, const auto* /*previous*/,
                                    const auto* current) {
    shared_commitments_.erase(name);
    if (current == nullptr) return;
    const auto commitment = SharedCommitment::from_record(current->record);
    if (!commitment.is_empty()) shared_commitments_[name] = commitment;
  };
  const ClusterState& state = context.state;
  subscriptions_ = {state.networks.watch_entries(handle_network),
                    state.tunnels.watch_entries(handle_tunnel),
                    state.tenants.watch_entries(handle_tenant)};
}

void FrontendUsageTracker::count_tunnel(const Stored<proto::TunnelRecord>* tunnel, bool is_added) {
  if (tunnel == nullptr || tunnel->record.is_deleted()) return;
  const Rate rate = Rate::create_in_tier(/*tier=*/0, get_commitment(tunnel->record));
  auto& [group, network_total] = networks_[tunnel->record.vni()];
  for (Rate* total : {&network_total, &group_totals_[group]})
    *total = is_added ? *total + rate : *total - rate;
  if (group.empty() && network_total == Rate{}) networks_.erase(tunnel->record.vni());
}

Rate FrontendUsageTracker::get_current_rate(const SharedCommitment& commitment) const {
  const WallTime time = context_.loop.get_wall_time();
  return commitment.get_max_rate(time, time);
}

std::vector<std::string> FrontendUsageTracker::list_groups_with_tunnels() const {
  std::vector<std::string> groups;
  for (const auto& [group, total] : group_totals_) {
    if (!group.empty() && total != Rate{}) groups.push_back(group);
  }
  return groups;
}

Rate FrontendUsageTracker::sum_shared_commitments() const {
  Rate total;
  for (const auto& [tenant, commitment] : shared_commitments_)
    total += get_current_rate(commitment);
  return total;
}

std::map<std::string, FrontendUsage> FrontendUsageTracker::list_usages() const {
  const ClusterState& state = context_.state;
  std::map<std::string, Rate> totals = group_totals_;
  const auto& vnis = state.get_networks_by_name();
  for (const auto& [tenant, commitment] : shared_commitments_) {
    std::set<std::string> groups;
    for (auto entry = vnis.lower_bound({tenant, ""});
         entry != vnis.end() && entry->first.tenant == tenant; ++entry) {
      groups.insert(state.networks.find_record(entry->second)->frontend_group());
    }
    for (const std::string& group : groups) totals[group] += get_current_rate(commitment);
  }
  std::map<std::string, FrontendRecords> groups;
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    groups[entry.record.group().name()][incarnation] = entry.record;
  }
  std::map<std::string, FrontendUsage> usages;
  for (const auto& [name, members] : groups) {
    const std::size_t share_count = count_shares_after_failure(members);
    const Rate committed{totals[name].bits_per_second / share_count,
                         totals[name].packets_per_second / share_count};
    for (const auto& [incarnation, record] : members) {
      const CapacityModel capacity = CapacityModel::from_frontend(record);
      const TrafficRate load = meter_.find_rate(incarnation).value_or(TrafficRate{});
      usages[record.name()] = {state.frontends.find_record(incarnation), committed, load,
                               committed.get_utilization(capacity),
                               compute_frontend_utilization(record, load)};
    }
  }
  return usages;
}

}  // namespace ipsecgw
