#include "control_plane/api/symptom_diagnosis.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/fields/tunnel_coverage_fields.h"
#include "control_plane/scheduler/traffic_collector.h"

namespace ipsecgw {
namespace {

// Above the 60 s after which a refused exchange is repeated, and the 30 s between traffic totals.
constexpr Duration max_symptom_age = 2min;
// Drops have ended after this long without one. It spans several of a node's traffic reports.
constexpr Duration max_drop_gap = 4 * TrafficCollector::request_interval;

struct DropExplanation {
  std::string_view reason;
  std::string_view status;  // "unknown" if working tunnels have such drops too.
  std::string_view text;
};

// Any other reason is a failure.
constexpr auto drop_explanations = std::to_array<DropExplanation>({
    {"dummy_packet", "ok", ""},
    {"tunnel_down", "ok", ""},  // The leg `device` says whether that still holds.
    {"selector_mismatch", "failed",
     "their addresses have no child SA, or are outside the tunnel's remote_prefixes or the "
     "network's selectors"},
    {"no_route", "failed", "the network has no route to their destination"},
    {"no_source_route", "failed",
     "the device announces no accepted route to their source, or a configured route has it"},
    {"host_rate_limit", "unknown", "BGP segments arrived too fast, and TCP repeats them"},
    {"above_peak_rate", "failed", "raise the peak_rate of the tunnel or its tenant"},
    {"above_fair_share", "failed", "raise the tunnel's committed_rate"},
    {"authentication_failed", "failed", "they were corrupted on the path, or forged"},
    {"above_tunnel_mtu", "unknown", "their senders must act on the gateway's ICMP errors"},
    {"hop_limit_exceeded", "unknown", "a traceroute or a routing loop"},
    {"replayed", "unknown", "the path duplicates or reorders packets"},
    {"unknown_spi", "unknown", "the device uses a child SA that has ended"},
});

std::int64_t get_oldest_symptom_time(WallTime wall_time) {
  return (wall_time - max_symptom_age).time_since_epoch() / 1ms;
}

// Returns the Unix time in milliseconds up to which totals has every reported drop. The scheduler
// writes all tunnels' totals in turn at a limited rate, and none for a tunnel without traffic.
std::int64_t get_completeness_time(const proto::TunnelTraffic& totals, std::size_t tunnel_count,
                                   WallTime wall_time) {
  const auto byte_count = static_cast<std::int64_t>(tunnel_count * totals.ByteSizeLong());
  const std::int64_t write_delay_milliseconds =
      1000 * byte_count / TrafficCollector::get_written_bytes_per_second(tunnel_count);
  return std::max<std::int64_t>(totals.unix_milliseconds(),
                                wall_time.time_since_epoch() / 1ms - write_delay_milliseconds);
}

}  // namespace

Finding check_selectors(const ClusterState& state, TunnelIndex index) {
  const std::string_view coverage = get_tunnel_coverage(state, index);
  if (coverage == "none") return {"unknown", "The tunnel has no working child SA."};
  if (coverage == "partial") return {"failed", describe_missing_selectors(state, index)};
  return {"ok", "Every pair of prefixes has a child SA."};
}

bool has_current_traffic(const proto::TunnelTraffic& totals, std::size_t tunnel_count,
                         WallTime wall_time) {
  return totals.unix_milliseconds() >=
         get_completeness_time(totals, tunnel_count, wall_time) - max_drop_gap / 1ms;
}

const nlohmann::json& select_failure_cause(const nlohmann::json& events) {
  for (auto event = events.rbegin(); event != events.rend(); ++event) {
    if (event->at("kind") != "negotiation_failed") break;
    if (event->value("message", "").find("the peer refused") == std::string::npos) return *event;
  }
  return events.back();
}

Finding check_recent_events(const nlohmann::json& events, WallTime wall_time) {
  // Timestamps of this form compare as text.
  const std::string oldest_time = format_timestamp(get_oldest_symptom_time(wall_time));
  for (auto event = events.rbegin(); event != events.rend(); ++event) {
    const std::string kind = event->value("kind", "");
    if (event->value("last_time", "") < oldest_time || kind == "ike_sa_established" ||
        kind == "child_created") {
      break;
    }
    if (kind.starts_with("bgp_")) continue;  // The leg `bgp` says whether that still holds.
    const nlohmann::json& advice = event->at("advice");
    if (!advice.is_string() && kind != "negotiation_failed") continue;
    return {"failed", fmt::format("{} at {}: {}.{}", kind, event->value("last_time", ""),
                                  event->value("message", ""),
                                  advice.is_string() ? " " + advice.get<std::string>() : "")};
  }
  return {"ok", "No failure in the last 2 minutes is newer than the tunnel's latest SA."};
}

Finding check_recent_drops(const proto::TunnelTraffic& totals, std::size_t tunnel_count,
                           bool has_unrouted_packets, WallTime wall_time) {
  std::string_view status = "ok";
  std::vector<std::string> causes;
  std::vector<std::string> ended_causes;
  const std::int64_t oldest_ongoing_time =
      get_completeness_time(totals, tunnel_count, wall_time) - max_drop_gap / 1ms;
  for (const proto::DropCount& drop : totals.drops()) {
    const auto known =
        std::ranges::find(drop_explanations, drop.reason(), &DropExplanation::reason);
    const DropExplanation explanation =
        known != drop_explanations.end()
            ? *known
            : DropExplanation{"", "failed", "if it lasts, tell the operator"};
    const std::int64_t drop_time = totals.unix_milliseconds() - drop.age_seconds() * 1000L;
    if (drop_time < get_oldest_symptom_time(wall_time) || explanation.status == "ok") continue;
    const std::string cause = fmt::format(
        "{} ({}), last reported {} s ago", drop.reason(), explanation.text,
        std::max<std::int64_t>(wall_time.time_since_epoch() / 1ms - drop_time, 0) / 1000);
    const bool has_ended = drop_time < oldest_ongoing_time;
    (has_ended ? ended_causes : causes).push_back(cause);
    if (!has_ended && status != "failed") status = explanation.status;
  }
  std::string detail = causes.empty()
                           ? "No current drop shows a fault of the tunnel."
                           : fmt::format("Packets are dropped as {}.", fmt::join(causes, "; "));
  if (!ended_causes.empty())
    detail += fmt::format(" Earlier drops have ended: {}.", fmt::join(ended_causes, "; "));
  // Every network has such drops, if only of multicast packets.
  if (has_unrouted_packets)
    detail += " The network also sent packets to addresses to which no tunnel has a route.";
  return {status, std::move(detail)};
}

}  // namespace ipsecgw
