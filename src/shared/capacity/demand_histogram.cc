#include "shared/capacity/demand_histogram.h"

#include <algorithm>
#include <cmath>

namespace ipsecgw {
namespace {

constexpr std::uint32_t levels_per_octave = 8;
constexpr std::uint32_t max_demand_level = 48 * levels_per_octave;

double get_level_rate(std::uint32_t level) {
  return std::exp2(static_cast<double>(level) / levels_per_octave);
}

}  // namespace

void DemandHistogram::add_demand(double bits_per_second) {
  if (bits_per_second < 1) return;
  const double rate = std::min(bits_per_second, get_level_rate(max_demand_level - 1));
  const auto level = static_cast<std::uint32_t>(std::log2(rate) * levels_per_octave);
  const double lower_rate = get_level_rate(level);
  const double upper_weight =
      std::clamp((rate - lower_rate) / (get_level_rate(level + 1) - lower_rate), 0.0, 1.0);
  weights_[level] += 1 - upper_weight;
  weights_[level + 1] += upper_weight;
}

void DemandHistogram::merge_report(const proto::PeakDemand& report) {
  for (int index = 0; index < std::min(report.levels_size(), report.weights_size()); ++index) {
    if (report.levels(index) <= max_demand_level && report.weights(index) > 0) {
      weights_[report.levels(index)] += report.weights(index);
    }
  }
}

void DemandHistogram::write_report(proto::PeakDemand& report) const {
  for (const auto& [level, weight] : weights_) {
    report.add_levels(level);
    report.add_weights(static_cast<float>(weight));
  }
}

double DemandHistogram::compute_fair_rate(double total_rate) const {
  double remaining_weight = 0;
  for (const auto& [level, weight] : weights_) remaining_weight += weight;
  double remaining_rate = total_rate;
  for (const auto& [level, weight] : weights_) {
    const double rate = get_level_rate(level);
    if (remaining_weight > 0 && rate * remaining_weight > remaining_rate) {
      return std::clamp(remaining_rate / remaining_weight, 0.0, total_rate);
    }
    remaining_rate -= rate * weight;
    remaining_weight -= weight;
  }
  return std::min(get_max_demand() + remaining_rate, total_rate);
}

double DemandHistogram::get_max_demand() const {
  return weights_.empty() ? 0 : get_level_rate(weights_.rbegin()->first);
}

}  // namespace ipsecgw
