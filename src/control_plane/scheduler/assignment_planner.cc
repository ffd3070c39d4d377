#include "control_plane/scheduler/assignment_planner.h"

#include "control_plane/placement/reserve_search.h"
#include "control_plane/store/target_worker.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

constexpr auto accepts_tunnels = [](const PoolNode& node) { return !node.is_draining; };

// The original_domain of a tunnel whose former node has no record. No domain can have this name.
constexpr std::string_view any_domain = "*";

// Returns the domain that would have the fewest tunnels per node with one more, or zero.
FailureDomainIndex find_least_used_domain(const NodePool& pool) {
  FailureDomainIndex best = 0;
  for (const PoolNode& node : pool.get_nodes()) {
    if (accepts_tunnels(node) &&
        (best == 0 || (pool.get_tunnel_count(node.domain) + 1) * pool.get_node_count(best) <
                          (pool.get_tunnel_count(best) + 1) * pool.get_node_count(node.domain))) {
      best = node.domain;
    }
  }
  return best;
}

}  // namespace

Expected<void> check_failure_reserve(const NodePool& pool) {
  for (const PoolNode& node : pool.get_nodes()) {
    const Rate& deficit = node.deficit;
    if (node.is_draining || deficit == Rate{}) continue;
    return make_error(ErrorCode::resource_exhausted,
                      "the pool has lost capacity: node '{}' lacks {} and {} packets/s for its "
                      "commitments and failure reserve",
                      node.name, format_bit_rate(deficit.bits_per_second),
                      deficit.packets_per_second);
  }
  return {};
}

AssignmentPlanner::AssignmentPlanner(const ClusterState& state, ReservationTable& reservations,
                                     const NodePool& pool, std::uint64_t seed)
    : state_(state), reservations_(reservations), pool_(pool), policy_(pool_, seed) {}

Expected<proto::AssignmentRecord> AssignmentPlanner::admit_tunnel(const proto::TunnelRecord& record,
                                                                  const std::string& frontend_group,
                                                                  bool allows_transit) {
  RETURN_IF_ERROR(check_failure_reserve(pool_));
  ASSIGN_OR_RETURN(const TunnelReservation tunnel, place_tunnel({.tenant = record.tenant(),
                                                                 .frontend_group = frontend_group,
                                                                 .allows_transit = allows_transit,
                                                                 .rate = get_reserved_rate(record)},
                                                                accepts_tunnels));
  reservations_.insert_tunnel(record.index(), tunnel);
  return make_assignment_record(tunnel);
}

Expected<proto::AssignmentRecord> AssignmentPlanner::change_commitment(TunnelIndex index,
                                                                       const Rate& rate) {
  const bool is_increase = !rate.fits_within(reservations_.find_tunnel(index)->rate);
  if (is_increase) RETURN_IF_ERROR(check_failure_reserve(pool_));
  const TunnelReservation original = reservations_.extract_tunnel(index);
  TunnelReservation tunnel = original;
  tunnel.rate = rate;
  const Expected<TunnelReservation> changed = is_increase ? admit_increase(tunnel) : tunnel;
  reservations_.insert_tunnel(index, changed.value_or(original));
  return changed.map(make_assignment_record);
}

Expected<Change> AssignmentPlanner::move_tunnel(TunnelIndex index, const std::string& node_name) {
  const PoolNode* target = pool_.find_node_by_name(node_name);
  if (!node_name.empty() && (target == nullptr || target->is_draining)) {
    return make_field_error(ErrorCode::failed_precondition, "to", "node '{}' is {}", node_name,
                            target == nullptr ? "not active" : "draining");
  }
  const TunnelReservation original = reservations_.extract_tunnel(index);
  TunnelReservation tunnel = original;
  tunnel.original_domain.clear();
  if (target != nullptr && target->owner == original.worker.owner) {
    if (!original.original_domain.empty()) return reassign_tunnel(index, std::move(tunnel));
    reservations_.insert_tunnel(index, original);
    return Change{};
  }
  auto moved = place_tunnel(std::move(tunnel), [&](const PoolNode& node) {
    if (target != nullptr) return node.owner == target->owner;
    return accepts_tunnels(node) && node.owner != original.worker.owner;
  });
  if (moved) return reassign_tunnel(index, std::move(*moved));
  reservations_.insert_tunnel(index, original);
  return make_error(moved.error().code, "the tunnel cannot move: {}", moved.error().to_string());
}

