#include "control_plane/shard/lifetime_clock.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(LifetimeClockTest, FollowsAStepGraduallyAndThenExactly) {
  const TimePoint time;
  const WallTime wall_time(1000h);
  for (const int sign : {1, -1}) {
    LifetimeClock clock(time, wall_time);
    const Duration step = sign * 1h;
    EXPECT_EQ(clock.advance_time(time + 10s, wall_time + 10s + step), wall_time + 10s + sign * 1s);
    EXPECT_EQ(clock.advance_time(time + 11h, wall_time + 11h + step), wall_time + 11h + step);
  }
}

TEST(LifetimeClockTest, AdoptsAPeersTimeOnlyBeforeItIsInUse) {
  const TimePoint time;
  const WallTime wall_time(1000h);
  for (const Duration difference : {Duration(2h), Duration(-2h)}) {
    LifetimeClock clock(time, wall_time);
    clock.adopt_time(time, wall_time - 100ms);
    EXPECT_EQ(clock.advance_time(time, wall_time), wall_time);

    clock.adopt_time(time, wall_time + difference);
    clock.mark_in_use();
    clock.adopt_time(time, wall_time);
    EXPECT_EQ(clock.advance_time(time, wall_time), wall_time + difference);
  }
}

}  // namespace
}  // namespace ipsecgw
