// Decides the size of the pool, and which nodes leave it. It has no side effects.
#pragma once

#include <deque>

#include "control_plane/placement/node_pool.h"

namespace ipsecgw {

// Totals of the nodes that are not draining. Amounts are in multiples of their mean capacity.
struct PoolSummary {
  std::size_t node_count = 0;
  std::size_t reserve_node_count = 0;  // The nodes that one failure can remove.
  double admissible_share = 1;         // See NodePool::get_admissible_share().
  double committed = 0;
  double load = 0;
  double expected_load = 0;  // The caller's forecast.
  bool has_deficit = false;
};

[[nodiscard]] PoolSummary summarize_pool(const NodePool& pool);

// Returns the name of one of the autoscaler's nodes. number starts at 1.
[[nodiscard]] std::string get_managed_name(std::uint32_t number);
// The inverse. Returns zero for any other name.
[[nodiscard]] std::uint32_t parse_managed_name(const std::string& name);

// Returns how many nodes can be in service at most, without those that the operator has drained.
[[nodiscard]] std::size_t count_attainable_nodes(const NodePool& pool);

// Returns the nodes that the larger of commitments and load fills to the target utilization, or the
// expected load to the hot one, plus the failure reserve.
[[nodiscard]] std::size_t count_required_nodes(const PoolSummary& summary,
                                               const PoolOptions& options);

// Returns how many more average nodes the pool needs after the loss of any one failure domain, to
// carry shared_rate beside its tunnels' own commitments, with added_rate in place of removed_rate.
// That domain has at least min_reserve_count average nodes. It is negative if capacity is left.
[[nodiscard]] double count_missing_nodes(const NodePool& pool, const Rate& shared_rate,
                                         const Rate& removed_rate, const Rate& added_rate,
                                         std::size_t min_reserve_count = 0);

// Returns the names of up to count nodes, all among eligible_names: the least loaded ones of the
// largest failure domains, whose size sets the reserve.
[[nodiscard]] std::set<std::string> select_surplus_nodes(
    const NodePool& pool, std::size_t count, const std::set<std::string>& eligible_names);

// The pool grows at once, and shrinks only to the most that was required in the last `delay`.
class ScalingHysteresis {
 public:
  explicit ScalingHysteresis(Duration delay) : delay_(delay) {}

  void record_requirement(TimePoint current_time, std::size_t node_count);
  // Records required_count, and returns the size that a pool of current_count nodes should have.
  [[nodiscard]] std::size_t select_node_count(TimePoint current_time, std::size_t required_count,
                                              std::size_t current_count);

 private:
  struct Requirement {
    TimePoint time;
    std::size_t node_count = 0;
  };

  Duration delay_;
  std::deque<Requirement> requirements_;  // Times ascend and counts descend.
};

// A size that the totals do not call for: free capacity may be too fragmented to use.
class GrowthRequest {
 public:
  // Requests do not add up.
  void request_count(std::size_t count, TimePoint end_time);
  // Returns the requested size, or zero once active_count has reached it or it has expired.
  [[nodiscard]] std::size_t update_count(TimePoint current_time, std::size_t active_count,
                                         std::size_t attainable_count);

 private:
  std::size_t count_ = 0;
  TimePoint end_time_;
};

}  // namespace ipsecgw
