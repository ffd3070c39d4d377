#include "load/html_report.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "load/traffic_chart.h"
#include "shared/common/text.h"

namespace ipsecgw::load {
namespace {

constexpr Duration time_before_event = 1s;
constexpr Duration time_after_event = 4s;  // P3's limit, and a second of recovered traffic.

constexpr std::string_view style = R"(
:root { color-scheme: light dark; font: 15px/1.5 system-ui, sans-serif }
body { max-width: 920px; margin: 2em auto; padding: 0 1em }
h1 { font-size: 1.4em } h2 { font-size: 1.1em; margin: 2em 0 0 } pre { overflow-x: auto }
text { fill: currentColor; font-size: 12px; opacity: .7 }
.grid { stroke: #8884 } .event { fill: #f59e0b22; stroke: #f59e0b }
.offered { color: #888 } .delivered { color: #2f7de1 } .lost { color: #e5484d }
path.offered, path.delivered, path.lost { stroke: currentColor; fill: currentColor; fill-opacity: .2 }
span.event { color: #d97706 }
)";

// For the content of an element, not for an attribute.
std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

// An event such as `chaos` causes many faults, which get charts of their own.
std::vector<EventRecord> list_events_and_faults(const RunRecord& record) {
  std::vector<EventRecord> events = record.events;
  for (const FaultRecord& fault : record.faults) {
    if (std::ranges::count(record.events, fault.name, &EventRecord::name) > 0) continue;
    events.push_back({fault.name,
                      fmt::format("{}", fmt::join(fault.process_names, ", ")),
                      {fault.time, fault.time + fault.duration.value_or(0s)}});
  }
  std::ranges::stable_sort(events, {}, [](const EventRecord& event) { return event.period.begin; });
  return events;
}

}  // namespace

std::string render_html_report(const RunRecord& record, std::string_view title,
                               std::string_view summary) {
  std::string html = fmt::format(
      "<!DOCTYPE html>\n<html lang='en'><head><meta charset='utf-8'/><title>{0}</title>"
      "<style>{1}</style></head>\n<body><h1>{0}</h1><pre>{2}</pre>\n",
      escape_html(title), style, escape_html(trim_whitespace(summary)));
  const checker::Timeline& timeline = record.generator.findings.timeline;
  if (!timeline.bins.empty()) {
    const std::vector<EventRecord> events = list_events_and_faults(record);
    std::vector<checker::TimeRange> periods(events.size());
    std::ranges::transform(events, periods.begin(), &EventRecord::period);
    const TimePoint end_time =
        timeline.start_time + std::ssize(timeline.bins) * checker::Timeline::bin_width;
    html +=
        "<h2>Whole run</h2><p><span class='offered'>■</span> Offered <span "
        "class='delivered'>■</span> Delivered "
        "<span class='lost'>■</span> Lost <span class='event'>■</span> Event. Each packet counts "
        "at the time that it was sent.</p>\n";
    html +=
        render_traffic_chart(timeline, record.start_time, {timeline.start_time, end_time}, periods);
    for (const EventRecord& event : events) {
      const auto [begin, end] = event.period;
      html += fmt::format("<h2>{:.1f} s, {}: {}</h2>\n", to_seconds(begin - record.start_time),
                          escape_html(event.name), escape_html(event.targets));
      html +=
          render_traffic_chart(timeline, record.start_time,
                               {begin - time_before_event, end + time_after_event}, {event.period});
    }
  }
  return html + "</body></html>\n";
}

}  // namespace ipsecgw::load
