// How each controller polls the used size of the store's members.
#pragma once

#include "shared/common/time.h"

namespace ipsecgw {

inline constexpr Duration space_poll_interval = 1s;       // Between two members.
inline constexpr Duration space_request_timeout = 500ms;  // It can delay the controller's exit.

}  // namespace ipsecgw
