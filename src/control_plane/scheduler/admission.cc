#include "control_plane/scheduler/admission.h"

#include "control_plane/placement/scaling_policy.h"
#include "control_plane/placement/shortage.h"

namespace ipsecgw {
namespace {

// Whether the pool at its maximum size could honor added_rate too, if it were finely divided.
bool fits_pool(const NodePool& pool, const PoolSummary& summary, const Rate& added_rate) {
  const PoolNode& node = pool.get_nodes().front();  // Stopped machines are assumed to be like it.
  const std::size_t max_node_count = pool.get_options().max_node_count;
  const bool has_reserve = max_node_count > 0 || pool.get_domain_count() > 1;
  const double free_node_count =
      static_cast<double>(max_node_count > 0 ? max_node_count : summary.node_count) -
      static_cast<double>(has_reserve ? summary.reserve_node_count : 0) - summary.committed;
  return added_rate.fits_within(node.total.get_capacity(),
                                free_node_count * static_cast<double>(node.workers.size()));
}

// With overcommit, stopped machines must back what the running ones cannot carry.
Expected<void> check_backing(const NodePool& pool, const Rate& added_rate) {
  const PoolOptions& options = pool.get_options();
  if (options.max_node_count == 0 || options.overcommit_ratio == 1) return {};
  if (pool.get_nodes().empty()) return {};
  const PoolSummary summary = summarize_pool(pool);
  const auto has_capacity = [&](const Rate& rate) { return fits_pool(pool, summary, rate); };
  if (has_capacity(added_rate)) return {};
  return explain_shortage(added_rate, "the uncommitted capacity of the pool at max_nodes",
                          has_capacity);
}

Expected<void> check_headroom(const NodePool& pool, const std::string& tenant,
                              const AdmissionConstraints& constraints, const Rate& previous_rate,
                              const Rate& rate) {
  const auto& [group_name, headroom] = constraints;
  if (headroom == Rate{} || pool.get_nodes().empty()) return {};
  if (pool.get_frontend_groups()
          .get_group(group_name)
          .has_capacity(previous_rate, rate, headroom) &&
      fits_pool(pool, summarize_pool(pool), rate - previous_rate + headroom)) {
    return {};
  }
  return make_error(ErrorCode::resource_exhausted,
                    "tenant '{}' would exceed its quota: with a writable token, the default of "
                    "max_committed_rate and max_committed_packet_rate is at most the capacity that "
                    "stays free",
                    tenant);
}

Expected<void> check_frontend_group(const NodePool& pool, const std::string& name,
                                    const Rate& previous_rate, const Rate& rate) {
  const FrontendGroup& group = pool.get_frontend_groups().get_group(name);
  if (group.get_frontend_count() == 0) {
    return make_error(ErrorCode::resource_exhausted,
                      "front-end group '{}' has no capacity, because it has no running front end; "
                      "start one, or use a network with another frontend_group",
                      name);
  }
  const auto has_capacity = [&](const Rate& candidate_rate) {
    return group.has_capacity(previous_rate, candidate_rate);
  };
  if (has_capacity(rate)) return {};
  return explain_shortage(
      rate,
      fmt::format("the capacity that front-end group '{}' has free beside its failure reserve",
                  name),
      has_capacity);
}

}  // namespace

Expected<proto::AssignmentRecord> admit_commitment(
    const ReservationTable& reservations, AssignmentPlanner& planner,
    const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints,
    absl::FunctionRef<Error(Error)> handle_shortage) {
  const NodePool& pool = reservations.get_pool();
  const TunnelReservation* previous = reservations.find_tunnel(tunnel.index());
  const Rate previous_rate = previous == nullptr ? Rate{} : previous->rate;
  const Rate rate = get_reserved_rate(tunnel);
  const std::string& frontend_group = constraints.frontend_group;
  if (!rate.fits_within(previous_rate)) {
    RETURN_IF_ERROR(check_headroom(pool, tunnel.tenant(), constraints, previous_rate, rate));
    RETURN_IF_ERROR(check_backing(pool, rate - previous_rate));
    RETURN_IF_ERROR(check_frontend_group(pool, frontend_group, previous_rate, rate));
  }
  const auto assignment = previous == nullptr ? planner.admit_tunnel(tunnel, frontend_group)
                                              : planner.change_commitment(tunnel.index(), rate);
  return assignment.map_error(handle_shortage);
}

}  // namespace ipsecgw
