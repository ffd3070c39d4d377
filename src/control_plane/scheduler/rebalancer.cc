#include "control_plane/scheduler/rebalancer.h"

namespace ipsecgw {
namespace {

// Bounds the rate at which a tunnel with bursty traffic can be moved.
constexpr std::uint64_t cooldown_pass_count = 10;
// Each summary measures this many tunnels of a worker. The loads of the others are estimates.
constexpr std::size_t max_candidate_count = 64;
constexpr double min_moved_utilization = 1e-4;

}  // namespace

Rebalancer::Rebalancer(EventLoop& loop, const ReservationTable& reservations,
                       AssignmentPlanner& planner, CommitQueue& commits, Task on_shortage)
    : reservations_(reservations),
      pool_(reservations.get_pool()),
      planner_(planner),
      commits_(commits),
      on_shortage_(std::move(on_shortage)),
      job_(loop) {}

void Rebalancer::start_pass(double growth_factor) {
  if (job_.is_running()) return;
  growth_factor_ = growth_factor;
  ++pass_number_;
  std::erase_if(last_move_passes_, [this](const auto& entry) {
    return entry.second + cooldown_pass_count <= pass_number_;
  });
  const std::set<WorkerId> previously_hot_workers = std::exchange(hot_workers_, {});
  pending_workers_.clear();
  source_ = {};
  for (const PoolNode& node : pool_.get_nodes()) {
    for (WorkerId worker{node.owner, 0}; worker.index < node.workers.size(); ++worker.index) {
      const double utilization = node.workers[worker.index].get_load_utilization();
      if (growth_factor * utilization <= pool_.get_options().get_hot_utilization()) continue;
      hot_workers_.insert(worker);
      if (previously_hot_workers.contains(worker)) pending_workers_.push_back(worker);
    }
  }
  if (!pending_workers_.empty()) job_.start_phases({[this] { return run_step(); }}, [] {});
}

bool Rebalancer::run_step() {
  const Load excess = get_excess(pool_.get_options().target_utilization / growth_factor_);
  if (excess > 0 && !candidates_.empty()) {
    move_best_candidate(excess);
    return true;
  }
  if (std::exchange(has_failed_move_, false) &&
      get_excess(pool_.get_options().get_hot_utilization()) > 0) {
    on_shortage_();
  }
  if (pending_workers_.empty()) return false;
  source_ = pending_workers_.back();
  pending_workers_.pop_back();
  collect_candidates();
  return true;
}

// A tunnel above the fill limit fits nowhere, so it stays and its neighbors leave.
void Rebalancer::collect_candidates() {
  candidates_.clear();
  const WorkerReservation* worker = pool_.find_worker(source_);
  if (worker == nullptr) return;
  const auto is_movable = [&](Load load) {
    const double utilization = load / worker->get_load_capacity();
    return utilization >= min_moved_utilization &&
           utilization <= pool_.get_options().get_fill_limit();
  };
  const auto add_candidate = [&](TunnelIndex index) {
    const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
    const Load load = reservations_.get_load(tunnel);
    if (tunnel.worker != source_ || !tunnel.sources.empty() || last_move_passes_.contains(index) ||
        !is_movable(load)) {
      return;
    }
    candidates_.emplace(load, index);
    if (candidates_.size() > max_candidate_count) candidates_.erase(candidates_.begin());
  };
  const ReservationTable::WorkerLoads& loads = reservations_.get_worker_loads(source_);
  for (const TunnelIndex index : loads.own_load_tunnels) add_candidate(index);

  // The other tunnels have equal loads, so any of them serve.
  const Load other_load = loads.get_other_tunnel_load();
  if (!is_movable(other_load)) return;
  for (const TunnelIndex index : reservations_.get_tunnels_by_owner().at(source_.owner)) {
    if (candidates_.size() == max_candidate_count && candidates_.begin()->first >= other_load)
      return;
    add_candidate(index);
  }
}

// The smallest tunnel that removes the whole excess, or else the largest, needs the fewest moves.
void Rebalancer::move_best_candidate(Load excess) {
  auto candidate = candidates_.lower_bound({excess, 0});
  if (candidate == candidates_.end()) --candidate;
  const TunnelIndex index = candidates_.extract(candidate).value().second;
  const TunnelReservation* tunnel = reservations_.find_tunnel(index);
  if (tunnel == nullptr || tunnel->worker != source_) return;
  if (Expected<Change> change = planner_.rebalance_tunnel(index)) {
    commits_.enqueue_change(std::move(*change));
    last_move_passes_[index] = pass_number_;
  } else {
    has_failed_move_ = true;
  }
}

// Returns the load of source_ above utilization.
Load Rebalancer::get_excess(double utilization) const {
  const WorkerReservation* worker = pool_.find_worker(source_);
  return worker == nullptr ? 0 : worker->get_excess_load(utilization);
}

}  // namespace ipsecgw
