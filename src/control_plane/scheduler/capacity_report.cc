#include "control_plane/scheduler/capacity_report.h"

#include "control_plane/placement/scaling_policy.h"
#include "control_plane/placement/shortage.h"
#include "control_plane/scheduler/admission.h"

namespace ipsecgw {
namespace {

using RatePredicate = absl::FunctionRef<bool(const Rate&)>;

// Finds the highest bit rate that satisfies a predicate, with the packets and ciphers of a query.
class RateSearch {
 public:
  explicit RateSearch(const proto::CapacityQuery& query)
      : tier_(query.cipher_tier()), bits_per_packet_(std::uint64_t{query.packet_size()} * 8) {}

  [[nodiscard]] std::uint64_t find_tunnel_rate(RatePredicate predicate) const {
    return find_rate(bits_per_packet_, predicate);
  }
  [[nodiscard]] std::uint64_t find_total_rate(RatePredicate predicate) const {
    return find_rate(bits_per_packet_ == 0 ? small_commitment_bits_per_packet : bits_per_packet_,
                     predicate);
  }

 private:
  // Three significant digits are what the command prints, and it must not round them up.
  static std::uint64_t round_down(std::uint64_t value) {
    return value < 1000 ? value : 10 * round_down(value / 10);
  }

  [[nodiscard]] std::uint64_t find_rate(std::uint64_t bits_per_packet,
                                        RatePredicate predicate) const {
    constexpr std::uint64_t max_bits_per_second = std::uint64_t{1} << 50U;
    return round_down(find_largest_value(max_bits_per_second, [&](std::uint64_t bits) {
      return predicate(Rate::create_in_tier(
          tier_, bits,
          bits_per_packet == 0 ? get_default_packet_rate(bits) : (bits - 1) / bits_per_packet + 1));
    }));
  }

  std::size_t tier_;
  std::uint64_t bits_per_packet_;
};

// Returns a node that is not draining, and has a worker for which has_capacity holds, or null.
const PoolNode* find_node_with_capacity(const NodePool& pool, FailureDomainIndex excluded_domain,
                                        const auto& has_capacity) {
  const auto node = std::ranges::find_if(pool.get_nodes(), [&](const PoolNode& candidate) {
    return !candidate.is_draining && candidate.domain != excluded_domain &&
           std::ranges::any_of(candidate.workers, has_capacity);
  });
  return node == pool.get_nodes().end() ? nullptr : &*node;
}

// A worker with capacity is also a valid fallback, so the choice of the first one does not matter.
bool has_worker_and_fallback(const NodePool& pool, const Rate& rate) {
  const PoolNode* node = find_node_with_capacity(
      pool, /*excluded_domain=*/0, [&](const auto& worker) { return worker.has_capacity(rate); });
  if (node == nullptr) return false;
  return !pool.has_other_domain(node->domain) ||
         find_node_with_capacity(pool, node->domain, [&](const auto& worker) {
           return worker.has_standby_capacity(node->domain, rate);
         }) != nullptr;
}

// The assigned tunnels and the present failure reserves of a pool. The fallbacks of large tunnels
// are spread unevenly, so those reserves can exceed the capacity of one failure domain.
class ReservedCapacity {
 public:
  explicit ReservedCapacity(const NodePool& pool) : pool_(pool) {
    for (const PoolNode& node : pool.get_nodes()) {
      node_total_ += node.total.add_largest_standby(node.total.get_assigned());
      for (const WorkerReservation& worker : node.workers) {
        worker_total_ += worker.add_largest_standby(worker.get_assigned());
      }
    }
  }

  // Returns the capacity that the pool at max_nodes has beside these and rate, in average nodes.
  [[nodiscard]] double count_free_nodes(const Rate& rate) const {
    double node_count = 0;
    double capacity = 0;  // As a multiple of the reserved rates and rate.
    for (const PoolNode& node : pool_.get_nodes()) {
      if (node.is_draining || node.workers.empty() || worker_total_ + rate == Rate{}) continue;
      ++node_count;
      // The workers of a node share the reserve on their link, but each keeps its own CPU time.
      capacity +=
          static_cast<double>(node.workers.size()) /
          std::max((node_total_ + rate).get_utilization(node.total.get_capacity()),
                   (worker_total_ + rate).get_utilization(node.workers.front().get_capacity()));
    }
    return static_cast<double>(count_attainable_nodes(pool_)) * pool_.get_admissible_share() *
               pool_.get_options().overcommit_ratio -
           (capacity > 0 ? node_count / capacity : 0);
  }

