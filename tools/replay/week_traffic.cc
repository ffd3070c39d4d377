#include "replay/week_traffic.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ipsecgw::replay {
namespace {

constexpr double peak_load_per_tunnel = 333.0 / 60'000;
constexpr double size_sigma = 1.5;
constexpr double max_size = 30;  // In multiples of the mean. That is a third of a node.
constexpr double deviation_sigma = 0.25;
constexpr Duration deviation_correlation_time = 1h;
constexpr double sale_rate = 4000.0 / 750 / 900;
constexpr double sale_start_hour = 5 * 24 + 10;

}  // namespace

WeekTraffic::WeekTraffic(std::size_t tunnel_count, double committed_share, const RampOptions& ramps,
                         std::uint64_t seed)
    : engine_(seed), profile_(ramps, seed), tunnels_(tunnel_count) {
  std::lognormal_distribution<double> sample_size(-size_sigma * size_sigma / 2, size_sigma);
  double total_size = 0;
  double active_size = 0;
  for (Tunnel& tunnel : tunnels_) {
    tunnel.commitment = std::min(sample_size(engine_), max_size);
    tunnel.peak_rate = engine_() % 2 == 0 ? tunnel.commitment : 0;
    tunnel.offset_hours = std::uniform_real_distribution(-1.0, 1.0)(engine_);
    if (!ramps.is_staggered()) tunnel.offset_hours = 0;
    total_size += tunnel.commitment;
    active_size += tunnel.peak_rate;
  }
  for (Tunnel& tunnel : tunnels_) {
    tunnel.commitment *= committed_share * get_peak_load() / total_size;
    tunnel.peak_rate *= get_peak_load() / active_size;
  }
}

double WeekTraffic::get_peak_load() const {
  return peak_load_per_tunnel * static_cast<double>(tunnels_.size());
}

std::size_t WeekTraffic::get_retail_tunnel_count() const { return tunnels_.size() * 900 / 60'000; }

std::vector<double> WeekTraffic::sample_rates(Duration time) {
  const double hour = to_seconds(time) / 3600;
  const double memory = std::exp(-to_seconds(time - std::exchange(last_time_, time)) /
                                 to_seconds(deviation_correlation_time));
  const double amplitude = deviation_sigma * std::sqrt(3 * (1 - memory * memory));
  std::uniform_real_distribution sample_innovation(-amplitude, amplitude);
  const double sale =
      sale_rate * get_trapezoid(hour, sale_start_hour, 0.25, 1, sale_start_hour + 6);
  std::vector<double> rates(tunnels_.size());
  std::fill_n(rates.begin(), get_retail_tunnel_count(), sale);
  for (std::size_t number = 0; number < tunnels_.size(); ++number) {
    Tunnel& tunnel = tunnels_[number];
    if (tunnel.peak_rate == 0) continue;
    tunnel.deviation = memory * tunnel.deviation + sample_innovation(engine_);
    rates[number] += tunnel.peak_rate * profile_.get_level(hour + tunnel.offset_hours) *
                     std::max(1 + tunnel.deviation, 0.0);
  }
  return rates;
}

}  // namespace ipsecgw::replay
