#include "control_plane/scheduler/drain_planner.h"

#include "control_plane/scheduler/admission.h"

namespace ipsecgw {
namespace {

constexpr Duration slice_interval = 5ms;
// A slice fills the commit queue up to this length, so another change waits for few round trips.
constexpr std::size_t max_queued_batch_count = 8;
// The drain also ends if other changes keep the queue full.
constexpr std::size_t min_slice_size = 16;

// Returns those of names that were not draining.
std::vector<std::string> mark_nodes_draining(ReservationTable& reservations,
                                             const std::set<std::string>& names) {
  std::vector<std::string> new_names;
  for (const std::string& name : names) {
    if (!reservations.get_pool().is_draining(name)) new_names.push_back(name);
    reservations.set_draining(name, true);
  }
  return new_names;
}

}  // namespace

DrainPlanner::DrainPlanner(const ModelContext& context, ReservationTable& reservations,
                           AssignmentPlanner& planner, CommitQueue& commits,
                           const std::set<std::string>& node_names, CapacityCheck check,
                           Callback on_completion)
    : reservations_(reservations),
      planner_(planner),
      commits_(commits),
      check_(check),
      on_completion_(std::move(on_completion)),
      newly_draining_names_(mark_nodes_draining(reservations, node_names)),
      drained_pool_(reservations.get_pool().clone()),
      drained_planner_(context.state, reservations, drained_pool_,
                       context.random.generate_integer<std::uint64_t>()),
      job_(context.loop),
      slice_timer_(context.loop) {
  for (const auto& [owner, indexes] : reservations.get_tunnels_by_owner()) {
    const PoolNode* node = drained_pool_.find_node(owner);
    if (node == nullptr || !node_names.contains(node->name)) continue;
    owners_.insert(owner);
    affected_indexes_.insert(affected_indexes_.end(), indexes.begin(), indexes.end());
  }
  const bool is_scale_in = check == CapacityCheck::enforce_with_load;
  if (const Expected<void> status =
          check_shared_commitments(drained_pool_, is_scale_in ? node_names.size() : 0);
      !status) {
    refusal_ = status.error();
    affected_indexes_.clear();
  }
  released_tunnels_.reserve(affected_indexes_.size());
  job_.start_phases(
      {[this] { return release_next_fallback(); }, [this] { return plan_next_tunnel(); }},
      [this] { finish_plan(); });
}

bool DrainPlanner::admit_change(const TunnelReservation* previous,
                                const TunnelReservation& current) {
  const WorkerReservation* worker = drained_pool_.find_worker(current.worker);
  const WorkerReservation* fallback = drained_pool_.find_worker(current.fallback);
  if (previous != nullptr) drained_pool_.remove_worker_reservation(*previous);
  const bool is_decrease = previous != nullptr && previous->worker == current.worker &&
                           previous->fallback == current.fallback &&
                           current.rate.fits_within(previous->rate);
  const bool is_admitted =
      is_decrease ||
      (worker != nullptr && worker->has_capacity(current.rate) &&
       (fallback == nullptr || fallback->has_standby_capacity(current.domain, current.rate)));
  if (const TunnelReservation* tunnel = is_admitted ? &current : previous)
    drained_pool_.add_worker_reservation(*tunnel);
  return is_admitted;
}

const TunnelReservation* DrainPlanner::find_affected_tunnel(TunnelIndex index) const {
  const TunnelReservation* tunnel = reservations_.find_tunnel(index);
  return tunnel != nullptr && is_affected(*tunnel) ? tunnel : nullptr;
}

// The reserve against the loss of these nodes is where their tunnels go, so all of it is freed
// first.
bool DrainPlanner::release_next_fallback() {
  if (affected_indexes_.empty()) return false;
  const TunnelIndex index = affected_indexes_.back();
  affected_indexes_.pop_back();
  const TunnelReservation* original = find_affected_tunnel(index);
  if (original == nullptr || released_tunnels_.contains(index)) return true;
  TunnelReservation& tunnel = released_tunnels_[index] = *original;
  tunnel.load = reservations_.get_load(*original);
  drained_pool_.remove_worker_reservation(tunnel);
  tunnel.fallback = {};
  drained_pool_.add_worker_reservation(tunnel);
  released_order_.emplace(std::max(static_cast<Load>(tunnel.rate.bits_per_second), tunnel.load),
                          index);
  return true;
}

bool DrainPlanner::plan_next_tunnel() {
  if (released_order_.empty()) return false;
  const TunnelIndex index = released_order_.top().second;
  TunnelReservation tunnel = std::move(released_tunnels_.extract(index).mapped());
  drained_pool_.remove_worker_reservation(tunnel);
  const Expected<TunnelReservation> planned =
      drained_planner_.plan_evacuation(std::move(tunnel), check_);
  if (!planned) {
    refusal_ = {
        planned.error().code, "",
        fmt::format("the other nodes run out of capacity after {} of the {} affected tunnels: {}",
                    evacuations_.size(), evacuations_.size() + released_order_.size(),
                    planned.error().to_string())};
    return false;
  }
  released_order_.pop();
  drained_pool_.add_worker_reservation(*planned);
  evacuations_.insert({planned->worker.owner, {index, planned->worker, planned->fallback}});
  return true;
}

void DrainPlanner::finish_plan() {
  is_planned_ = !refusal_;
  if (is_planned_) return store_slice();
  for (const std::string& name : newly_draining_names_) reservations_.set_draining(name, false);
  std::exchange(on_completion_, nullptr)(make_unexpected(*refusal_));
}

void DrainPlanner::store_slice() {
  const std::size_t queued_count =
      has_pool_changed_ ? 0 : std::min(commits_.count_batches(), max_queued_batch_count);
  std::size_t slice_size = std::max(
      min_slice_size, (max_queued_batch_count - queued_count) * CommitQueue::max_write_count);
  for (; slice_size > 0 && !evacuations_.empty(); --slice_size) {
    const auto [index, worker, fallback] = evacuations_.begin()->second;
    evacuations_.erase(evacuations_.begin());
    // The repair moves a tunnel whose target has failed since.
    if (find_affected_tunnel(index) == nullptr ||
        reservations_.get_pool().find_node(worker.owner) == nullptr) {
      continue;
    }
    Change change = planner_.set_assignment(index, worker, fallback);
    change.kind = ChangeKind::creation;  // By admit_change(), it commutes with those.
    commits_.enqueue_change(std::move(change));
  }
  if (evacuations_.empty()) return std::exchange(on_completion_, nullptr)({});
  slice_timer_.start_once(has_pool_changed_ ? 0s : slice_interval, [this] { store_slice(); });
}

}  // namespace ipsecgw
