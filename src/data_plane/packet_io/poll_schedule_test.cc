#include "data_plane/packet_io/poll_schedule.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

using PollState = PacketThread::InputState;

TEST(PollScheduleTest, BacksOffWhileIdleAndReturnsWithTraffic) {
  PollSchedule schedule(200us);
  TimePoint time{1h};
  const auto poll = [&](PollState state) {
    const Duration interval = schedule.advance_schedule(state, time);
    time += interval;
    return interval;
  };

  EXPECT_EQ(poll(PollState::backlogged), 0s);
  EXPECT_EQ(poll(PollState::drained), 200us);
  for (const Duration interval : {400us, 800us, 1000us, 1000us}) {
    EXPECT_EQ(poll(PollState::empty), interval);
  }
  EXPECT_EQ(poll(PollState::periodic), 200us);
}

TEST(PollScheduleTest, FollowsPeriodicInputWithFewPollsAndLittleDelay) {
  constexpr int input_count = 1000;
  for (const Duration period : {500us, 650us, 800us}) {
    PollSchedule schedule(200us);
    TimePoint time{1h};
    TimePoint input_time = time;
    int poll_count = 0;
    Duration total_delay{};

    for (int count = 0; count < input_count; ++poll_count) {
      const bool has_input = input_time <= time;
      for (; input_time <= time; input_time += period, ++count) total_delay += time - input_time;
      time += schedule.advance_schedule(has_input ? PollState::periodic : PollState::empty, time);
    }

    EXPECT_LE(poll_count, input_count * 3 / 2) << period.count();
    EXPECT_LE(total_delay / input_count, 200us) << period.count();
  }
}

}  // namespace
}  // namespace ipsecgw
