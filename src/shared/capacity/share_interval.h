#pragma once

#include "shared/common/time.h"

namespace ipsecgw {

// Between a worker's demand reports, and between the scheduler's divisions of shared commitments.
inline constexpr Duration share_interval = 200ms;
// Of one worker's report.
inline constexpr std::ptrdiff_t max_listed_tunnel_count = 64;

}  // namespace ipsecgw
