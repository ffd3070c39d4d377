// The level of the load over time, as a share of the Monday peak. Time starts on Monday at
// midnight.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "shared/common/time.h"

namespace ipsecgw::replay {

struct RampOptions {
  // If set, all tunnels rise together in this time. By default, each takes 3 h and has its own
  // hours.
  std::optional<Duration> duration;
  // Draws a start, a duration of 20 to 60 min and a shape for each day of the week. Each day
  // deviates from those by up to 10 min, 20% of the duration and 10% of the height.
  bool is_random = false;

  [[nodiscard]] bool is_staggered() const { return !duration && !is_random; }
};

class DailyProfile {
 public:
  DailyProfile(const RampOptions& options, std::uint64_t seed);

  [[nodiscard]] double get_level(double hour) const;

 private:
  enum class RampShape { linear, exponential, sigmoid, saturating };

  struct Day {
    double start_hour = 6;
    double rise_hours = 3;
    double peak_level = 1;
    RampShape shape = RampShape::linear;
  };

  std::vector<Day> days_;
};

// Rises from 0 to 1 in rise_hours after start, and falls to 0 in fall_hours before end.
[[nodiscard]] double get_trapezoid(double hour, double start, double rise_hours, double fall_hours,
                                   double end);

}  // namespace ipsecgw::replay
