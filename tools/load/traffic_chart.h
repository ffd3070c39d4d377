#pragma once

#include <string>
#include <vector>

#include "checker/timeline.h"

namespace ipsecgw::load {

// Returns an SVG element that plots throughput above loss for window, and shades each of events.
// Times are labeled in seconds from origin.
[[nodiscard]] std::string render_traffic_chart(const checker::Timeline& timeline, TimePoint origin,
                                               const checker::TimeRange& window,
                                               const std::vector<checker::TimeRange>& events);

}  // namespace ipsecgw::load
