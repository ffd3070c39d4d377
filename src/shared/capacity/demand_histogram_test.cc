#include "shared/capacity/demand_histogram.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace ipsecgw {
namespace {

TEST(DemandHistogramTest, FairRatePassesTheTotalAndLittleMore) {
  std::mt19937_64 engine;
  std::uniform_real_distribution<double> unit;
  for (int trial = 0; trial < 1000; ++trial) {
    const double octave_count = trial % 3 == 0 ? 0.05 : 20 * unit(engine);
    const double min_demand = 1e4 * (1 + unit(engine));
    std::vector<double> demands(1 + engine() % 100);
    std::array<DemandHistogram, 3> workers;
    double total_demand = 0;
    for (double& demand : demands) {
      total_demand += demand = min_demand * std::exp2(octave_count * unit(engine));
      workers.at(engine() % workers.size()).add_demand(demand);
    }
    DemandHistogram merged;
    for (const DemandHistogram& worker : workers) {
      proto::PeakDemand report;
      worker.write_report(report);
      merged.merge_report(report);
    }

    const double total_rate = 1.1 * total_demand * unit(engine);
    const double fair_rate = merged.compute_fair_rate(total_rate);

    double passed_rate = 0;
    for (const double demand : demands) passed_rate += std::min(demand, fair_rate);
    EXPECT_GE(passed_rate, 0.9999 * std::min(total_rate, total_demand)) << "trial=" << trial;
    EXPECT_LE(passed_rate, 1.0225 * total_rate) << "trial=" << trial;
  }
}

TEST(DemandHistogramTest, AnyTunnelMayTakeWhatIsUnclaimed) {
  DemandHistogram histogram;
  EXPECT_EQ(histogram.compute_fair_rate(1e6), 1e6);
  histogram.add_demand(1e5);
  histogram.add_demand(2e5);
  EXPECT_NEAR(histogram.compute_fair_rate(1e6), 9.1e5, 1e4);
}

TEST(DemandHistogramTest, ReportSizeDoesNotDependOnTheTunnelCount) {
  DemandHistogram histogram;
  for (int index = 0; index < 100'000; ++index) histogram.add_demand(1e4 * (1 + index));
  proto::PeakDemand report;
  histogram.write_report(report);
  EXPECT_LT(report.ByteSizeLong(), 1000);
}

}  // namespace
}  // namespace ipsecgw
