// Turns one direction of a tenant's peak rate into the rate that each of its tunnels may send above
// its own commitment. See journal/fair-peak-rate.md.
#pragma once

#include "shared/capacity/demand_histogram.h"
#include "shared/common/time.h"

namespace ipsecgw {

// In bits per second.
struct PeakLimits {
  double peak_rate = 0;    // Positive.
  double shared_rate = 0;  // The shared commitment.
  std::size_t tunnel_count = 0;
};

// The sum of all workers' latest reports.
struct PeakTotals {
  void add_report(const proto::PeakDemand& report);

  double committed_rate = 0;
  double forwarded_excess_rate = 0;
  DemandHistogram demands;
};

// The histogram gives the max-min fair rate in one step. A balance of allowed minus forwarded bits
// corrects what that misses, so the mean is exact.
class FairRateController {
 public:
  // Returns the fair rate in bits per second.
  [[nodiscard]] double update_fair_rate(const PeakLimits& limits, const PeakTotals& totals,
                                        TimePoint current_time);

 private:
  double peak_rate_ = 0;
  double balance_bits_ = 0;  // Negative for a debt.
  TimePoint balance_time_;   // The balance covers the time until then.
  // A moving average. At a few packets a second, single reports exceed the peak rate.
  double mean_committed_rate_ = 0;
  double fair_rate_ = 0;
};

}  // namespace ipsecgw
