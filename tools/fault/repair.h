#pragma once

#include <functional>

#include "shared/common/error.h"

namespace ipsecgw::fault {

// Ends an injected fault. Call it at most once.
using Repair = std::function<Expected<void>()>;

}  // namespace ipsecgw::fault
