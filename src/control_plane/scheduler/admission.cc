#include "control_plane/scheduler/admission.h"

#include "control_plane/placement/colocated_frontends.h"
#include "control_plane/placement/frontend_scaling.h"
#include "control_plane/placement/scaling_policy.h"
#include "control_plane/placement/shortage.h"
#include "control_plane/placement/tenant_quota.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

// Scale-in keeps the running failure domains small, so they only bound this: at worst, every
// stopped node belongs to the largest.
std::size_t count_reserve_at_max_size(const NodePool& pool) {
  const PoolOptions& options = pool.get_options();
  if (options.max_node_count == 0 || options.failure_domain_size <= 1) return 0;
  std::size_t stopped_count = count_attainable_nodes(pool);
  std::size_t max_domain_size = 0;
  for (const PoolNode& node : pool.get_nodes()) {
    if (node.is_draining) continue;
    --stopped_count;
    max_domain_size = std::max(max_domain_size, pool.get_node_count(node.domain));
  }
  return std::min<std::size_t>(options.failure_domain_size, max_domain_size + stopped_count);
}

// Whether the pool at its maximum size could honor added_rate too, if it were finely divided.
bool fits_pool(const NodePool& pool, double free_worker_count, const Rate& added_rate) {
  return added_rate.fits_within(pool.get_nodes().front().total.get_capacity(), free_worker_count);
}

// With overcommit, stopped machines must back what the running ones cannot carry.
Expected<void> check_backing(const NodePool& pool, const Rate& added_rate) {
  const PoolOptions& options = pool.get_options();
  if (options.max_node_count == 0 || options.overcommit_ratio == 1) return {};
  if (pool.get_nodes().empty()) return {};
  const double worker_count = count_free_workers(pool);
  const auto has_capacity = [&](const Rate& rate) { return fits_pool(pool, worker_count, rate); };
  if (has_capacity(added_rate)) return {};
  return explain_shortage(added_rate, "the uncommitted capacity of the pool at max_nodes",
                          has_capacity);
}

Expected<void> check_headroom(const NodePool& pool, const std::string& tenant,
                              const AdmissionConstraints& constraints, const Rate& previous_rate,
                              const Rate& rate) {
  const auto& [group_name, allows_transit, headroom] = constraints;
  if (headroom == Rate{} || pool.get_nodes().empty()) return {};
  if (pool.get_frontend_groups()
          .get_group(group_name)
          .has_capacity(previous_rate, rate, headroom) &&
      fits_pool(pool, count_free_workers(pool), rate - previous_rate + headroom)) {
    return {};
  }
  return make_headroom_error(tenant);
}

enum class GroupResource : std::uint8_t { steering, transit };

Expected<void> check_frontend_group(const NodePool& pool, const std::string& name,
                                    GroupResource resource, const Rate& previous_rate,
                                    const Rate& rate, ShortageHandler handle_shortage,
                                    std::uint32_t flow_count = 1) {
  const FrontendGroup& group = pool.get_frontend_groups().get_group(name);
  if (group.get_frontend_count() == 0) {
    return make_error(ErrorCode::resource_exhausted,
                      "front-end group '{}' has no capacity, because it has no running front end; "
                      "start one, or use a network with another frontend_group",
                      name);
  }
  const bool is_transit = resource == GroupResource::transit;
  const auto has_capacity = [&](const Rate& candidate_rate) {
    return is_transit
               ? group.has_transit_capacity(previous_rate, candidate_rate, flow_count)
               : group.has_capacity(previous_rate, candidate_rate, /*headroom=*/{}, flow_count);
  };
  if (has_capacity(rate)) return {};
  const auto refusal = explain_shortage(
      rate,
      fmt::format("the {}capacity that front-end group '{}' has free beside its failure reserve",
                  is_transit ? "transit " : "", name),
      has_capacity);
  const double utilization =
      is_transit ? group.get_transit_utilization(rate) : group.get_utilization(rate);
  if (utilization > flow_count || group.get_withdrawn_count() == group.get_frontend_count()) {
    return refusal;
  }
  if (find_scaled_group(pool.get_frontend_groups(), pool.get_options()) == &group) {
    return make_unexpected(handle_shortage(refusal.value(), {.lacks_frontend = true}));
  }
  return grows_with_pool(pool, group)
             ? make_unexpected(handle_shortage(refusal.value(), {.node_count = 1}))
             : refusal;
}

