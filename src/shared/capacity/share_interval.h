#pragma once

#include "shared/common/time.h"

namespace ipsecgw {

// Between a worker's demand reports, and between the scheduler's divisions of shared commitments.
inline constexpr Duration share_interval = 200ms;

}  // namespace ipsecgw