 private:
  const NodePool& pool_;
  Rate node_total_;
  Rate worker_total_;
};

// It is at least 1 while admission refuses every tunnel.
double compute_pool_utilization(const NodePool& pool) {
  const PoolSummary summary = summarize_pool(pool);
  if (summary.node_count == 0) return 1;
  const double free_node_count = std::min(
      count_free_workers(pool) / static_cast<double>(pool.get_nodes().front().workers.size()),
      ReservedCapacity(pool).count_free_nodes({}));
  const double node_count = summary.committed + free_node_count;
  const double utilization = node_count > 0 ? summary.committed / node_count : 1;
  return summary.has_deficit ? std::max(utilization, 1.0) : utilization;
}

proto::CapacityBudget describe_pool_budget(const NodePool& pool, const RateSearch& search) {
  proto::CapacityBudget budget;
  budget.set_utilization(compute_pool_utilization(pool));
  if (summarize_pool(pool).has_deficit) return budget;
  const ReservedCapacity reserved(pool);
  budget.set_free_rate(search.find_total_rate([&](const Rate& rate) {
    constexpr double rounding_error = 1e-9;
    return fits_pool_total(pool, rate) && reserved.count_free_nodes(rate) >= -rounding_error;
  }));
  budget.set_largest_tunnel_rate(search.find_tunnel_rate([&](const Rate& rate) {
    return has_worker_and_fallback(pool, rate) && fits_pool_total(pool, rate);
  }));
  return budget;
}

proto::CapacityBudget describe_group_budget(const FrontendGroup& group, const RateSearch& search,
                                            const proto::CapacityBudget& pool) {
  constexpr std::uint32_t small_tunnel_count = 1000;
  proto::CapacityBudget budget;
  budget.set_utilization(group.get_max_committed_load());
  budget.set_free_rate(std::min(pool.free_rate(), search.find_total_rate([&](const Rate& rate) {
    return group.has_capacity({}, rate, /*headroom=*/{}, small_tunnel_count);
  })));
  budget.set_free_transit_rate(
      std::min(budget.free_rate(), search.find_total_rate([&](const Rate& rate) {
        return group.has_transit_capacity({}, rate, small_tunnel_count);
      })));
  budget.set_largest_tunnel_rate(std::min(
      pool.largest_tunnel_rate(),
      search.find_tunnel_rate([&](const Rate& rate) { return group.has_capacity({}, rate); })));
  return budget;
}

}  // namespace

proto::CapacityReport make_capacity_report(const NodePool& pool,
                                           const proto::CapacityQuery& query) {
  const RateSearch search(query);
  proto::CapacityReport report;
  report.set_query_id(query.query_id());
  *report.mutable_pool() = describe_pool_budget(pool, search);
  for (const auto& [name, group] : pool.get_frontend_groups().get_groups()) {
    if (group.get_frontend_count() == 0) continue;
    proto::CapacityBudget& budget = *report.add_frontend_groups();
    budget = describe_group_budget(group, search, report.pool());
    budget.set_name(name);
  }
  return report;
}

Metric make_capacity_metric(const NodePool& pool) {
  Metric metric{"ipsecgw_scheduler_committed_utilization",
                "Commitments as a fraction of what admission accepts, of the nodes and of each "
                "front-end group.",
                MetricType::gauge};
  metric.samples.push_back({{{"resource", "nodes"}}, compute_pool_utilization(pool)});
  for (const auto& [name, group] : pool.get_frontend_groups().get_groups()) {
    if (group.get_frontend_count() == 0) continue;
    metric.samples.push_back(
        {{{"resource", "frontends"}, {"group", name}}, group.get_max_committed_load()});
  }
  return metric;
}

}  // namespace ipsecgw
