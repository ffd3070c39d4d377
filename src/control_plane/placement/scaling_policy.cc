#include "control_plane/placement/scaling_policy.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "control_plane/placement/colocated_frontends.h"

namespace ipsecgw {

PoolSummary summarize_pool(const NodePool& pool) {
  PoolSummary summary{.reserve_node_count = 1, .admissible_share = pool.get_admissible_share()};
  Load capacity = 0;
  Load committed = 0;
  Load load = 0;
  for (const PoolNode& node : pool.get_nodes()) {
    const WorkerReservation& total = node.total;
    committed +=
        total.get_assigned().get_utilization(total.get_capacity()) * total.get_load_capacity();
    load += total.get_load();
    if (node.is_draining) continue;
    ++summary.node_count;
    capacity += total.get_load_capacity() * static_cast<double>(node.workers.size());
    summary.has_deficit |= node.deficit != Rate{};
    if (pool.has_other_domain(node.domain)) {
      summary.reserve_node_count =
          std::max(summary.reserve_node_count, pool.get_node_count(node.domain));
    }
  }
  if (capacity > 0) {
    const WorkerReservation& worker = pool.get_nodes().front().total;
    committed += pool.get_required_shared_rate().get_utilization(worker.get_capacity()) *
                 worker.get_load_capacity();
    summary.committed = committed / capacity * static_cast<double>(summary.node_count);
    summary.load = load / capacity * static_cast<double>(summary.node_count);
  }
  return summary;
}

std::string get_managed_name(std::uint32_t number) { return fmt::format("node-{}", number); }

std::uint32_t parse_managed_name(const std::string& name) {
  std::uint32_t number = 0;
  const bool has_number = absl::SimpleAtoi(name.substr(name.rfind('-') + 1), &number);
  return has_number && name == get_managed_name(number) ? number : 0;
}

std::size_t count_attainable_nodes(const NodePool& pool) {
  const std::uint32_t max_count = pool.get_options().max_node_count;
  const auto is_managed = [max_count](const std::string& name) {
    const std::uint32_t number = parse_managed_name(name);
    return number >= 1 && number <= max_count;
  };
  const auto withheld_count =
      static_cast<std::size_t>(std::ranges::count_if(pool.list_withheld_names(), is_managed));
  std::size_t active_count = 0;
  std::size_t unmanaged_count = 0;
  for (const PoolNode& node : pool.get_nodes()) {
    if (node.is_draining) continue;
    ++active_count;
    if (withheld_count > unmanaged_count && !is_managed(node.name)) ++unmanaged_count;
  }
  return std::max(active_count, max_count - withheld_count + unmanaged_count);
}

std::size_t count_required_nodes(const PoolSummary& summary, const PoolOptions& options) {
  const double demand = std::max(summary.committed / options.overcommit_ratio, summary.load);
  const double node_share = std::max(
      demand / std::min(options.target_utilization, summary.admissible_share),
      summary.expected_load / std::min(options.get_hot_utilization(), summary.admissible_share));
  const std::size_t count =
      static_cast<std::size_t>(std::ceil(node_share)) + summary.reserve_node_count;
  return summary.has_deficit ? std::max(count, summary.node_count + 1) : count;
}

double count_missing_nodes(const NodePool& pool, const Rate& shared_rate, const Rate& removed_rate,
                           const Rate& added_rate, std::size_t min_reserve_count) {
  Rate rate = shared_rate + added_rate;
  for (const PoolNode& node : pool.get_nodes()) rate += node.total.get_assigned();
  rate -= removed_rate;
  if (rate == Rate{}) return 0;
  // Each is a fraction of rate.
  double capacity = 0;
  double reserve = 0;
  absl::flat_hash_map<FailureDomainIndex, double> domain_capacities;
  double node_count = 0;
  for (const PoolNode& node : pool.get_nodes()) {
    if (node.is_draining) continue;
    const double node_capacity = static_cast<double>(node.workers.size()) *
                                 pool.get_options().overcommit_ratio * pool.get_admissible_share() /
                                 rate.get_utilization(node.total.get_capacity());
    ++node_count;
    capacity += node_capacity;
    reserve = std::max(reserve, domain_capacities[node.domain] += node_capacity);
  }
  if (node_count == 0) return 1;
  if (domain_capacities.size() == 1) reserve = 0;
  reserve = std::max(reserve, static_cast<double>(min_reserve_count) * capacity / node_count);
  constexpr double rounding_error = 1e-9;
  return (1 + reserve - capacity - rounding_error) * node_count / capacity;
}

std::set<std::string> select_surplus_nodes(const NodePool& pool, std::size_t count,
                                           const std::set<std::string>& eligible_names) {
  std::vector<const PoolNode*> candidates;
  for (const PoolNode& node : pool.get_nodes()) {
    if (!node.is_draining && eligible_names.contains(node.name)) candidates.push_back(&node);
  }
  std::set<std::string> names;
  NodePool::CountsByDomain selected_counts;
  RemainingFrontends frontends(pool);
  while (names.size() < count && !candidates.empty()) {
    const auto best = std::ranges::max_element(candidates, {}, [&](const PoolNode* node) {
      const WorkerReservation& total = node->total;
      return std::pair(pool.get_node_count(node->domain) - selected_counts[node->domain],
                       -total.get_load_utilization() -
                           total.get_assigned().get_utilization(total.get_capacity()));
    });
    if (frontends.remove_machine(**best)) {
      names.insert((*best)->name);
      ++selected_counts[(*best)->domain];
    }
    candidates.erase(best);
  }
  return names;
}

void ScalingHysteresis::record_requirement(TimePoint current_time, std::size_t node_count) {
  while (!requirements_.empty() && requirements_.back().node_count <= node_count) {
    requirements_.pop_back();
  }
  requirements_.push_back({current_time, node_count});
  while (requirements_.front().time + delay_ < current_time) requirements_.pop_front();
}

std::size_t ScalingHysteresis::select_node_count(TimePoint current_time, std::size_t required_count,
                                                 std::size_t current_count) {
  record_requirement(current_time, required_count);
  return std::clamp(current_count, required_count, requirements_.front().node_count);
}

void GrowthRequest::request_count(std::size_t count, TimePoint end_time) {
  count_ = std::max(count_, count);
  end_time_ = end_time;
}

std::size_t GrowthRequest::update_count(TimePoint current_time, std::size_t active_count,
                                        std::size_t attainable_count) {
  count_ = std::min(count_, attainable_count);
  if (active_count >= count_ || current_time >= end_time_) count_ = 0;
  return count_;
}

}  // namespace ipsecgw
