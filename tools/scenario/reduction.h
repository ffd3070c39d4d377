// Smaller forms of a scenario, for a smaller machine or a shorter run.
#pragma once

#include "scenario/scenario.h"

namespace ipsecgw::scenario {

// Multiplies the numbers of tunnels, tenants, nodes and front ends, the traffic, the counts of the
// events' tunnels and nodes, and the minimums of counts by factor, which is in (0, 1].
void scale_scenario(Scenario& scenario, double factor);

// Fails unless an event has this name.
[[nodiscard]] Expected<void> skip_events(Scenario& scenario, std::string_view name);

}  // namespace ipsecgw::scenario
