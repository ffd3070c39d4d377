#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// The store loses a network, and some or all of the members that forward it, while those are cut
// off. The operator then asks for the network's VNI for another tenant. P6 requires a refusal for
// as long as packets of the first tenant reach the VTEP. options has at least three nodes.
[[nodiscard]] RunResult run_with_lost_network(const ClusterOptions& options);

}  // namespace ipsecgw::simulator
