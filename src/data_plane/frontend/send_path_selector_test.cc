#include "data_plane/frontend/send_path_selector.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

class SendPathSelectorTest : public testing::Test {
 protected:
  // Returns the path of the last run.
  SendPath send_runs(int run_count, std::size_t run_length, Duration interval) {
    SendPath path{};
    for (int index = 0; index < run_count; ++index) {
      path = selector_.select_path(run_length, time_ += interval);
    }
    return path;
  }

  SendPathSelector selector_;
  TimePoint time_{1h};
};

TEST_F(SendPathSelectorTest, FollowsRunLength) {
  EXPECT_EQ(send_runs(2, 1, 10ms), SendPath::xdp);
  EXPECT_EQ(send_runs(1, 44, 10ms), SendPath::socket);
}

TEST_F(SendPathSelectorTest, WaitsForGapBeforeSwitching) {
  EXPECT_EQ(send_runs(2, 1, 10ms), SendPath::xdp);
  EXPECT_EQ(send_runs(100, 44, 100us), SendPath::xdp);
  EXPECT_EQ(send_runs(1, 44, SendPathSelector::min_switch_gap), SendPath::socket);
}

TEST_F(SendPathSelectorTest, SwitchesTrafficThatHasNoGap) {
  EXPECT_EQ(send_runs(1000, 1, 10us), SendPath::socket);
  EXPECT_EQ(send_runs(10'000, 1, 10us), SendPath::xdp);
}

TEST_F(SendPathSelectorTest, DoesNotSwitchWithinBatch) {
  EXPECT_EQ(send_runs(10'000, 1, 0us), SendPath::socket);
  EXPECT_EQ(send_runs(1, 1, 10us), SendPath::xdp);
}

TEST_F(SendPathSelectorTest, DoesNotOvertakePacketThatNeededSocket) {
  EXPECT_EQ(send_runs(2, 1, 10ms), SendPath::xdp);
  selector_.select_socket(time_);
  EXPECT_EQ(send_runs(100, 1, 10us), SendPath::socket);
}

}  // namespace
}  // namespace ipsecgw
