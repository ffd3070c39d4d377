#include "control_plane/scheduler/drain_planner.h"

#include "control_plane/scheduler/admission.h"

namespace ipsecgw {

DrainPlanner::DrainPlanner(EventLoop& loop, ReservationTable& reservations,
                           AssignmentPlanner& planner, const std::set<std::string>& node_names,
                           CapacityCheck check, Callback on_completion)
    : reservations_(reservations), planner_(planner), check_(check), job_(loop) {
  const NodePool& pool = reservations.get_pool();
  for (const std::string& name : node_names) {
    if (!pool.is_draining(name)) newly_draining_names_.push_back(name);
    reservations.set_draining(name, true);
  }
  for (const auto& [owner, indexes] : reservations.get_tunnels_by_owner()) {
    const PoolNode* node = pool.find_node(owner);
    if (node == nullptr || !node_names.contains(node->name)) continue;
    affected_indexes_.insert(affected_indexes_.end(), indexes.begin(), indexes.end());
  }
  const bool is_scale_in = check == CapacityCheck::enforce_with_load;
  if (const Expected<void> status =
          check_shared_commitments(pool, is_scale_in ? node_names.size() : 0);
      !status) {
    refusal_ = status.error();
    affected_indexes_.clear();
  }
  job_.start_phases(
      {[this] { return release_next_fallback(); }, [this] { return evacuate_next_tunnel(); },
       [this] { return restore_next_tunnel(); }},
      [this, on_completion = std::move(on_completion)] { on_completion(finish_plan()); });
}

// The reserve against the loss of these nodes is where their tunnels go, so all of it is freed
// first.
bool DrainPlanner::release_next_fallback() {
  if (affected_indexes_.empty()) return false;
  const TunnelIndex index = affected_indexes_.back();
  affected_indexes_.pop_back();
  TunnelReservation tunnel = reservations_.extract_tunnel(index);
  if (originals_.try_emplace(index, tunnel).second) {
    released_tunnels_.emplace(std::max(static_cast<Load>(tunnel.rate.bits_per_second), tunnel.load),
                              index);
  }
  tunnel.fallback = {};
  reservations_.insert_tunnel(index, std::move(tunnel));
  return true;
}

bool DrainPlanner::evacuate_next_tunnel() {
  if (released_tunnels_.empty()) return false;
  const TunnelIndex index = released_tunnels_.top().second;
  Expected<Change> change = planner_.evacuate_tunnel(index, check_);
  released_tunnels_.pop();
  if (!change) {
    refusal_ = {
        change.error().code, "",
        fmt::format("the other nodes run out of capacity after {} of the {} affected tunnels: {}",
                    changes_.size(), originals_.size(), change.error().to_string())};
    return false;
  }
  changes_.emplace(reservations_.find_tunnel(index)->worker.owner, std::move(*change));
  return true;
}

bool DrainPlanner::restore_next_tunnel() {
  if (!refusal_ || originals_.empty()) return false;
  const auto original = originals_.extract(originals_.begin());
  reservations_.extract_tunnel(original.key());
  reservations_.insert_tunnel(original.key(), std::move(original.mapped()));
  reservations_.release_sources(original.key());  // An earlier move may have completed meanwhile.
  return true;
}

Expected<std::vector<Change>> DrainPlanner::finish_plan() {
  if (!refusal_) {
    std::vector<Change> changes;
    changes.reserve(changes_.size());
    for (auto& [target, change] : changes_) changes.push_back(std::move(change));
    return changes;
  }
  for (const std::string& name : newly_draining_names_) reservations_.set_draining(name, false);
  return make_unexpected(*refusal_);
}

}  // namespace ipsecgw
