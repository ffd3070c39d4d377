#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Tells the witnesses of the tunnel's worker that it has reserved every outbound number below
// limit, in each stored child SA. The worker does not learn that, so only its successor is
// affected.
void raise_outbound_limits(Cluster& cluster, TunnelIndex index, std::uint64_t limit);

}  // namespace ipsecgw::simulator
