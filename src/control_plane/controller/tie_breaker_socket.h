#pragma once

#include <memory>
#include <span>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Runs a TieBreaker until the result is destroyed. Its host gets a thread, and a UDP socket on the
// first of endpoints that is local. context must outlive the result.
[[nodiscard]] Expected<std::shared_ptr<void>> start_tie_breaker(ControllerContext& context,
                                                                std::span<const Endpoint> endpoints,
                                                                Duration failure_timeout);

}  // namespace ipsecgw
