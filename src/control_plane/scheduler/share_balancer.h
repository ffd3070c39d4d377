// Moves tunnels off workers that cannot carry their part of tenants' shared commitments.
#pragma once

#include "control_plane/scheduler/assignment_planner.h"

namespace ipsecgw {

// Updates the reservations, and returns the reassignments that the caller must store.
[[nodiscard]] std::vector<Change> balance_shares(const ReservationTable& reservations,
                                                 AssignmentPlanner& planner);

}  // namespace ipsecgw
