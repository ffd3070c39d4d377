#include "control_plane/scheduler/repair_loop.h"

#include "control_plane/placement/scaling_policy.h"
#include "control_plane/store/traffic_records.h"

namespace ipsecgw {
namespace {

// Shards fail over without the scheduler, so the delay lengthens no outage after one failure. It
// leaves the store to them first, and lets nodes that start together share the unplaced tunnels.
constexpr Duration debounce_delay = 250ms;
constexpr Duration max_debounce_delay = 1s;

}  // namespace

RepairLoop::RepairLoop(EventLoop& loop, const ClusterState& state,
                       const ReservationTable& reservations, AssignmentPlanner& planner,
                       CommitQueue& commits)
    : loop_(loop),
      state_(state),
      reservations_(reservations),
      planner_(planner),
      commits_(commits),
      debounce_timer_(loop),
      job_(loop) {}

void RepairLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  debounce_timer_.cancel();
  job_.cancel();
  first_pool_change_time_.reset();
  handle_pool_change();
}

void RepairLoop::handle_pool_change() {
  if (is_paused_ || planner_.list_owners_to_repair().empty()) return;
  const TimePoint current_time = loop_.get_time();
  if (!first_pool_change_time_) first_pool_change_time_ = current_time;
  const Duration max_delay = *first_pool_change_time_ + max_debounce_delay - current_time;
  job_.cancel();
  debounce_timer_.start_once(std::min(debounce_delay, max_delay), [this] { start_repair(); });
}

void RepairLoop::handle_capacity_release() {
  has_new_capacity_ = true;
  if (is_paused_ || debounce_timer_.is_pending() || job_.is_running()) return;
  debounce_timer_.start_once(debounce_delay, [this] { start_repair(); });
}

void RepairLoop::start_repair() {
  has_new_capacity_ = false;
  const auto start_pass = [this] {
    collect_tunnels();
    return false;
  };
  const auto run_pass = [this] { return repair_next_tunnel(); };
  // The first pass follows the failovers. Only then are the deficits known that the second
  // relieves.
  const auto start_relief = [this] {
    collect_largest_tunnels();
    return false;
  };
  const auto run_relief = [this] { return relieve_next_deficit(); };
  const auto run_search = [this] {
    recover_reserve();
    return false;
  };
  job_.start_phases(
      {start_pass, run_pass, start_pass, run_pass, start_relief, run_relief, run_search}, [this] {
        first_pool_change_time_.reset();
        if (has_new_capacity_) handle_capacity_release();
      });
}

void RepairLoop::collect_tunnels() {
  absl::btree_set<TunnelIndex> affected_indexes;
  for (const OwnerId& owner : planner_.list_owners_to_repair()) {
    const auto& indexes = reservations_.get_tunnels_by_owner().at(owner);
    affected_indexes.insert(indexes.begin(), indexes.end());
  }
  pending_indexes_.clear();
  for (const TunnelIndex index : affected_indexes) {
    pending_indexes_.emplace(count_stored_packets(state_, index), index);
  }
}

bool RepairLoop::repair_next_tunnel() {
  if (pending_indexes_.empty()) return false;
  const TunnelIndex index = pending_indexes_.begin()->second;
  pending_indexes_.erase(pending_indexes_.begin());
  if (reservations_.find_tunnel(index) == nullptr) return true;
  if (auto change = planner_.repair_tunnel(index)) commits_.enqueue_change(std::move(*change));
  return true;
}

// No arrangement ends a deficit if the pool's total is short.
void RepairLoop::collect_largest_tunnels() {
  constexpr std::size_t max_tunnel_count = 32;  // Bounds the time for which admission waits.
  const NodePool& pool = reservations_.get_pool();
  pending_indexes_.clear();
  if (count_missing_nodes(pool, {}, {}, {}) > 0) return;
  for (const PoolNode& node : pool.get_nodes()) {
    if (node.is_draining || node.deficit == Rate{}) continue;
    for (const TunnelIndex index : reservations_.get_tunnels_by_owner().at(node.owner)) {
      const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
      const WorkerId& worker = tunnel.worker.owner == node.owner ? tunnel.worker : tunnel.fallback;
      if (pool.find_worker(worker)->get_deficit() == Rate{}) continue;
      pending_indexes_.emplace(tunnel.rate.bits_per_second, index);
      if (pending_indexes_.size() > max_tunnel_count)
        pending_indexes_.erase(std::prev(pending_indexes_.end()));
    }
  }
}

bool RepairLoop::relieve_next_deficit() {
  if (pending_indexes_.empty()) return false;
  const TunnelIndex index = pending_indexes_.begin()->second;
  pending_indexes_.erase(pending_indexes_.begin());
  if (reservations_.find_tunnel(index) == nullptr) return true;
  for (Change& change : planner_.relieve_deficit(index)) {
    commits_.enqueue_change(std::move(change));
    has_new_capacity_ = true;
  }
  return true;
}

// If another repair follows, its single changes may still end the deficits.
void RepairLoop::recover_reserve() {
  if (has_new_capacity_ || count_missing_nodes(reservations_.get_pool(), {}, {}, {}) > 0) return;
  for (Change& change : planner_.recover_reserve()) commits_.enqueue_change(std::move(change));
}

}  // namespace ipsecgw
