#include "control_plane/scheduler/share_balancer.h"

#include <absl/container/btree_set.h>

namespace ipsecgw {
namespace {

// These bound the time of one call.
constexpr std::size_t max_move_count = 256;
constexpr std::size_t max_tried_target_count = 16;

// A utilization is WorkerReservation::get_committed_utilization().
struct BalancingPass {
  [[nodiscard]] double get_utilization(const WorkerId& worker, const Rate& added = {}) const {
    return pool.find_worker(worker)->get_committed_utilization(added);
  }

  void try_move(TunnelIndex index, double max_utilization) {
    const TunnelReservation& tunnel = *reservations.find_tunnel(index);
    const Rate rate = tunnel.rate + tunnel.share;
    auto target = targets.begin();
    for (std::size_t count = 0; count < max_tried_target_count && target != targets.end();
         ++count, ++target) {
      const WorkerId worker = target->second;
      if (get_utilization(worker, rate) > max_utilization) continue;
      if (std::optional<Change> change = planner.move_to_worker(index, worker)) {
        changes.push_back(std::move(*change));
        targets.erase(target);
        targets.emplace(get_utilization(worker), worker);
        return;
      }
    }
  }

  // The largest tunnels go first. One that fits nowhere stays, and its neighbors leave. Front ends
  // hide part of the demand of an overloaded worker, so tunnels with a share keep leaving after the
  // rest fits, as long as their target ends up less utilized than the source.
  void offload_worker(const WorkerId& source) {
    const CapacityModel& capacity = pool.find_worker(source)->get_capacity();
    std::vector<std::pair<double, TunnelIndex>> candidates;
    for (const TunnelIndex index : reservations.list_assigned_tunnels(source.owner)) {
      const TunnelReservation& tunnel = *reservations.find_tunnel(index);
      if (tunnel.worker != source || !tunnel.sources.empty()) continue;
      candidates.emplace_back((tunnel.rate + tunnel.share).get_utilization(capacity), index);
    }
    std::ranges::sort(candidates, std::greater());
    constexpr double min_optional_utilization = 0.02;
    for (const auto& [utilization, index] : candidates) {
      if (changes.size() == max_move_count) return;
      if (get_utilization(source) > 1) {
        try_move(index, 1);
      } else if (reservations.find_tunnel(index)->share.get_utilization(capacity) >=
                 min_optional_utilization) {
        try_move(index, get_utilization(source) - utilization);
      }
    }
  }

  const ReservationTable& reservations;
  AssignmentPlanner& planner;
  const NodePool& pool = reservations.get_pool();
  absl::btree_set<std::pair<double, WorkerId>> targets;  // By utilization.
  std::vector<Change> changes;
};

}  // namespace

std::vector<Change> balance_shares(const ReservationTable& reservations,
                                   AssignmentPlanner& planner) {
  BalancingPass pass{reservations, planner};
  std::vector<WorkerId> sources;
  for (const PoolNode& node : pass.pool.get_nodes()) {
    if (node.is_draining) continue;
    for (WorkerId worker{node.owner, 0}; worker.index < node.workers.size(); ++worker.index) {
      const double utilization = pass.get_utilization(worker);
      if (utilization > 1) {
        sources.push_back(worker);
      } else {
        pass.targets.emplace(utilization, worker);
      }
    }
  }
  for (const WorkerId& source : sources) pass.offload_worker(source);
  return std::move(pass.changes);
}

}  // namespace ipsecgw
