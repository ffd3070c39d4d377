#pragma once

#include <functional>

#include "shared/common/event_loop.h"

namespace ipsecgw {

// Returns a function that any thread may call, and that runs handler on loop while scope exists.
template <typename Argument, typename Handler>
[[nodiscard]] std::function<void(Argument)> bind_to_loop(EventLoop& loop, CallbackScope& scope,
                                                         Handler handler) {
  return [&loop, handler = scope.bind_callback(std::move(handler))](Argument argument) {
    loop.post_task([handler = handler, argument = std::move(argument)]() mutable {
      handler(std::move(argument));
    });
  };
}

}  // namespace ipsecgw
