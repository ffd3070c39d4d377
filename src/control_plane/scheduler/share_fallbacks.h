// Selects fallbacks that can carry the tunnels' present shares of their tenants' commitments.
#pragma once

#include "control_plane/scheduler/assignment_planner.h"

namespace ipsecgw {

// Updates the reservations, and returns the reassignments that the caller must store. It changes
// the fallbacks of a failure domain's tunnels only if that domain's loss then cuts no share.
[[nodiscard]] std::vector<Change> fit_fallbacks_to_shares(const ReservationTable& reservations,
                                                          AssignmentPlanner& planner);

}  // namespace ipsecgw
