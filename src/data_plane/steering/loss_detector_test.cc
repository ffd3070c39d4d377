#include "data_plane/steering/loss_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace ipsecgw {
namespace {

class LossDetectorTest : public testing::Test {
 protected:
  // Returns whether the link was lossy after any of the probes.
  bool exchange_probes(int probe_count, unsigned loss_percentage, Duration round_trip_time = 1ms) {
    bool was_lossy = false;
    for (; probe_count > 0; --probe_count, ++number_) {
      if (engine_() % 100 >= loss_percentage)
        detector_.handle_echo({number_}, TimePoint(round_trip_time));
      was_lossy |= detector_.is_lossy();
    }
    return was_lossy;
  }

  LossDetector detector_;
  std::uint64_t number_ = 0;
  std::mt19937 engine_{1};
};

TEST_F(LossDetectorTest, ReportsHeavyLossUntilItHasEnded) {
  EXPECT_TRUE(exchange_probes(200, 30));
  for (int count = 0; count < 10'000; ++count) ASSERT_TRUE(exchange_probes(1, 30));
  exchange_probes(LossDetector::history_size + 1, 0);
  EXPECT_FALSE(detector_.is_lossy());
}

TEST_F(LossDetectorTest, ToleratesRareLoss) {
  for (int count = 0; count < 1000; ++count) ASSERT_FALSE(exchange_probes(100, count % 2));
}

TEST_F(LossDetectorTest, ReportsLastingLossOfEightPercentWithItsRatio) {
  EXPECT_TRUE(exchange_probes(400, 8));
  EXPECT_NEAR(detector_.get_loss_ratio(), 0.08, 0.04);
}

TEST_F(LossDetectorTest, ToleratesOneInterruption) {
  exchange_probes(1000, 100);
  EXPECT_FALSE(exchange_probes(170, 0));
  EXPECT_FALSE(detector_.is_measuring());
}

TEST_F(LossDetectorTest, IgnoresLossBehindAQueue) {
  exchange_probes(1, 0);
  EXPECT_FALSE(exchange_probes(1000, 50, 20ms));
}

TEST_F(LossDetectorTest, IgnoresReordering) {
  for (std::uint64_t number = 0; number < 1000; ++number) {
    detector_.handle_echo({number ^ 1U}, {});
    ASSERT_FALSE(detector_.is_lossy());
  }
}

}  // namespace
}  // namespace ipsecgw
