// Runs in which the data plane fails over by itself.
#pragma once

#include "simulator/simulation.h"

namespace ipsecgw::simulator {

// options is that of a redundant cluster. The run has one of these, with no controller alive:
//
// - A node fails. P3 holds.
// - The front ends restart one by one, and a node fails in between. P3 holds.
// - A partition. The front ends fail only an owner that the rules of failure_poller.h permit.
// - Every link is cut, and they return one by one. Nobody fails.
//
// Or a node fails while the controllers live, but a former standby still has a copy. P3 holds.
[[nodiscard]] RunResult run_with_takeover(ClusterOptions options);

}  // namespace ipsecgw::simulator
