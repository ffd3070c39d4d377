#include "control_plane/scheduler/assignment_planner.h"

#include "control_plane/store/target_worker.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

constexpr auto accepts_tunnels = [](const PoolNode& node) { return !node.is_draining; };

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

}  // namespace

AssignmentPlanner::AssignmentPlanner(const ClusterState& state, ReservationTable& reservations,
                                     std::uint64_t seed)
    : state_(state),
      reservations_(reservations),
      pool_(reservations.get_pool()),
      policy_(pool_, seed) {}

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

Expected<Change> AssignmentPlanner::evacuate_tunnel(TunnelIndex index, CapacityCheck check) {
  const TunnelReservation original = reservations_.extract_tunnel(index);
  const PoolNode* node = pool_.find_node(original.worker.owner);
  auto evacuated = node != nullptr && accepts_tunnels(*node)
                       ? replace_fallback(original)
                       : place_tunnel(original, accepts_tunnels, check);
  if (evacuated) return reassign_tunnel(index, std::move(*evacuated));
  reservations_.insert_tunnel(index, original);
  return make_unexpected(evacuated.error());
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

std::optional<Change> AssignmentPlanner::fail_back_tunnel(TunnelIndex index) {
  const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
  const FailureDomainIndex domain = pool_.find_domain(tunnel.original_domain);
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
  if (moved) return reassign_tunnel(index, std::move(*moved));
  reservations_.insert_tunnel(index, original);
  return std::nullopt;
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
  if (current != nullptr && accepts_tunnels(*pool_.find_node(tunnel.worker.owner)) &&
      (current->get_assigned() + tunnel.rate)
          .fits_within(current->get_capacity(), pool_.get_options().overcommit_ratio)) {
    return;
  }
  auto worker = policy_.select_worker(tunnel, accepts_tunnels, CapacityCheck::enforce);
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
  if (const auto fallback = policy_.select_fallback(tunnel, CapacityCheck::enforce)) {
    tunnel.fallback = *fallback;
  } else if (!is_usable) {
    // A fallback without capacity still keeps the tunnel up. Its deficit stops admission.
    tunnel.fallback = policy_.select_fallback(tunnel, CapacityCheck::skip).value_or(WorkerId{});
  }
}

Change AssignmentPlanner::reassign_tunnel(TunnelIndex index, TunnelReservation tunnel) {
  Change change{.kind = ChangeKind::reassignment};
  state_.assignments.add_put(change.transaction, index, make_assignment_record(tunnel));
  reservations_.insert_tunnel(index, std::move(tunnel));
  return change;
}

}  // namespace ipsecgw
