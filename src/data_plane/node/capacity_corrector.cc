#include "data_plane/node/capacity_corrector.h"

#include "shared/capacity/capacity_model.h"

namespace ipsecgw {

std::optional<double> CapacityCorrector::add_report(double utilization,
                                                    const WorkerTotals& totals) {
  constexpr std::uint64_t min_packets_per_drop = 20;
  const WorkerTotals previous = std::exchange(totals_, totals);
  const bool is_saturated =
      totals.overflow_count > previous.overflow_count && utilization < 1 &&
      (totals.other_drop_count - previous.other_drop_count) * min_packets_per_drop <
          totals.forwarded_count - previous.forwarded_count;
  report_count_ = is_saturated ? report_count_ + 1 : 0;
  max_utilization_ = report_count_ > 1 ? std::max(max_utilization_, utilization) : utilization;
  if (report_count_ < required_report_count) return std::nullopt;
  report_count_ = 0;
  return max_utilization_ * committable_share;
}

}  // namespace ipsecgw
