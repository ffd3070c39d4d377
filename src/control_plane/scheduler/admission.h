#pragma once

#include <absl/functional/function_ref.h>

#include "control_plane/scheduler/assignment_planner.h"

namespace ipsecgw {

// Reserves capacity for a new tunnel, or for the new commitment of an existing one. A refusal that
// more running nodes could lift passes through handle_shortage.
[[nodiscard]] Expected<proto::AssignmentRecord> admit_commitment(
    const ReservationTable& reservations, AssignmentPlanner& planner,
    const proto::TunnelRecord& tunnel, const std::string& frontend_group,
    absl::FunctionRef<Error(Error)> handle_shortage);

}  // namespace ipsecgw