Expected<TunnelReservation> AssignmentPlanner::plan_evacuation(TunnelReservation tunnel,
                                                               CapacityCheck check) {
  const PoolNode* node = pool_.find_node(tunnel.worker.owner);
  const bool keeps_worker = node != nullptr && accepts_tunnels(*node);
  if (check != CapacityCheck::enforce_without_reserve) {
    return keeps_worker ? replace_fallback(std::move(tunnel))
                        : place_tunnel(std::move(tunnel), accepts_tunnels, check);
  }
  if (!keeps_worker) {
    ASSIGN_OR_RETURN(const WorkerId worker, policy_.select_worker(tunnel, accepts_tunnels, check));
    set_worker(tunnel, worker);
  }
  repair_fallback(tunnel);
  return tunnel;
}

Change AssignmentPlanner::set_assignment(TunnelIndex index, const WorkerId& worker,
                                         const WorkerId& fallback) {
  TunnelReservation tunnel = reservations_.extract_tunnel(index);
  if (worker != tunnel.worker) set_worker(tunnel, worker);
  tunnel.fallback = fallback;
  return reassign_tunnel(index, std::move(tunnel));
}

Expected<Change> AssignmentPlanner::rebalance_tunnel(TunnelIndex index) {
  const TunnelReservation original = reservations_.extract_tunnel(index);
  auto moved = place_tunnel(original, accepts_tunnels, CapacityCheck::enforce_with_load);
  if (moved && moved->worker != original.worker) return reassign_tunnel(index, std::move(*moved));
  reservations_.insert_tunnel(index, original);
  return make_error(ErrorCode::resource_exhausted, "no other worker has capacity for the tunnel");
}

std::optional<Change> AssignmentPlanner::move_to_worker(TunnelIndex index, const WorkerId& worker) {
  const TunnelReservation original = reservations_.extract_tunnel(index);
  if (pool_.find_worker(worker)->has_capacity(original.rate)) {
    TunnelReservation tunnel = original;
    set_worker(tunnel, worker);
    if (auto moved = keep_or_replace_fallback(tunnel))
      return reassign_tunnel(index, std::move(*moved));
  }
  reservations_.insert_tunnel(index, original);
  return std::nullopt;
}

Change AssignmentPlanner::set_fallback(TunnelIndex index, const WorkerId& fallback) {
  TunnelReservation tunnel = reservations_.extract_tunnel(index);
  tunnel.fallback = fallback;
  return reassign_tunnel(index, std::move(tunnel));
}

std::optional<Change> AssignmentPlanner::fail_back_tunnel(TunnelIndex index) {
  const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
  const FailureDomainIndex domain = tunnel.original_domain == any_domain
                                        ? find_least_used_domain(pool_)
                                        : pool_.find_domain(tunnel.original_domain);
  if (!tunnel.sources.empty() ||
      (pool_.get_tunnel_count(domain) + 1) * pool_.get_node_count(tunnel.domain) >=
          pool_.get_tunnel_count(tunnel.domain) * pool_.get_node_count(domain)) {
    return std::nullopt;
  }
  const TunnelReservation original = reservations_.extract_tunnel(index);
  const auto is_candidate = [&](const PoolNode& node) {
    return accepts_tunnels(node) && node.domain == domain;
  };
  auto moved = place_tunnel(original, is_candidate, CapacityCheck::enforce_with_load);
  if (!moved) {
    reservations_.insert_tunnel(index, original);
    return std::nullopt;
  }
  moved->original_domain.clear();
  return reassign_tunnel(index, std::move(*moved));
}

