// Notices that a worker forwards less than its calibration promised.
#pragma once

#include <cstdint>
#include <optional>

namespace ipsecgw {

// Running totals of packets.
struct WorkerTotals {
  std::uint64_t forwarded_count = 0;
  std::uint64_t overflow_count = 0;  // Its receive buffer was full.
  std::uint64_t other_drop_count = 0;
};

// A worker whose receive buffer keeps overflowing processes all that it can. That is its capacity,
// unless it spends its time on packets that it drops, which the load omits.
class CapacityCorrector {
 public:
  static constexpr int required_report_count = 6;

  // Takes each load report. Returns the factor, below 1, by which the capacity must change.
  [[nodiscard]] std::optional<double> add_report(double utilization, const WorkerTotals& totals);

 private:
  WorkerTotals totals_;
  int report_count_ = 0;  // Consecutive ones that show an overflow.
  double max_utilization_ = 0;
};

}  // namespace ipsecgw
