#pragma once

#include "bench/bypass/emulated_network.h"
#include "bench/bypass/ethernet_frame.h"
#include "load/host_transport.h"

namespace ipsecgw::bench {

// Connects the simulated hosts of one generator thread to network, which outlives the result. It
// copies each frame several times, and so suits handshakes but not a measured load.
[[nodiscard]] std::unique_ptr<load::HostTransport> create_network_transport(
    EmulatedNetwork& network, const LinkAddresses& addresses);

}  // namespace ipsecgw::bench