std::vector<OwnerId> AssignmentPlanner::list_owners_to_repair() const {
  const auto needs_repair = [&](const OwnerId& owner) {
    if (owner.is_zero()) return pool_.get_domain_count() > 1;
    const PoolNode* node = pool_.find_node(owner);
    if (node == nullptr) return !pool_.get_nodes().empty();
    return node->is_draining || node->deficit != Rate{};
  };
  std::vector<OwnerId> owners;
  for (const auto& [owner, indexes] : reservations_.get_tunnels_by_owner()) {
    if (needs_repair(owner)) owners.push_back(owner);
  }
  return owners;
}

std::optional<Change> AssignmentPlanner::repair_tunnel(TunnelIndex index) {
  TunnelReservation tunnel = reservations_.extract_tunnel(index);
  const std::pair original(tunnel.worker, tunnel.fallback);
  const auto target = select_target_worker(state_, make_assignment_record(tunnel),
                                           state_.placements.find_record(index));
  if (target) set_worker(tunnel, *target);
  repair_worker(tunnel);
  repair_fallback(tunnel);
  if (std::pair(tunnel.worker, tunnel.fallback) != original) {
    return reassign_tunnel(index, std::move(tunnel));
  }
  reservations_.insert_tunnel(index, std::move(tunnel));
  return std::nullopt;
}

std::vector<Change> AssignmentPlanner::relieve_deficit(TunnelIndex index) {
  const TunnelReservation& current = *reservations_.find_tunnel(index);
  const bool has_full_worker = has_deficit(current.worker);
  // A fallback's deficit may be another domain's. Changing this tunnel would then relieve nothing,
  // and every repair would change it again.
  const WorkerReservation* fallback = pool_.find_worker(current.fallback);
  const bool has_full_fallback = fallback != nullptr && !fallback->covers_loss(current.domain);
  if (!has_full_worker && !has_full_fallback) return {};
  const TunnelReservation original = reservations_.extract_tunnel(index);
  std::vector<Change> changes;
  if (has_full_fallback) changes = claim_any_fallback(index, original);
  if (!changes.empty()) return changes;
  if (const auto worker =
          policy_.select_worker(original, accepts_tunnels, CapacityCheck::enforce)) {
    TunnelReservation tunnel = original;
    set_worker(tunnel, *worker);
    if (auto moved = keep_or_replace_fallback(tunnel)) {
      if (moved->worker != original.worker || moved->fallback != original.fallback) {
        changes.push_back(reassign_tunnel(index, std::move(*moved)));
      }
    } else if (*worker != original.worker) {
      changes = claim_any_fallback(index, tunnel);
    }
  }
  if (changes.empty()) reservations_.insert_tunnel(index, original);
  return changes;
}

std::vector<Change> AssignmentPlanner::recover_reserve() {
  std::vector<Change> changes;
  for (const Reassignment& reassignment : plan_reserve_recovery(reservations_)) {
    changes.push_back(
        set_assignment(reassignment.index, reassignment.worker, reassignment.fallback));
  }
  return changes;
}

bool AssignmentPlanner::has_deficit(const WorkerId& worker) const {
  const WorkerReservation* reservation = pool_.find_worker(worker);
  return reservation != nullptr && reservation->get_deficit() != Rate{};
}

std::vector<Change> AssignmentPlanner::claim_any_fallback(TunnelIndex index,
                                                          const TunnelReservation& tunnel) {
  constexpr std::size_t max_tried_worker_count = 8;
  std::multimap<double, WorkerId> candidates;  // By the utilization that no displacement lowers.
  for (const PoolNode& node : pool_.get_nodes()) {
    if (node.is_draining || node.domain == tunnel.domain) continue;
    for (WorkerId id{node.owner, 0}; id.index < node.workers.size(); ++id.index) {
      const WorkerReservation& worker = node.workers[id.index];
      candidates.emplace(worker.get_assigned().get_utilization(worker.get_capacity()), id);
      if (candidates.size() > max_tried_worker_count) candidates.erase(std::prev(candidates.end()));
    }
  }
  TunnelReservation changed = tunnel;
  for (const auto& [utilization, worker] : candidates) {
    changed.fallback = worker;
    if (std::vector<Change> changes = claim_fallback(index, changed); !changes.empty())
      return changes;
  }
  return {};
}

