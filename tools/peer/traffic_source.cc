#include "peer/traffic_source.h"

#include <algorithm>

namespace ipsecgw::peer {
namespace {

// Keeps the arrival times of a source with a tiny rate within the range of Duration.
constexpr std::chrono::duration<double> max_gap = std::chrono::years(1);

double sample_exponential(RandomEngine& engine) { return -std::log(1 - sample_fraction(engine)); }

unsigned sum_weights(const std::vector<SizeClass>& sizes) {
  unsigned total_weight = 0;
  for (const SizeClass& size_class : sizes) total_weight += size_class.weight;
  return total_weight;
}

}  // namespace

double TrafficShape::get_mean_size() const {
  double weighted_sum = 0;
  for (const SizeClass& size_class : sizes) {
    weighted_sum += (size_class.min_size + size_class.max_size) / 2.0 * size_class.weight;
  }
  return weighted_sum / sum_weights(sizes);
}

unsigned TrafficShape::get_max_size() const {
  unsigned max_size = 0;
  for (const SizeClass& size_class : sizes) max_size = std::max(max_size, size_class.max_size);
  return max_size;
}

std::size_t TrafficShape::sample_size(RandomEngine& engine) const {
  auto size_class = sizes.begin();
  for (std::uint64_t rest = engine() % sum_weights(sizes); rest >= size_class->weight;) {
    rest -= size_class++->weight;
  }
  return size_class->min_size + engine() % (size_class->max_size - size_class->min_size + 1);
}

void TrafficSource::set_packet_rate(TimePoint start_time, double packets_per_second,
                                    RandomEngine& engine) {
  packets_per_second_ = packets_per_second;
  if (packets_per_second == 0) {
    next_arrival_time_ = TimePoint::max();
    return;
  }
  const BurstPattern burst = shape_.burst.value_or(BurstPattern{});
  const Duration phase = sample_duration(engine, burst.period);
  origin_ = start_time - phase;
  sending_time_ = std::min(phase, burst.duration);
  const double mean_run_length = (1 + shape_.max_run_length) / 2.0;
  const bool is_poisson = shape_.arrivals == Arrivals::poisson;
  advance_by_packets(mean_run_length *
                     (is_poisson ? sample_exponential(engine) : sample_fraction(engine)));
}

unsigned TrafficSource::take_arrival(RandomEngine& engine) {
  const auto run_length = static_cast<unsigned>(1 + engine() % shape_.max_run_length);
  const bool is_poisson = shape_.arrivals == Arrivals::poisson;
  advance_by_packets(run_length * (is_poisson ? sample_exponential(engine) : 1));
  return run_length;
}

void TrafficSource::advance_by_packets(double packet_count) {
  auto gap = std::min(std::chrono::duration<double>(packet_count / packets_per_second_), max_gap);
  const std::optional<BurstPattern>& burst = shape_.burst;
  if (burst) gap *= to_seconds(burst->duration) / to_seconds(burst->period);
  sending_time_ += std::chrono::ceil<Duration>(gap);
  next_arrival_time_ = origin_ + sending_time_;
  if (burst) {
    next_arrival_time_ += sending_time_ / burst->duration * (burst->period - burst->duration);
  }
}

}  // namespace ipsecgw::peer
