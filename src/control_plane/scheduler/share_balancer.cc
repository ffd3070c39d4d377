#include "control_plane/scheduler/share_balancer.h"

namespace ipsecgw {
namespace {

// These bound the time of one call.
constexpr std::size_t max_move_count = 256;
constexpr std::size_t max_tried_target_count = 16;

// A utilization is WorkerReservation::get_committed_utilization().
struct BalancingPass {
  using Targets = std::set<std::pair<double, WorkerId>>;  // By utilization.

  void add_worker(const WorkerId& worker) {
    if (const double utilization = get_utilization(worker); utilization > 1) {
      sources.push_back(worker);
    } else {
      targets.emplace(utilization, worker);
    }
  }

  [[nodiscard]] double get_utilization(const WorkerId& worker, const Rate& added = {}) const {
    return pool.find_worker(worker)->get_committed_utilization(added);
  }

  bool move_tunnel(TunnelIndex index, Targets::iterator target) {
    const WorkerId worker = target->second;
    std::optional<Change> change = planner.move_to_worker(index, worker);
    if (!change) return false;
    changes.push_back(std::move(*change));
    targets.erase(target);
    add_worker(worker);
    return true;
  }

  bool move_to_free_worker(TunnelIndex index) {
    const TunnelReservation& tunnel = *reservations.find_tunnel(index);
    const Rate rate = tunnel.rate + tunnel.share;
    auto target = targets.begin();
    for (std::size_t count = 0; count < max_tried_target_count && target != targets.end();
         ++count, ++target) {
      if (get_utilization(target->second, rate) <= 1 && move_tunnel(index, target)) return true;
    }
    return false;
  }

  // A later report lists such a tunnel, once larger ones have left.
  [[nodiscard]] bool has_unknown_share(const TunnelReservation& tunnel) const {
    return tunnel.share == Rate{} && pool.find_worker(tunnel.worker)->has_unlisted_shares() &&
           pool.get_shared_commitment(tunnel.tenant).get_max_rate() != Rate{};
  }

  // Returns the worker's tunnels with their utilizations, largest first.
  [[nodiscard]] std::vector<std::pair<double, TunnelIndex>> list_tunnels(
      const WorkerId& worker) const {
    const CapacityModel& capacity = pool.find_worker(worker)->get_capacity();
    std::vector<std::pair<double, TunnelIndex>> tunnels;
    for (const TunnelIndex index : reservations.list_assigned_tunnels(worker.owner)) {
      const TunnelReservation& tunnel = *reservations.find_tunnel(index);
      if (tunnel.worker != worker || has_unknown_share(tunnel)) continue;
      tunnels.emplace_back((tunnel.rate + tunnel.share).get_utilization(capacity) /
                               pool.get_options().overcommit_ratio,
                           index);
    }
    std::ranges::sort(tunnels, std::greater());
    return tunnels;
  }

  // Overfills the worker that has the least shares, whose tunnels then make room. They must be at
  // most half as large, so that a chain of such moves ends.
  bool displace_tunnels(TunnelIndex index, double utilization) {
    const auto target = std::ranges::min_element(targets, {}, [this](const auto& entry) {
      const WorkerReservation& worker = *pool.find_worker(entry.second);
      return worker.get_shares().get_utilization(worker.get_capacity());
    });
    if (target == targets.end()) return false;
    const auto tunnels = list_tunnels(target->second);
    return (tunnels.empty() || tunnels.front().first <= utilization / 2) &&
           move_tunnel(index, target);
  }

  // The largest tunnels go first. One that fits nowhere stays, and its neighbors leave.
  void offload_worker(const WorkerId& source) {
    double staying_utilization = 0;
    for (const auto& [utilization, index] : list_tunnels(source)) {
      if (changes.size() == max_move_count || get_utilization(source) <= 1) break;
      const bool must_leave = staying_utilization > 0 && staying_utilization + utilization > 1;
      const bool has_left =
          reservations.find_tunnel(index)->sources.empty() &&
          (move_to_free_worker(index) || (must_leave && displace_tunnels(index, utilization)));
      if (!has_left) staying_utilization += utilization;
    }
    if (get_utilization(source) <= 1) add_worker(source);
  }

  const ReservationTable& reservations;
  AssignmentPlanner& planner;
  const NodePool& pool = reservations.get_pool();
  std::vector<WorkerId> sources;
  Targets targets;
  std::vector<Change> changes;
};

}  // namespace

std::vector<Change> balance_shares(const ReservationTable& reservations,
                                   AssignmentPlanner& planner) {
  BalancingPass pass{reservations, planner};
  for (const PoolNode& node : pass.pool.get_nodes()) {
    if (node.is_draining) continue;
    for (WorkerId worker{node.owner, 0}; worker.index < node.workers.size(); ++worker.index) {
      pass.add_worker(worker);
    }
  }
  while (!pass.sources.empty()) {
    const WorkerId source = pass.sources.back();
    pass.sources.pop_back();
    pass.offload_worker(source);
  }
  return std::move(pass.changes);
}

}  // namespace ipsecgw