std::vector<Change> AssignmentPlanner::claim_fallback(TunnelIndex index,
                                                      const TunnelReservation& tunnel) {
  const WorkerReservation& fallback = *pool_.find_worker(tunnel.fallback);
  const auto get_utilization = [&](const Rate& rate) {
    return rate.get_utilization(fallback.get_capacity());
  };
  std::multimap<double, TunnelIndex> smaller_tunnels;
  if (const auto entry = reservations_.get_tunnels_by_owner().find(tunnel.fallback.owner);
      entry != reservations_.get_tunnels_by_owner().end()) {
    for (const TunnelIndex other_index : entry->second) {
      const TunnelReservation& other = *reservations_.find_tunnel(other_index);
      if (other.fallback == tunnel.fallback && other.domain == tunnel.domain &&
          get_utilization(other.rate) < get_utilization(tunnel.rate)) {
        smaller_tunnels.emplace(get_utilization(other.rate), other_index);
      }
    }
  }
  std::vector<std::pair<TunnelIndex, TunnelReservation>> displaced_tunnels;
  const auto has_room = [&] { return fallback.has_standby_capacity(tunnel.domain, tunnel.rate); };
  for (const auto& [utilization, other_index] : smaller_tunnels) {
    if (has_room()) break;
    displaced_tunnels.emplace_back(other_index, reservations_.extract_tunnel(other_index));
  }

  std::vector<TunnelIndex> inserted_indexes;
  const auto insert_tunnel = [&](TunnelIndex inserted_index, const TunnelReservation& inserted) {
    reservations_.insert_tunnel(inserted_index, inserted);
    inserted_indexes.push_back(inserted_index);
  };
  if (has_room()) {
    insert_tunnel(index, tunnel);
    for (auto other = displaced_tunnels.rbegin(); other != displaced_tunnels.rend(); ++other) {
      const Expected<TunnelReservation> changed = keep_or_replace_fallback(other->second);
      if (!changed) break;
      insert_tunnel(other->first, *changed);
    }
  }
  std::vector<Change> changes;
  const bool is_complete = inserted_indexes.size() > displaced_tunnels.size();
  for (const TunnelIndex inserted_index : inserted_indexes) {
    TunnelReservation inserted = reservations_.extract_tunnel(inserted_index);
    if (is_complete) changes.push_back(reassign_tunnel(inserted_index, std::move(inserted)));
  }
  if (is_complete) return changes;
  for (auto& [other_index, original] : displaced_tunnels) {
    reservations_.insert_tunnel(other_index, std::move(original));
  }
  return {};
}

Expected<TunnelReservation> AssignmentPlanner::place_tunnel(
    TunnelReservation tunnel, PlacementPolicy::NodeFilter is_candidate, CapacityCheck check) {
  ASSIGN_OR_RETURN(const WorkerId worker, policy_.select_worker(tunnel, is_candidate, check));
  set_worker(tunnel, worker);
  // No backtracking is needed: a worker with capacity in another domain would also be a valid
  // fallback.
  return replace_fallback(std::move(tunnel));
}

Expected<TunnelReservation> AssignmentPlanner::replace_fallback(TunnelReservation tunnel) {
  tunnel.fallback = {};
  if (pool_.has_other_domain(tunnel.domain)) {
    ASSIGN_OR_RETURN(tunnel.fallback, policy_.select_fallback(tunnel, CapacityCheck::enforce));
  }
  return tunnel;
}

Expected<TunnelReservation> AssignmentPlanner::keep_or_replace_fallback(TunnelReservation tunnel) {
  if (has_usable_fallback(tunnel) &&
      pool_.find_worker(tunnel.fallback)->has_standby_capacity(tunnel.domain, tunnel.rate)) {
    return tunnel;
  }
  return replace_fallback(std::move(tunnel));
}

