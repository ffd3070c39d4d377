#include "replay/daily_profile.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

namespace ipsecgw::replay {
namespace {

constexpr double night_level = 0.2;
constexpr std::array day_levels{1.0, 0.85, 0.85, 0.85, 0.75, 0.35, 0.3};
constexpr std::size_t profile_day_count = 28;
constexpr double day_fall_hours = 6;
constexpr double day_end_hour = 21;

}  // namespace

double get_trapezoid(double hour, double start, double rise_hours, double fall_hours, double end) {
  return std::clamp(std::min((hour - start) / rise_hours, (end - hour) / fall_hours), 0.0, 1.0);
}

DailyProfile::DailyProfile(const RampOptions& options, std::uint64_t seed) {
  std::mt19937_64 engine(seed);
  const auto sample_uniform = [&](double min, double max) {
    return std::uniform_real_distribution(min, max)(engine);
  };
  std::vector<Day> week;
  for (const double level : day_levels) {
    Day& day = week.emplace_back(Day{.peak_level = level});
    if (options.is_random) {
      day = {sample_uniform(5, 9), sample_uniform(20, 60) / 60, level,
             static_cast<RampShape>(engine() % 4)};
    }
    if (options.duration) day.rise_hours = to_seconds(*options.duration) / 3600;
  }
  while (days_.size() < profile_day_count) {
    Day& day = days_.emplace_back(week[days_.size() % week.size()]);
    if (!options.is_random) continue;
    day.start_hour += sample_uniform(-10, 10) / 60;
    day.rise_hours *= sample_uniform(0.8, 1.2);
    day.peak_level *= sample_uniform(0.9, 1.1);
  }
}

double DailyProfile::get_level(double hour) const {
  const auto day_index = static_cast<std::size_t>(std::max(hour, 0.0) / 24);
  const Day& day = days_[day_index % days_.size()];
  const double day_hour = hour - 24 * static_cast<double>(day_index);
  const double progress =
      get_trapezoid(day_hour, day.start_hour, day.rise_hours, day_fall_hours, day_end_hour);
  switch (day_hour < day.start_hour + day.rise_hours ? day.shape : RampShape::linear) {
    case RampShape::exponential:
      return night_level * std::pow(day.peak_level / night_level, progress);
    case RampShape::sigmoid:
      return std::lerp(night_level, day.peak_level, progress * progress * (3 - 2 * progress));
    case RampShape::saturating:
      return std::lerp(night_level, day.peak_level, progress * (2 - progress));
    case RampShape::linear:
      break;
  }
  return std::lerp(night_level, day.peak_level, progress);
}

}  // namespace ipsecgw::replay
