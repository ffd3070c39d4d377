// How often members repeat their status, from which the scheduler derives when one is silent.
#pragma once

#include "shared/common/time.h"

namespace ipsecgw {

// Infrequent, because nodes are many and their witnesses and the front ends also watch them.
[[nodiscard]] constexpr Duration get_node_status_interval(Duration failure_timeout) {
  return failure_timeout;
}

[[nodiscard]] constexpr Duration get_frontend_status_interval(Duration failure_timeout) {
  return failure_timeout / 4;
}

}  // namespace ipsecgw
