// Waits and parallel loops that end with an error when a stop is requested.
#pragma once

#include <functional>
#include <mutex>
#include <stop_token>

#include "shared/common/error.h"
#include "shared/common/time.h"

namespace ipsecgw::load {

[[nodiscard]] Expected<void> sleep_until(const std::stop_token& stop_token, TimePoint time);

// Polls is_done. Returns false if deadline passes first.
[[nodiscard]] Expected<bool> wait_until(const std::stop_token& stop_token, TimePoint deadline,
                                        const std::function<Expected<bool>()>& is_done);

// Calls a blocking task for each index in [0, count), many at once. Starts none after an error.
[[nodiscard]] Expected<void> run_in_parallel(
    const std::stop_token& stop_token, std::size_t count,
    const std::function<Expected<void>(std::size_t index)>& task);

// A value that is reachable only with its mutex held.
template <typename T>
class Synchronized {
 public:
  template <typename Function>
  auto access_value(Function function) {
    const std::scoped_lock lock(mutex_);
    return function(value_);
  }
  [[nodiscard]] T copy_value() {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

 private:
  std::mutex mutex_;
  T value_;
};

}  // namespace ipsecgw::load
