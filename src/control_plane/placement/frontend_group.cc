#include "control_plane/placement/frontend_group.h"

#include <absl/functional/function_ref.h>

#include <set>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Members = std::map<IncarnationId, proto::FrontendRecord>;

// Flows are divided equally between the machines that have the addresses, and then between each
// machine's front ends. Returns the inverse of the largest share, or zero if all are lost.
std::size_t count_shares(const Members& members,
                         absl::FunctionRef<bool(const proto::FrontendRecord&)> is_lost) {
  // A restarted front end briefly has two records under one name.
  std::map<std::string_view, std::set<std::string_view>> names_by_machine;
  bool has_virtual_addresses = false;
  for (const auto& [incarnation, member] : members) {
    has_virtual_addresses |= member.has_virtual_addresses();
    if (!is_lost(member)) names_by_machine[member.link_endpoint().address()].insert(member.name());
  }
  if (names_by_machine.empty()) return 0;
  std::size_t min_name_count = members.size();
  for (const auto& [address, names] : names_by_machine) {
    min_name_count = std::min(min_name_count, names.size());
  }
  return min_name_count * (has_virtual_addresses ? 1 : names_by_machine.size());
}

// A failure removes one front end or one failure domain. No reserve covers the loss of all.
std::size_t count_shares_after_failure(const Members& members) {
  std::size_t min_count = members.size();
  for (const auto& entry : members) {
    const proto::FrontendRecord& failed = entry.second;
    const auto is_never_lost = [](const auto& /*member*/) { return false; };
    const auto has_name = [&](const auto& member) { return member.name() == failed.name(); };
    const auto has_domain = [&](const auto& member) {
      return member.failure_domain() == failed.failure_domain();
    };
    for (const std::size_t count :
         {count_shares(members, is_never_lost), count_shares(members, has_name),
          count_shares(members, has_domain)}) {
      if (count > 0) min_count = std::min(min_count, count);
    }
  }
  return min_count;
}

}  // namespace

void FrontendGroup::add_frontend(const proto::FrontendRecord& record) {
  members_[to_incarnation_id(record.incarnation())] = record;
  update_capacity();
}

void FrontendGroup::remove_frontend(const proto::FrontendRecord& record) {
  members_.erase(to_incarnation_id(record.incarnation()));
  if (!members_.empty()) update_capacity();
}

void FrontendGroup::add_commitment(const Rate& rate, std::uint32_t flow_count) {
  total_commitment_ += rate;
  ++commitment_counts_[{rate.bits_per_second, rate.packets_per_second, flow_count}];
  add_flows(utilizations_, rate, flow_count, 1);
}

void FrontendGroup::remove_commitment(const Rate& rate, std::uint32_t flow_count) {
  total_commitment_ -= rate;
  const auto entry =
      commitment_counts_.find({rate.bits_per_second, rate.packets_per_second, flow_count});
  if (--entry->second == 0) commitment_counts_.erase(entry);
  add_flows(utilizations_, rate, flow_count, -1);
}

bool FrontendGroup::has_capacity(const Rate& previous_rate, const Rate& rate, const Rate& headroom,
                                 std::uint32_t flow_count) const {
  HashedLoad utilizations = utilizations_;
  add_flows(utilizations, previous_rate, flow_count, -1);
  add_flows(utilizations, rate, flow_count, 1);
  const double max_utilization = std::min(
      utilizations.get_max_load(), get_utilization(total_commitment_ - previous_rate + rate));
  return max_utilization + get_utilization(headroom) / static_cast<double>(share_count_) <= 1;
}

void FrontendGroup::update_capacity() {
  capacities_.clear();
  for (const auto& [incarnation, member] : members_) {
    capacities_.push_back(CapacityModel::from_frontend(member));
  }
  share_count_ = count_shares_after_failure(members_);
  utilizations_ = HashedLoad(share_count_);
  for (const auto& [key, count] : commitment_counts_) {
    const auto& [bits, packets, flow_count] = key;
    add_flows(utilizations_, {bits, packets}, static_cast<double>(flow_count), count);
  }
}

double FrontendGroup::get_utilization(const Rate& rate) const {
  double utilization = 0;
  for (const CapacityModel& capacity : capacities_) {
    utilization = std::max(utilization,
                           capacity.get_utilization(rate.bits_per_second, rate.packets_per_second));
  }
  return utilization;
}

}  // namespace ipsecgw