// Shared commitments belong to no worker, so the pool's total must hold them beside all others.
// Running nodes must hold the required rates, and the pool at max_nodes the booked ones.
struct PoolChange {
  Rate previous_required_rate;
  Rate required_rate;
  Rate previous_booked_rate = previous_required_rate;
  Rate booked_rate = required_rate;
  std::size_t restartable_count = 0;  // Draining nodes that the autoscaler is about to retire.
};

// Whether the pool at max_nodes holds the booked rates if one changes from previous_rate to rate.
bool holds_booked_rate(const NodePool& pool, const Rate& previous_rate, const Rate& rate,
                       std::size_t restartable_count) {
  const std::size_t stopped_count =
      count_attainable_nodes(pool) + restartable_count - summarize_pool(pool).node_count;
  return count_missing_nodes(pool, pool.get_booked_shared_rate(), previous_rate, rate,
                             count_reserve_at_max_size(pool)) <= static_cast<double>(stopped_count);
}

Expected<void> check_pool_total(const NodePool& pool, const PoolChange& change,
                                ShortageHandler handle_shortage) {
  const auto fits_max_pool = [&](const Rate& rate) {
    return holds_booked_rate(pool, change.previous_booked_rate, rate, change.restartable_count);
  };
  constexpr std::string_view subject =
      "the capacity that the pool has free beside its failure reserve";
  if (!fits_max_pool(change.booked_rate))
    return explain_shortage(change.booked_rate, subject, fits_max_pool);
  const auto count_missing = [&](const Rate& rate) {
    return count_missing_nodes(pool, pool.get_required_shared_rate(), change.previous_required_rate,
                               rate);
  };
  const double missing_count = count_missing(change.required_rate);
  if (missing_count <= 0) return {};
  const auto refusal = explain_shortage(change.required_rate, subject,
                                        [&](const Rate& rate) { return count_missing(rate) <= 0; });
  return make_unexpected(
      handle_shortage(refusal.value(), {static_cast<std::size_t>(std::ceil(missing_count))}));
}

}  // namespace

bool fits_pool_total(const NodePool& pool, const Rate& added_rate) {
  return pool.get_domain_count() > 0 &&
         holds_booked_rate(pool, {}, added_rate, /*restartable_count=*/0) &&
         check_backing(pool, added_rate).has_value();
}

double count_free_workers(const NodePool& pool) {
  const PoolSummary summary = summarize_pool(pool);
  const bool has_reserve = pool.get_options().max_node_count > 0 || pool.get_domain_count() > 1;
  const std::size_t reserve_count =
      std::max(has_reserve ? summary.reserve_node_count : 0, count_reserve_at_max_size(pool));
  const double free_node_count =
      (static_cast<double>(count_attainable_nodes(pool)) - static_cast<double>(reserve_count)) *
          summary.admissible_share -
      summary.committed;
  return free_node_count * static_cast<double>(pool.get_nodes().front().workers.size());
}

Expected<proto::AssignmentRecord> admit_commitment(ReservationTable& reservations,
                                                   AssignmentPlanner& planner,
                                                   const proto::TunnelRecord& tunnel,
                                                   const AdmissionConstraints& constraints,
                                                   ShortageHandler handle_shortage) {
  const NodePool& pool = reservations.get_pool();
  const TunnelReservation* previous = reservations.find_tunnel(tunnel.index());
  const Rate previous_rate = previous == nullptr ? Rate{} : previous->rate;
  const Rate rate = get_reserved_rate(tunnel);
  const std::string& frontend_group = constraints.frontend_group;
  if (!rate.fits_within(previous_rate)) {
    RETURN_IF_ERROR(check_headroom(pool, tunnel.tenant(), constraints, previous_rate, rate));
    RETURN_IF_ERROR(check_backing(pool, rate - previous_rate));
    RETURN_IF_ERROR(check_frontend_group(pool, frontend_group, GroupResource::steering,
                                         previous_rate, rate, handle_shortage));
    if (constraints.allows_transit) {
      RETURN_IF_ERROR(check_frontend_group(pool, frontend_group, GroupResource::transit,
                                           previous_rate, rate, handle_shortage));
    }
    if (pool.get_booked_shared_rate() != Rate{}) {
      RETURN_IF_ERROR(check_pool_total(pool, {previous_rate, rate}, handle_shortage));
    }
  }
  const auto assignment =
      previous == nullptr ? planner.admit_tunnel(tunnel, frontend_group, constraints.allows_transit)
                          : planner.change_commitment(tunnel.index(), rate);
  return assignment.map_error([&](const Error& refusal) {
    return pool.fits_empty_worker(rate) ? handle_shortage(refusal, {.node_count = 1}) : refusal;
  });
}

