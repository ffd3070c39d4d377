#include "data_plane/node/capacity_corrector.h"

#include <gtest/gtest.h>

#include "shared/capacity/capacity_model.h"

namespace ipsecgw {
namespace {

struct CapacityCorrectorTest : testing::Test {
  std::optional<double> add_reports(int count, double utilization, const WorkerTotals& increment) {
    for (; count > 0; --count) {
      totals.forwarded_count += increment.forwarded_count;
      totals.overflow_count += increment.overflow_count;
      totals.other_drop_count += increment.other_drop_count;
      if (const auto factor = corrector.add_report(utilization, totals)) return factor;
    }
    return std::nullopt;
  }

  CapacityCorrector corrector;
  WorkerTotals totals;
};

TEST_F(CapacityCorrectorTest, SustainedOverflowLowersCapacityToTheBestInterval) {
  EXPECT_FALSE(add_reports(5, 0.9, {1000, 10}));
  EXPECT_FALSE(add_reports(1, 0.9, {1000}));
  EXPECT_FALSE(add_reports(1, 0.7, {1000, 10}));
  EXPECT_EQ(add_reports(5, 0.6, {1000, 10}), 0.7 * committable_share);
}

TEST_F(CapacityCorrectorTest, FloodsAndForgeriesChangeNothing) {
  EXPECT_FALSE(add_reports(20, 1.3, {1000, 10}));
  EXPECT_FALSE(add_reports(20, 0.5, {1000, 10, 100}));
}

}  // namespace
}  // namespace ipsecgw
