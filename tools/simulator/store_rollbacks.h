#pragma once

#include "simulator/simulation.h"

namespace ipsecgw::simulator {

// Runs a workload while the store repeatedly returns to an earlier state, of its present history or
// of a lost one, and all, some or none of the processes restart. No process detects that, so only
// the data plane's own rules keep P1 and P2. It ends with a restart of every process.
void inject_store_rollbacks(Simulation& simulation);

}  // namespace ipsecgw::simulator
