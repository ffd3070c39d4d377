#pragma once

#include <memory>
#include <span>

#include "control_plane/store/controller_context.h"
#include "shared/common/asio_event_loop.h"

namespace ipsecgw {

// Runs a TieBreaker on loop, with a UDP socket on the first of endpoints that is local,
// until the result is destroyed. loop and context must outlive it.
[[nodiscard]] Expected<std::shared_ptr<void>> start_tie_breaker(AsioEventLoop& loop,
                                                                ControllerContext& context,
                                                                std::span<const Endpoint> endpoints,
                                                                Duration failure_timeout);

}  // namespace ipsecgw
