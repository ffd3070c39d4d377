// Restores the failure reserve where that takes changes of several large tunnels at once.
#pragma once

#include "control_plane/placement/reservation_table.h"

namespace ipsecgw {

struct Reassignment {
  TunnelIndex index = 0;
  WorkerId worker;
  WorkerId fallback;
};

// Returns reassignments that together end every deficit, with as few moves as possible. All of
// those moves can run at once within the workers' capacities. The search backtracks over the
// largest tunnels for a bounded number of steps, and returns nothing if that does not suffice.
[[nodiscard]] std::vector<Reassignment> plan_reserve_recovery(const ReservationTable& reservations);

}  // namespace ipsecgw
