// Runs whose cluster, workload and faults all follow from one seed.
#pragma once

#include "simulator/trace.h"

namespace ipsecgw::simulator {

// A seed that is a multiple of four fails one process or failure domain at a time, and checks P3
// too. One that is 2 modulo 16 has a network fault between sites. Any other injects overlapping
// faults of every kind.
[[nodiscard]] RunResult run_seed(std::uint64_t seed, bool is_verbose = false);

}  // namespace ipsecgw::simulator
