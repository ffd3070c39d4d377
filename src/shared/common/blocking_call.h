#pragma once

#include <future>
#include <optional>

#include "shared/common/event_loop.h"

namespace ipsecgw {

// From another thread, runs start(callback) on loop, and returns the argument of callback. Returns
// nullopt after timeout, as when loop hangs or has stopped.
template <typename T, typename Start>
[[nodiscard]] std::optional<T> call_on_loop(EventLoop& loop, Start start, Duration timeout = 2s) {
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> result = promise->get_future();
  loop.post_task([promise, start = std::move(start)] {
    start([promise](T value) { promise->set_value(std::move(value)); });
  });
  if (result.wait_for(timeout) != std::future_status::ready) return std::nullopt;
  return result.get();
}

}  // namespace ipsecgw
