// Runs WeekTraffic through the production scheduler on virtual time. The store, the shards, the
// nodes and the provisioner are simulated, and there are no packets. Another controller becomes the
// scheduler each midnight.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control_plane/placement/pool_options.h"
#include "replay/daily_profile.h"

namespace ipsecgw::replay {

struct ReplayOptions {
  std::size_t tunnel_count = 60'000;
  Duration duration = 7 * 24h;
  Duration step = 5min;       // Between load summaries.
  Duration ramp_step = 5min;  // Replaces a longer step while the load rises in the morning.
  Duration start_delay = 3min;
  double committed_share = 0.2;  // Of the peak load.
  RampOptions ramps;
  // For half an hour from this time, every tunnel sends at least its commitment.
  std::optional<Duration> surge_time;
  PoolOptions pool;  // The replay sets max_node_count and evaluation_interval.
  std::uint64_t seed = 1;
};

struct Sample {
  Duration time{};
  Duration duration{};
  double load = 0;                      // In nodes.
  double excess_load = 0;               // The part above the capacity of its worker.
  double committed_delivery_ratio = 1;  // On the worst worker.
  std::size_t machine_count = 0;        // Includes those that are starting or draining.
  std::size_t lower_bound_node_count = 0;
};

struct ReplayResult {
  std::vector<Sample> samples;
  std::size_t tenant_count = 0;
  std::size_t move_count = 0;
  std::size_t start_count = 0;
  // Tunnels on a node when it stopped, and workers that lack their reserve at the end.
  std::size_t violation_count = 0;
};

[[nodiscard]] ReplayResult run_replay(const ReplayOptions& options);

// Returns the figures that docs/results.md reports, by name.
[[nodiscard]] std::map<std::string, double> compute_figures(const ReplayResult& result);

}  // namespace ipsecgw::replay
