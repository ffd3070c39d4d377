// The distribution of tunnels' bit rates, in a size that does not depend on their number.
#pragma once

#include <map>

#include "proto/shares.pb.h"

namespace ipsecgw {

// Its levels are 9% apart. Each demand is split between its two neighboring levels so that the
// count and the sum stay exact. A fair rate therefore errs only upward, by at most 2.2% of the
// total.
class DemandHistogram {
 public:
  void add_demand(double bits_per_second);
  // Ignores a bucket whose level is out of range or whose weight is not positive.
  void merge_report(const proto::PeakDemand& report);
  void write_report(proto::PeakDemand& report) const;

  // Returns the max-min fair rate: the limit for each tunnel under which the demands add up to
  // total_rate. If all of them fit, it lets any one tunnel take the rest too.
  [[nodiscard]] double compute_fair_rate(double total_rate) const;
  // Returns an upper bound, or zero without demands.
  [[nodiscard]] double get_max_demand() const;

 private:
  std::map<std::uint32_t, double> weights_;  // By level.
};

}  // namespace ipsecgw
