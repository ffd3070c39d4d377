// Faults that leave a front end running and connected to the cluster, but not to all of the
// outside.
#pragma once

#include "simulator/faults.h"

namespace ipsecgw::simulator {

// Bit 2i of direction_mask is the input of side i, and bit 2i + 1 is its output.
inline constexpr std::size_t max_direction_mask = (1U << (2 * edge_side_count)) - 1;

// Returns the task that ends the fault.
[[nodiscard]] Task cut_outside_links(Cluster& cluster, const Process& frontend,
                                     std::size_t direction_mask);

}  // namespace ipsecgw::simulator
