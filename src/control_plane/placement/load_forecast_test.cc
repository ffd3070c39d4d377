#include "control_plane/placement/load_forecast.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ipsecgw {
namespace {

using std::chrono::minutes;
constexpr minutes week = std::chrono::weeks(1);

// In the week that began week_count weeks ago, the load rose from 20 to 100 in 20 minutes. That
// began start_offset after the present time of the week.
double forecast_after_ramp(double current_load, int week_count, minutes start_offset) {
  return forecast_load(current_load, 5min, [&](minutes age) -> std::optional<double> {
    if (age < week / 2) return std::nullopt;
    const minutes elapsed = week_count * week - age - start_offset;
    return abs(elapsed) > week / 2 ? 20 : 20 + 4 * std::clamp(to_seconds(elapsed) / 60, 0.0, 20.0);
  });
}

TEST(LoadForecastTest, ExtendsARiseButNoStepAndNoFall) {
  const auto forecast = [](std::array<double, 3> loads) {
    return forecast_load(loads.back(), 5min, [&](minutes age) {
      return age <= 3min ? std::optional(loads.at(3 - age.count())) : std::nullopt;
    });
  };
  EXPECT_EQ(forecast({10, 12, 14}), 24);
  EXPECT_EQ(forecast({10, 10, 50}), 50);
  EXPECT_EQ(forecast({10, 50, 50}), 50);
  EXPECT_EQ(forecast({14, 12, 10}), 10);
}

TEST(LoadForecastTest, ExpectsARiseOfAnyEarlierWeekWithinTheTolerance) {
  for (int week_count = 1; week_count <= forecast_week_count; ++week_count) {
    for (const minutes offset : {-forecast_time_tolerance, 0min, forecast_time_tolerance}) {
      EXPECT_EQ(forecast_after_ramp(20, week_count, offset), 40) << offset.count();
    }
  }
  EXPECT_EQ(forecast_after_ramp(20, 1, forecast_time_tolerance + 5min), 20);
  EXPECT_EQ(forecast_after_ramp(20, forecast_week_count + 1, 0min), 20);
}

TEST(LoadForecastTest, StopsAtTheEarlierLevel) {
  EXPECT_EQ(forecast_after_ramp(90, 1, -10min), 100);
  EXPECT_EQ(forecast_after_ramp(120, 1, -10min), 120);
}

TEST(LoadForecastTest, ZeroHorizonOrNoHistoryPredictsThePresentLoad) {
  EXPECT_EQ(forecast_load(7, 0s, [](minutes age) { return 1e7 - to_seconds(age); }), 7);
  EXPECT_EQ(forecast_load(7, 5min, [](minutes /*age*/) { return std::optional<double>(); }), 7);
}

}  // namespace
}  // namespace ipsecgw
