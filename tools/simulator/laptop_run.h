#pragma once

#include "simulator/trace.h"

namespace ipsecgw::simulator {

// Laptops of two tenants with the same address pool sign in, roam and leave under random faults.
// Afterwards each session that the store shows as up must carry packets, no two may share an
// address, and every laptop must be able to sign in.
//
// The seed determines every event, but not the trace hash: OpenSSL draws the gateway's
// certificates.
[[nodiscard]] RunResult run_laptops(std::uint64_t seed, bool is_verbose = false);

}  // namespace ipsecgw::simulator
