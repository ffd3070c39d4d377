// What a role's process shows to Prometheus, load balancers and systemd.
#pragma once

#include <optional>

#include "shared/common/event_loop.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

// Receives the reason why a check fails, or an empty string.
using CheckCallback = std::function<void(std::string problem)>;

struct ProcessProbes {
  // Runs on a thread of the server.
  std::function<std::vector<Metric>()> collect_metrics;
  // Runs on the event loop.
  std::function<void(const CheckCallback&)> check_readiness;
  // Each runs on the event loop, and has another thread run the task. The process is healthy while
  // tasks pass through all of them.
  std::vector<std::function<void(Task)>> threads;
};

// Serves GET /metrics, /healthz and /readyz on endpoint, if there is one. While the process is
// healthy, it also notifies the watchdog of a systemd service that has WatchdogSec. Both last until
// the result is destroyed.
[[nodiscard]] Expected<std::shared_ptr<void>> start_process_monitor(
    EventLoop& loop, const std::optional<Endpoint>& endpoint, ProcessProbes probes);

}  // namespace ipsecgw
