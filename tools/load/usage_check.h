// Compares the gateway's usage records with what the peers and tenant networks saw.
#pragma once

#include "load/run_context.h"

namespace ipsecgw::load {

// docs/api.md: a node that dies loses the counts of this time before its death.
inline constexpr Duration max_unreported_usage_age = 3s;

// Waits until no usage is missing, or for a timeout, and stores the last comparison in the run's
// record. The traffic must have ended.
[[nodiscard]] Expected<void> compare_usage(const RunContext& context);

}  // namespace ipsecgw::load
