// A tenant meets its peak rate while its tunnel moves and processes fail.
#pragma once

#include "simulator/simulation.h"

namespace ipsecgw::simulator {

// Sets the rates of the tunnel's tenant, in bits per second. Zero removes one.
[[nodiscard]] proto::AdminRequest make_tenant_rates_request(TunnelId id,
                                                            std::uint64_t committed_rate,
                                                            std::uint64_t peak_rate);

// Checks that the mean stays within 10% of the peak rate, and that a tenant below it loses nothing
// to it. inject_fault returns once the cluster has recovered.
[[nodiscard]] RunResult run_tenant_rates(Simulation& simulation,
                                         const std::function<void(Simulation&)>& inject_fault);

}  // namespace ipsecgw::simulator
