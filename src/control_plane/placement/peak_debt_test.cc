#include "control_plane/placement/peak_debt.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

class PeakDebtTest : public testing::Test {
 protected:
  // Workers forward surplus_rate more than their parts. Returns the last forwarded rate.
  double run_traffic(double surplus_rate, Duration duration, double demand = 1000) {
    double rate = 0;
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += share_interval) {
      rate = peak_rate_ - debt_.get_repayment_rate() + surplus_rate;
      debt_.record_traffic(rate * to_seconds(share_interval), demand, peak_rate_, time_);
    }
    return rate;
  }

  PeakDebt debt_;
  double peak_rate_ = 100;
  TimePoint time_{1h};
};

TEST_F(PeakDebtTest, CancelsALastingSurplus) {
  EXPECT_NEAR(run_traffic(30, 10s), 100, 0.1);
  EXPECT_NEAR(run_traffic(0, 10s), 100, 0.1);
}

TEST_F(PeakDebtTest, BurstAndOverdraftAreNoDebt) {
  run_traffic(0, 2s);
  run_traffic(250, share_interval);
  EXPECT_EQ(debt_.get_repayment_rate(), 0);
}

TEST_F(PeakDebtTest, TakesAtMostHalfAndNothingFromDemandWithinThePeakRate) {
  run_traffic(500, 10s);
  EXPECT_DOUBLE_EQ(debt_.get_repayment_rate(), 50);
  run_traffic(0, share_interval, /*demand=*/100);
  EXPECT_EQ(debt_.get_repayment_rate(), 0);
}

TEST_F(PeakDebtTest, IgnoresTrafficUnderThePreviousPeakRate) {
  run_traffic(30, 10s);
  peak_rate_ = 10;
  run_traffic(90, 3 * share_interval);
  EXPECT_EQ(debt_.get_repayment_rate(), 0);
  EXPECT_EQ(run_traffic(0, 1s), 10);
}

}  // namespace
}  // namespace ipsecgw
