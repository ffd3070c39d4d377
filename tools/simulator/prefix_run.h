// Random changes of the prefixes at both ends of a tunnel whose device is a LinuxOffice.
#pragma once

#include "simulator/simulation.h"

namespace ipsecgw::simulator {

// Makes changes under overlapping faults and IKE loss, and then without either. Reports a violation
// of "coverage" if a pair of prefixes that the API shows as covered carries no packets, and of
// "child convergence" if a pair that both ends allow gets no child SA.
[[nodiscard]] RunResult run_prefix_changes(Simulation& simulation);

}  // namespace ipsecgw::simulator
