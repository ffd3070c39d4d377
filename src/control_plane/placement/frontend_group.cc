#include "control_plane/placement/frontend_group.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

std::size_t count_shares_after_failure(const FrontendRecords& members) {
  // A restarted front end briefly has two records under one name.
  std::map<std::string_view, std::set<std::string_view>> names_by_machine;
  using Losses = std::map<std::string_view, std::size_t>;  // Front ends, by machine.
  std::map<std::string_view, Losses> losses_by_domain;
  bool has_virtual_addresses = false;
  for (const auto& [incarnation, member] : members) {
    has_virtual_addresses |= member.has_virtual_addresses();
    const std::string& machine = member.link_endpoint().address();
    if (names_by_machine[machine].insert(member.name()).second)
      ++losses_by_domain[member.failure_domain()][machine];
  }
  std::size_t min_name_count = members.size();
  for (const auto& [machine, names] : names_by_machine)
    min_name_count = std::min(min_name_count, names.size());

  std::size_t min_count = members.size();
  const auto count_shares = [&](const Losses& losses) {
    std::size_t machine_count = names_by_machine.size();
    std::size_t name_count = min_name_count;
    for (const auto& [machine, lost_count] : losses) {
      const std::size_t remaining_count = names_by_machine.at(machine).size() - lost_count;
      if (remaining_count == 0) --machine_count;
      if (remaining_count > 0) name_count = std::min(name_count, remaining_count);
    }
    if (machine_count == 0) return;
    min_count = std::min(min_count, name_count * (has_virtual_addresses ? 1 : machine_count));
  };
  count_shares({});
  for (const auto& [machine, names] : names_by_machine) count_shares({{machine, 1}});
  for (const auto& [domain, losses] : losses_by_domain) count_shares(losses);
  return min_count;
}

void FrontendGroup::add_frontend(const proto::FrontendRecord& record) {
  members_[to_incarnation_id(record.incarnation())] = record;
  update_capacity();
}

void FrontendGroup::remove_frontend(const proto::FrontendRecord& record) {
  members_.erase(to_incarnation_id(record.incarnation()));
  withdrawn_members_.erase(to_incarnation_id(record.incarnation()));
  if (!members_.empty()) update_capacity();
}

void FrontendGroup::set_withdrawn(const IncarnationId& incarnation, bool is_withdrawn) {
  if (!members_.contains(incarnation)) return;
  const bool has_changed = is_withdrawn ? withdrawn_members_.insert(incarnation).second
                                        : withdrawn_members_.erase(incarnation) > 0;
  if (has_changed) update_capacity();
}

bool FrontendGroup::holds_commitments_if_all_active() const {
  if (withdrawn_members_.empty()) return holds_commitments();
  FrontendGroup group = *this;
  group.withdrawn_members_.clear();
  group.update_capacity();
  return group.holds_commitments();
}

void FrontendGroup::add_commitment(const Rate& rate, bool allows_transit,
                                   std::uint32_t flow_count) {
  steering_.add_commitment(rate, flow_count);
  if (allows_transit) transit_.add_commitment(rate, flow_count);
}

void FrontendGroup::remove_commitment(const Rate& rate, bool allows_transit,
                                      std::uint32_t flow_count) {
  steering_.remove_commitment(rate, flow_count);
  if (allows_transit) transit_.remove_commitment(rate, flow_count);
}

bool FrontendGroup::has_capacity(const Rate& previous_rate, const Rate& rate, const Rate& headroom,
                                 std::uint32_t flow_count) const {
  // Each direction of a flow arrives on one core.
  for (auto capacity = steering_.get_capacities().begin();
       const auto& [incarnation, member] : members_) {
    const double utilization = capacity++->get_thread_utilization(
        {static_cast<double>(rate.bits_per_second), static_cast<double>(rate.packets_per_second)});
    if (utilization * member.cost_model().cpu_share() > 2 * flow_count) return false;
  }
  return steering_.has_capacity(previous_rate, rate, headroom, flow_count);
}

bool FrontendGroup::has_transit_capacity(const Rate& previous_rate, const Rate& rate,
                                         std::uint32_t flow_count) const {
  return transit_.has_capacity(previous_rate, rate, /*headroom=*/{}, flow_count);
}

void FrontendGroup::update_capacity() {
  std::vector<CapacityModel> capacities;
  std::vector<CapacityModel> transit_capacities;
  for (const auto& [incarnation, member] : members_) {
    capacities.push_back(CapacityModel::from_frontend(member));
    transit_capacities.push_back(member.has_transit_cost_model()
                                     ? CapacityModel(member.transit_cost_model())
                                     : capacities.back());
  }
  FrontendRecords active_members = members_;
  for (const IncarnationId& incarnation : withdrawn_members_) active_members.erase(incarnation);
  // A member that returns can lower the count too, because machines get equal shares.
  const std::size_t share_count = std::clamp<std::size_t>(
      count_shares_after_failure(active_members), 1, count_shares_after_failure(members_));
  steering_.set_capacities(std::move(capacities), share_count);
  transit_.set_capacities(std::move(transit_capacities), share_count);
}

void FrontendGroup::Budget::add_commitment(const Rate& rate, std::uint32_t flow_count) {
  total_commitment_ += rate;
  ++commitment_counts_[{rate.bits_per_second, rate.packets_per_second, flow_count}];
  add_flows(utilizations_, rate, flow_count, 1);
}

void FrontendGroup::Budget::remove_commitment(const Rate& rate, std::uint32_t flow_count) {
  total_commitment_ -= rate;
  const auto entry =
      commitment_counts_.find({rate.bits_per_second, rate.packets_per_second, flow_count});
  if (--entry->second == 0) commitment_counts_.erase(entry);
  add_flows(utilizations_, rate, flow_count, -1);
}

bool FrontendGroup::Budget::has_capacity(const Rate& previous_rate, const Rate& rate,
                                         const Rate& headroom, std::uint32_t flow_count) const {
  HashedLoad utilizations = utilizations_;
  add_flows(utilizations, previous_rate, flow_count, -1);
  add_flows(utilizations, rate, flow_count, 1);
  const double max_utilization = std::min(
      utilizations.get_max_load(), get_utilization(total_commitment_ - previous_rate + rate));
  return max_utilization + get_utilization(headroom) / static_cast<double>(share_count_) <= 1;
}

double FrontendGroup::Budget::get_max_committed_load() const {
  return std::min(utilizations_.get_max_load(), get_utilization(total_commitment_));
}

double FrontendGroup::Budget::count_free_frontends() const {
  return (1 - get_max_committed_load()) * static_cast<double>(share_count_);
}

void FrontendGroup::Budget::set_capacities(std::vector<CapacityModel> capacities,
                                           std::size_t share_count) {
  capacities_ = std::move(capacities);
  share_count_ = share_count;
  utilizations_ = HashedLoad(share_count_);
  for (const auto& [key, count] : commitment_counts_) {
    const auto& [bits, packets, flow_count] = key;
    add_flows(utilizations_, {bits, packets}, static_cast<double>(flow_count), count);
  }
}

double FrontendGroup::Budget::get_utilization(const Rate& rate) const {
  double utilization = 0;
  for (const CapacityModel& capacity : capacities_) {
    utilization = std::max(utilization,
                           capacity.get_utilization(rate.bits_per_second, rate.packets_per_second));
  }
  return utilization;
}

}  // namespace ipsecgw
