#include "data_plane/frontend/backlog_clock.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

constexpr TimePoint start_time{1h};

TEST(BacklogClockTest, ReportsNoDelayWhileReadsEmptyTheQueue) {
  BacklogClock clock;
  EXPECT_EQ(clock.record_read(5, 0, start_time), 0ms);
  EXPECT_EQ(clock.record_read(1, 0, start_time + 1s), 0ms);
}

TEST(BacklogClockTest, ReportsAgeOfLastItemRead) {
  BacklogClock clock;
  EXPECT_EQ(clock.record_read(10, 20, start_time), 0ms);
  EXPECT_EQ(clock.record_read(10, 15, start_time + 1ms), 1ms);
  EXPECT_EQ(clock.record_read(10, 5, start_time + 2ms), 2ms);
  EXPECT_EQ(clock.record_read(5, 1, start_time + 5ms), 4ms);
  EXPECT_EQ(clock.record_read(2, 0, start_time + 6ms), 0ms);
}

}  // namespace
}  // namespace ipsecgw
