#pragma once

#include <absl/functional/function_ref.h>

#include "control_plane/scheduler/assignment_planner.h"

namespace ipsecgw {

struct AdmissionConstraints {
  std::string frontend_group;
  Rate headroom;  // What must stay free after an increase. See compute_quota_headroom().
};

// Reserves capacity for a new tunnel, or for the new commitment of an existing one. A refusal that
// more running nodes could lift passes through handle_shortage.
[[nodiscard]] Expected<proto::AssignmentRecord> admit_commitment(
    const ReservationTable& reservations, AssignmentPlanner& planner,
    const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints,
    absl::FunctionRef<Error(Error)> handle_shortage);

}  // namespace ipsecgw
