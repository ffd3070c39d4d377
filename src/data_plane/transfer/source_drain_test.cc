#include "data_plane/transfer/source_drain.h"

#include <gtest/gtest.h>

#include <array>

namespace ipsecgw {
namespace {

constexpr std::array frontends{FrontendId{1}};
constexpr TimePoint start_time{1h};

TEST(SourceDrainTest, WaitsForMarkersInTheBacklogOfItsLink) {
  constexpr Duration queue_delay = 5 * end_marker_timeout;
  SourceDrain drain;
  const auto poll_action = [&](Duration elapsed_time) {
    const TimePoint time = start_time + elapsed_time;
    return drain.poll_action(frontends, time - queue_delay, time);
  };
  drain.handle_release_request(/*target_epoch=*/2, /*is_steered=*/true);
  EXPECT_EQ(poll_action(0s), DrainAction::wait);
  EXPECT_EQ(poll_action(queue_delay), DrainAction::wait);
  drain.handle_end_marker(frontends[0]);
  EXPECT_EQ(poll_action(queue_delay), DrainAction::write_barrier);
  EXPECT_EQ(poll_action(2 * queue_delay), DrainAction::wait);
  EXPECT_FALSE(drain.has_timed_out());

  EXPECT_EQ(poll_action(2 * queue_delay + barrier_timeout), DrainAction::release);
  EXPECT_TRUE(drain.has_timed_out());
}

}  // namespace
}  // namespace ipsecgw
