#include "control_plane/placement/fair_rate_controller.h"

#include <algorithm>

namespace ipsecgw {
namespace {

// Each is a number of seconds at the peak rate.
constexpr double max_credit_seconds = 0.5;
constexpr double max_debt_seconds = 30;
constexpr double large_debt_seconds = 1;

// The time constant with which a balance decays. It is five times the delay of the reports.
constexpr double repayment_seconds = 2;
// A debt leaves this fraction of the rate.
constexpr double min_rate_fraction = 0.5;
// With a large debt, the fair rate rises by at most this factor in each update. Otherwise each
// pause would raise it to the whole peak rate, and all tunnels could exceed that together again.
constexpr double max_growth_factor = 1.1;
// Reports show traffic under a previous peak rate for less than this time.
constexpr Duration report_lifetime = 1s;

// Returns whether each tunnel demands at least an equal share of total_rate.
bool are_all_tunnels_limited(const DemandHistogram& demands, double total_rate,
                             double tunnel_count) {
  constexpr double rounding_factor = 1 + 1e-6;
  const double equal_rate = total_rate / tunnel_count;
  return demands.get_max_demand() > equal_rate &&
         demands.compute_fair_rate(total_rate) <= rounding_factor * equal_rate;
}

}  // namespace

void PeakTotals::add_report(const proto::PeakDemand& report) {
  committed_rate += report.committed_bits_per_second();
  forwarded_excess_rate += report.forwarded_excess_bits_per_second();
  demands.merge_report(report);
}

double FairRateController::update_fair_rate(const PeakLimits& limits, const PeakTotals& totals,
                                            TimePoint current_time) {
  if (limits.peak_rate != peak_rate_) {
    balance_time_ = limits.peak_rate < peak_rate_ ? current_time + report_lifetime : current_time;
    balance_bits_ = 0;
    peak_rate_ = limits.peak_rate;
  }
  const double seconds =
      to_seconds(std::clamp<Duration>(current_time - balance_time_, 0s, report_lifetime));
  balance_time_ = std::max(balance_time_, current_time);
  mean_committed_rate_ +=
      (totals.committed_rate - mean_committed_rate_) * seconds / to_seconds(report_lifetime);
  // Own commitments that exceed the peak rate cause no debt.
  const double unused_rate = std::max(peak_rate_, mean_committed_rate_) - totals.committed_rate -
                             totals.forwarded_excess_rate;
  balance_bits_ = std::clamp(balance_bits_ + unused_rate * seconds, -max_debt_seconds * peak_rate_,
                             max_credit_seconds * peak_rate_);
  const double allowed_rate = std::max(peak_rate_ - mean_committed_rate_, 0.0);
  const double shared_rate =
      std::min(limits.shared_rate, std::max(peak_rate_ - totals.committed_rate, 0.0));
  const double tunnel_count = std::max(static_cast<double>(limits.tunnel_count), 1.0);
  // A fraction of allowed_rate protects tunnels with a small excess. If there is none, the fraction
  // applies to the whole peak rate, so that large commitments do not slow the repayment.
  const double min_rate = are_all_tunnels_limited(totals.demands, allowed_rate, tunnel_count)
                              ? std::max(min_rate_fraction * peak_rate_ - mean_committed_rate_, 0.0)
                              : min_rate_fraction * allowed_rate;
  const double total_rate =
      std::max({allowed_rate + balance_bits_ / repayment_seconds, min_rate, shared_rate});
  double fair_rate = totals.demands.compute_fair_rate(total_rate);
  if (balance_bits_ < -large_debt_seconds * peak_rate_) {
    const double equal_rate = total_rate / tunnel_count;
    const double committed_fair_rate =
        std::min(totals.demands.compute_fair_rate(shared_rate), totals.demands.get_max_demand());
    fair_rate = std::min(
        fair_rate, std::max({max_growth_factor * fair_rate_, equal_rate, committed_fair_rate}));
  }
  return fair_rate_ = fair_rate;
}

}  // namespace ipsecgw
