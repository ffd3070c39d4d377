#include "control_plane/placement/load_forecast.h"

#include <algorithm>

namespace ipsecgw {
namespace {

using std::chrono::minutes;

// Returns the rise per minute. It is the lesser of the last two, so that a step is no trend.
double measure_trend(LoadLookup find_load) {
  const std::optional<double> last = find_load(1min);
  const std::optional<double> middle = find_load(2min);
  const std::optional<double> first = find_load(3min);
  return last && middle && first ? std::min(*last - *middle, *middle - *first) : 0;
}

// Adds the steepest rise that the load had around age ago, but stops at the level that it reached.
// So the result needs no exact time of the rise, and follows the present load on a holiday.
double repeat_earlier_rise(double current_load, minutes horizon, minutes age,
                           LoadLookup find_load) {
  double max_rise = 0;
  double max_load = 0;
  for (minutes offset = -forecast_time_tolerance; offset <= forecast_time_tolerance; ++offset) {
    const std::optional<double> start_load = find_load(age - offset);
    const std::optional<double> end_load = find_load(age - offset - horizon);
    if (!start_load || !end_load) continue;
    max_rise = std::max(max_rise, *end_load - *start_load);
    max_load = std::max(max_load, *end_load);
  }
  return std::min(current_load + max_rise, max_load);
}

}  // namespace

double forecast_load(double current_load, Duration horizon, LoadLookup find_load) {
  const auto horizon_minutes = std::chrono::ceil<minutes>(horizon);
  double load = current_load + std::max(measure_trend(find_load), 0.0) * to_seconds(horizon) / 60;
  for (int week = 1; week <= forecast_week_count; ++week) {
    load = std::max(load, repeat_earlier_rise(current_load, horizon_minutes,
                                              std::chrono::weeks(week), find_load));
  }
  return load;
}

}  // namespace ipsecgw
