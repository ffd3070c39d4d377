#include "load/traffic_chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

using checker::Timeline;
using checker::TimeRange;

constexpr double left = 90;
constexpr double right = 880;
constexpr double bins_per_second = 1s / Timeline::bin_width;

struct Series {
  std::uint64_t Timeline::Bin::*field;
  const char* css_class;
};

struct Panel {
  double top;
  double bottom;
  double rate_per_unit;
  std::string (*format_rate)(std::uint64_t);
  std::vector<Series> series;  // The first has the greatest values.
};

// Returns the least of 1, 2, 5, 10, 20, ... times a power of ten that is at least value.
double round_up_to_step(double value) {
  const double power = std::pow(10, std::floor(std::log10(value)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= value) return factor * power;
  }
  return 10 * power;
}

double get_x(const TimeRange& window, TimePoint time) {
  return std::lerp(
      left, right,
      std::clamp(to_seconds(time - window.begin) / to_seconds(window.end - window.begin), 0.0,
                 1.0));
}

std::string render_panel(const Panel& panel, const Timeline& timeline, const TimeRange& window) {
  std::vector<std::pair<double, const Timeline::Bin*>> points;
  double max_rate = 20;
  TimePoint time = timeline.start_time + Timeline::bin_width / 2;
  for (const Timeline::Bin& bin : timeline.bins) {
    if (window.contains(time)) {
      points.emplace_back(get_x(window, time), &bin);
      max_rate = std::max(
          max_rate, panel.rate_per_unit * static_cast<double>(bin.*panel.series.front().field));
    }
    time += Timeline::bin_width;
  }
  max_rate = round_up_to_step(max_rate);
  const auto get_y = [&](double rate) {
    return std::lerp(panel.bottom, panel.top, rate / max_rate);
  };
  std::string svg;
  for (const double rate : {0.0, max_rate / 2, max_rate}) {
    svg += fmt::format(
        "<path class='grid' d='M{0} {1}H{2}'/><text x='{0}' y='{1}' dx='-8' dy='4' "
        "text-anchor='end'>{3}</text>\n",
        left, get_y(rate), right, panel.format_rate(std::llround(rate)));
  }
  if (points.empty()) return svg;
  for (const Series& series : panel.series) {
    svg += fmt::format("<path class='{}' d='M{:.1f} {}", series.css_class, points.front().first,
                       panel.bottom);
    for (const auto& [x, bin] : points) {
      svg += fmt::format(" {:.1f},{:.1f}", x,
                         get_y(panel.rate_per_unit * static_cast<double>(bin->*series.field)));
    }
    svg += fmt::format("V{}'/>\n", panel.bottom);
  }
  return svg;
}

}  // namespace

std::string render_traffic_chart(const Timeline& timeline, TimePoint origin,
                                 const TimeRange& window, const std::vector<TimeRange>& events) {
  const Panel throughput{10,
                         130,
                         8 * bins_per_second,
                         format_bit_rate,
                         {{&Timeline::Bin::offered_byte_count, "offered"},
                          {&Timeline::Bin::delivered_byte_count, "delivered"}}};
  const Panel loss{
      155, 215, bins_per_second, format_packet_rate, {{&Timeline::Bin::lost_packet_count, "lost"}}};
  std::string svg = "<svg viewBox='0 0 900 240' role='img' aria-label='Throughput and loss'>\n";
  for (const TimeRange& event : events) {
    svg += fmt::format("<path class='event' d='M{0:.1f} {2}H{1:.1f}V{3}H{0:.1f}Z'/>\n",
                       get_x(window, event.begin), get_x(window, event.end), throughput.top,
                       loss.bottom);
  }
  svg += render_panel(throughput, timeline, window) + render_panel(loss, timeline, window);
  const auto step = std::chrono::round<Duration>(
      round_up_to_step(to_seconds(window.end - window.begin) / 12) * 1s);
  for (TimePoint time = origin + (window.begin - origin) / step * step; time < window.end;
       time += step) {
    if (!window.contains(time)) continue;
    svg += fmt::format("<text x='{:.1f}' y='235' text-anchor='middle'>{:g} s</text>\n",
                       get_x(window, time), to_seconds(time - origin));
  }
  return svg + "</svg>\n";
}

}  // namespace ipsecgw::load
