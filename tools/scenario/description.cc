#include "scenario/description.h"

#include "shared/common/units.h"

namespace ipsecgw::scenario {
namespace {

std::string describe_group(const TunnelGroup& group) {
  const double packet_rate = group.traffic.packets_per_second;
  const double mean_size = packet_rate > 0 ? group.traffic.shape.get_mean_size() : 0;
  return fmt::format(
      "group {}: {} tunnels of {} tenants, each committed {} and {}, offering {} and {} in all\n",
      group.name, group.tunnel_count, group.tenant_count,
      format_bit_rate(group.commitment.bits_per_second),
      format_packet_rate(group.commitment.packets_per_second),
      format_bit_rate(std::llround(8 * mean_size * packet_rate)),
      format_packet_rate(std::llround(packet_rate)));
}

std::string describe_event(const Event& event, const std::vector<Event>& events) {
  const Trigger& trigger = event.trigger;
  std::string text = fmt::format(
      "event {}: {} after {}", event.name, format_duration(trigger.delay),
      trigger.previous_event_index ? events[*trigger.previous_event_index].name : "the start");
  for (const FigureBound& bound : trigger.minimums) {
    text += fmt::format(" and {} >= {}", bound.figure, bound.value);
  }
  if (event.repeat_interval > 0s) text += ", every " + format_duration(event.repeat_interval);
  if (event.repeat_count > 1U) text += fmt::format(", {} times", *event.repeat_count);
  if (event.ending_event_index) text += ", until " + events[*event.ending_event_index].name;
  return text + (event.is_skipped ? ", skipped\n" : "\n");
}

}  // namespace

std::string describe_scenario(const Scenario& scenario) {
  const LocalClusterOptions& cluster = scenario.cluster;
  std::string text = fmt::format(
      "duration: {}, measured from {} until {}\n"
      "cluster: {} nodes with {} workers each, {} front ends, {} controllers\n",
      format_duration(scenario.duration), format_duration(scenario.measurement.begin),
      format_duration(scenario.measurement.end), cluster.node_count,
      cluster.settings.get_text("workers").value(), cluster.frontend_count,
      cluster.controller_count);
  for (const TunnelGroup& group : scenario.groups) text += describe_group(group);
  for (const Event& event : scenario.events) text += describe_event(event, scenario.events);
  for (const FigureBound& bound : scenario.minimums) {
    text += fmt::format("minimum {}: {}\n", bound.figure, bound.value);
  }
  for (const FigureBound& bound : scenario.maximums) {
    text += fmt::format("maximum {}: {}\n", bound.figure, bound.value);
  }
  return text;
}

}  // namespace ipsecgw::scenario
