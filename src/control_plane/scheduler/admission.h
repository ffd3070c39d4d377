#pragma once

#include <absl/functional/function_ref.h>

#include "control_plane/placement/shortage.h"
#include "control_plane/scheduler/assignment_planner.h"

namespace ipsecgw {

struct AdmissionConstraints {
  std::string frontend_group;
  bool allows_transit = false;
  Rate headroom;
};

// Takes a refusal that more running machines could lift, and returns the one to report.
using ShortageHandler = absl::FunctionRef<Error(Error refusal, const Shortage& shortage)>;

// Reserves capacity for a new tunnel, or for the new commitment of an existing one.
[[nodiscard]] Expected<proto::AssignmentRecord> admit_commitment(
    ReservationTable& reservations, AssignmentPlanner& planner, const proto::TunnelRecord& tunnel,
    const AdmissionConstraints& constraints, ShortageHandler handle_shortage);

// Replaces the tenant's shared commitment. A decrease always succeeds.
[[nodiscard]] Expected<void> admit_shared_commitment(ReservationTable& reservations,
                                                     const std::string& tenant,
                                                     const SharedCommitment& commitment,
                                                     ShortageHandler handle_shortage);

// Applies a new frontend_group or allows_transit of network to all tunnels in indexes, or to none.
[[nodiscard]] Expected<void> change_frontend_group(ReservationTable& reservations,
                                                   const std::set<TunnelIndex>& indexes,
                                                   const proto::NetworkRecord& network);

// Fails unless the nodes that are not draining hold every shared commitment. For future ones,
// restartable_count of the draining nodes count too.
[[nodiscard]] Expected<void> check_shared_commitments(const NodePool& pool,
                                                      std::size_t restartable_count);

// Whether the pool at its maximum size holds added_rate too, if that is finely divided.
[[nodiscard]] bool fits_pool_total(const NodePool& pool, const Rate& added_rate);

// Returns the uncommitted capacity of the pool at its maximum size, beside its failure reserve, in
// workers of its first node. Stopped machines are assumed to be like that node, which must exist.
[[nodiscard]] double count_free_workers(const NodePool& pool);

}  // namespace ipsecgw
