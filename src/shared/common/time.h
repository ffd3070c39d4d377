// Time types. Protocol code receives the time as a parameter and never reads a clock.
#pragma once

#include <chrono>

namespace ipsecgw {

using Duration = std::chrono::nanoseconds;

// Monotonic, and comparable only within one machine. Used for every timeout.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;

// Comparable between machines, but it can jump. Used only for SA lifetimes and timestamps.
using WallTime = std::chrono::system_clock::time_point;

using namespace std::chrono_literals;

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

[[nodiscard]] constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace ipsecgw