Expected<TunnelReservation> AssignmentPlanner::admit_increase(TunnelReservation tunnel) {
  const PoolNode* node = pool_.find_node(tunnel.worker.owner);
  if (node != nullptr && accepts_tunnels(*node) &&
      pool_.find_worker(tunnel.worker)->has_capacity(tunnel.rate)) {
    return keep_or_replace_fallback(std::move(tunnel));
  }
  return place_tunnel(std::move(tunnel), accepts_tunnels);
}

bool AssignmentPlanner::has_usable_fallback(const TunnelReservation& tunnel) const {
  const PoolNode* node = pool_.find_node(tunnel.fallback.owner);
  return node != nullptr && accepts_tunnels(*node) && node->domain != tunnel.domain;
}

void AssignmentPlanner::set_worker(TunnelReservation& tunnel, const WorkerId& worker) const {
  if (pool_.find_node(tunnel.worker.owner) != nullptr) {
    tunnel.sources.insert(tunnel.worker);
  } else if (tunnel.original_domain.empty()) {
    tunnel.original_domain = pool_.get_domain_name(tunnel.domain);
    if (tunnel.domain == 0 && !tunnel.worker.owner.is_zero() &&
        pool_.get_nodes().size() < state_.expected_nodes.get_entries().size()) {
      tunnel.original_domain = any_domain;
    }
  }
  tunnel.sources.erase(worker);
  tunnel.has_moved_since_summary |= !tunnel.sources.empty();
  tunnel.worker = worker;
  tunnel.domain = pool_.find_node(worker.owner)->domain;
  if (tunnel.original_domain == pool_.get_domain_name(tunnel.domain))
    tunnel.original_domain.clear();
}

void AssignmentPlanner::repair_worker(TunnelReservation& tunnel) {
  const WorkerReservation* current = pool_.find_worker(tunnel.worker);
  const bool is_overloaded = current != nullptr && !current->carries_assigned(tunnel.rate);
  if (current != nullptr && accepts_tunnels(*pool_.find_node(tunnel.worker.owner)) &&
      !is_overloaded) {
    return;
  }
  auto worker = policy_.select_worker(tunnel, accepts_tunnels, CapacityCheck::enforce);
  if (!worker && is_overloaded) {
    // Present commitments take precedence over the reserve for a further failure.
    worker = policy_.select_worker(tunnel, accepts_tunnels, CapacityCheck::enforce_without_reserve);
  }
  if (!worker && current == nullptr) {
    // More has failed than the reserve covers. An overloaded or draining node is better than none.
    const auto is_candidate = [&](const PoolNode& node) {
      return accepts_tunnels(node) || pool_.get_domain_count() == 0;
    };
    worker = policy_.select_worker(tunnel, is_candidate, CapacityCheck::skip);
  }
  if (worker) set_worker(tunnel, *worker);
}

void AssignmentPlanner::repair_fallback(TunnelReservation& tunnel) {
  const bool is_usable = has_usable_fallback(tunnel);
  if (is_usable &&
      pool_.find_worker(tunnel.fallback)->has_standby_capacity(tunnel.domain, tunnel.rate)) {
    return;
  }
  std::optional<WorkerId> fallback = policy_.find_fallback(tunnel, CapacityCheck::enforce);
  // Without the capacity for the loss of the domain, the fallbacks cover that of the node.
  if (!fallback &&
      !(is_usable && pool_.find_worker(tunnel.fallback)
                         ->has_node_standby_capacity(tunnel.worker.owner, tunnel.rate))) {
    fallback = policy_.find_fallback(tunnel, CapacityCheck::enforce_without_reserve);
  }
  if (fallback) {
    tunnel.fallback = *fallback;
  } else if (!is_usable) {
    // A fallback without capacity still keeps the tunnel up. Its deficit stops admission.
    tunnel.fallback = policy_.find_fallback(tunnel, CapacityCheck::skip).value_or(WorkerId{});
  }
}

Change AssignmentPlanner::reassign_tunnel(TunnelIndex index, TunnelReservation tunnel) {
  Change change{.kind = ChangeKind::reassignment};
  state_.assignments.add_put(change.transaction, index, make_assignment_record(tunnel));
  reservations_.insert_tunnel(index, std::move(tunnel));
  return change;
}

}  // namespace ipsecgw