Expected<void> admit_shared_commitment(ReservationTable& reservations, const std::string& tenant,
                                       const SharedCommitment& commitment,
                                       ShortageHandler handle_shortage) {
  const NodePool& pool = reservations.get_pool();
  const SharedCommitment& previous = pool.get_shared_commitment(tenant);
  const PoolChange change{pool.get_required_rate(previous), pool.get_required_rate(commitment),
                          previous.get_max_rate(pool.get_wall_time()),
                          commitment.get_max_rate(pool.get_wall_time())};
  const auto check_groups = [&](GroupResource resource,
                                const std::set<std::string>& previous_groups,
                                const std::set<std::string>& groups) -> Expected<void> {
    for (const std::string& group : groups) {
      const Rate previous_rate =
          previous_groups.contains(group) ? change.previous_booked_rate : Rate{};
      if (change.booked_rate.fits_within(previous_rate)) continue;
      RETURN_IF_ERROR(check_frontend_group(pool, group, resource, previous_rate, change.booked_rate,
                                           handle_shortage, FrontendGroup::shared_flow_count));
    }
    return {};
  };
  RETURN_IF_ERROR(
      check_groups(GroupResource::steering, previous.frontend_groups, commitment.frontend_groups));
  RETURN_IF_ERROR(
      check_groups(GroupResource::transit, previous.transit_groups, commitment.transit_groups));
  if (!change.required_rate.fits_within(change.previous_required_rate) ||
      !change.booked_rate.fits_within(change.previous_booked_rate)) {
    RETURN_IF_ERROR(check_backing(pool, change.booked_rate - change.previous_required_rate));
    RETURN_IF_ERROR(check_pool_total(pool, change, handle_shortage));
  }
  reservations.set_shared_commitment(tenant, commitment);
  return {};
}

Expected<void> change_frontend_group(ReservationTable& reservations,
                                     const std::set<TunnelIndex>& indexes,
                                     const proto::NetworkRecord& network) {
  if (indexes.empty()) return {};
  const std::string& name = network.frontend_group();
  const bool is_new_group = reservations.find_tunnel(*indexes.begin())->frontend_group != name;
  FrontendGroup group = reservations.get_pool().get_frontend_groups().get_group(name);
  for (const TunnelIndex index : indexes) {
    const TunnelReservation& tunnel = *reservations.find_tunnel(index);
    if (!is_new_group) group.remove_commitment(tunnel.rate, tunnel.allows_transit);
    group.add_commitment(tunnel.rate, network.allows_transit());
  }
  const bool lacks_capacity =
      is_new_group && (group.get_frontend_count() == 0 || !group.has_capacity({}, {}));
  const bool lacks_transit_capacity =
      network.allows_transit() &&
      (group.get_frontend_count() == 0 || !group.has_transit_capacity({}, {}));
  if (lacks_capacity || lacks_transit_capacity) {
    return make_field_error(
        ErrorCode::resource_exhausted, is_new_group ? "frontend_group" : "transit",
        "the {} running front ends of group '{}' lack the {}capacity for the "
        "commitments of the network's {} tunnels",
        group.get_frontend_count(), name, lacks_capacity ? "" : "transit ", indexes.size());
  }
  for (const TunnelIndex index : indexes) {
    TunnelReservation tunnel = reservations.extract_tunnel(index);
    tunnel.frontend_group = name;
    tunnel.allows_transit = network.allows_transit();
    reservations.insert_tunnel(index, std::move(tunnel));
  }
  return {};
}

Expected<void> check_shared_commitments(const NodePool& pool, std::size_t restartable_count) {
  if (pool.get_booked_shared_rate() == Rate{} ||
      check_pool_total(pool, {.restartable_count = restartable_count},
                       [](Error refusal, const Shortage& /*shortage*/) { return refusal; })) {
    return {};
  }
  return make_error(ErrorCode::resource_exhausted,
                    "the other nodes lack the capacity for tenants' shared commitments of {}",
                    format_bit_rate(pool.get_booked_shared_rate().bits_per_second));
}

}  // namespace ipsecgw
