#include "control_plane/scheduler/admission.h"

#include "control_plane/placement/scaling_policy.h"
#include "control_plane/placement/shortage.h"

namespace ipsecgw {
namespace {

// With overcommit, checks that the pool at its maximum size could honor added_rate too.
Expected<void> check_backing(const NodePool& pool, const Rate& added_rate) {
  const PoolOptions& options = pool.get_options();
  if (options.max_node_count == 0 || options.overcommit_ratio == 1) return {};
  if (added_rate == Rate{} || pool.get_nodes().empty()) return {};
  const PoolSummary summary = summarize_pool(pool);
  const PoolNode& node = pool.get_nodes().front();  // Stopped machines are assumed to be like it.
  const double free_node_count =
      options.max_node_count - static_cast<double>(summary.reserve_node_count) - summary.committed;
  const auto has_capacity = [&](const Rate& rate) {
    return rate.fits_within(node.total.get_capacity(),
                            free_node_count * static_cast<double>(node.workers.size()));
  };
  if (has_capacity(added_rate)) return {};
  return explain_shortage(added_rate, "the uncommitted capacity of the pool at max_nodes",
                          has_capacity);
}

}  // namespace

Expected<proto::AssignmentRecord> admit_commitment(
    const ReservationTable& reservations, AssignmentPlanner& planner,
    const proto::TunnelRecord& tunnel, const std::string& frontend_group,
    absl::FunctionRef<Error(Error)> handle_shortage) {
  const NodePool& pool = reservations.get_pool();
  const TunnelReservation* previous = reservations.find_tunnel(tunnel.index());
  const Rate previous_rate = previous == nullptr ? Rate{} : previous->rate;
  const Rate rate = get_reserved_rate(tunnel);
  RETURN_IF_ERROR(check_backing(pool, rate - previous_rate));
  RETURN_IF_ERROR(pool.get_frontend_groups().check_capacity(frontend_group, previous_rate, rate));
  const auto assignment = previous == nullptr ? planner.admit_tunnel(tunnel, frontend_group)
                                              : planner.change_commitment(tunnel.index(), rate);
  return assignment.map_error(handle_shortage);
}

}  // namespace ipsecgw
