#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// One device speaks BGP without graceful restart, while routes change on both sides. Faults that
// P3 covers must not reset its session, and an idle session must commit nothing. After any faults,
// both ends must have the same routes, and exactly those must carry packets.
[[nodiscard]] RunResult run_with_bgp(ClusterOptions options);

}  // namespace ipsecgw::simulator
