#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// The store is down or slow for duration, or for as long as the faults take: three nodes, a front
// end and up to two controllers die in turn, while the tunnels rekey. P3 must hold throughout, and
// each tunnel must get a new standby after each death. The store's return must move no tunnel and
// lose no packet. From an hour on, the heap must not grow. It sets the counts of processes in
// options.
[[nodiscard]] RunResult run_with_store_outage(ClusterOptions options, Duration duration);

}  // namespace ipsecgw::simulator
