// Lasting network faults in a cluster of three sites, under which every process keeps running.
#pragma once

#include "simulator/simulation.h"

namespace ipsecgw::simulator {

// Each site is a failure domain with a controller, front ends and nodes.
inline constexpr std::size_t site_count = 3;

// Injects and repairs one random fault. Checks P3 and that exactly the necessary members are
// evicted. Every open tunnel must send as AvailabilityMonitor requires.
void inject_site_fault(Simulation& simulation);

}  // namespace ipsecgw::simulator
