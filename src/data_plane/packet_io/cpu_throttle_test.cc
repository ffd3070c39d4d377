#include "data_plane/packet_io/cpu_throttle.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

// Returns the share of a core that a thread gets if it sleeps for idle_time after each iteration.
double measure_cpu_share(double cpu_limit, Duration idle_time) {
  constexpr Duration iteration_time = 100us;
  CpuThrottle throttle(cpu_limit);
  const TimePoint start_time{1h};
  TimePoint time = start_time;
  Duration cpu_time{};
  while (time < start_time + 10s) {
    cpu_time += iteration_time;
    time = throttle.charge_cpu_time(cpu_time, time + iteration_time) + idle_time;
  }
  return to_seconds(cpu_time) / to_seconds(time - start_time);
}

TEST(CpuThrottleTest, BusyThreadGetsItsShare) {
  EXPECT_NEAR(measure_cpu_share(0.2, 0s), 0.2, 1e-3);
}

TEST(CpuThrottleTest, ThreadBelowItsShareNeverWaits) {
  EXPECT_DOUBLE_EQ(measure_cpu_share(0.2, 900us), 0.1);
}

}  // namespace
}  // namespace ipsecgw
