#include "scenario/reduction.h"

#include <cmath>

#include "shared/common/text.h"

namespace ipsecgw::scenario {
namespace {

// Enough for witnesses in other failure domains after a node's death and a drain.
constexpr std::uint32_t min_scaled_node_count = 8;
constexpr std::uint32_t min_scaled_frontend_count = 2;

// It raises no count.
void scale_count(std::uint32_t& count, double factor, std::uint32_t min_count = 1) {
  count = std::clamp(static_cast<std::uint32_t>(std::lround(count * factor)),
                     std::min(min_count, count), count);
}

void scale_count(std::optional<std::uint32_t>& count, double factor) {
  if (count) scale_count(*count, factor);
}

template <typename T>
void scale_action(T& action, double factor) {
  if constexpr (requires { action.tunnels; }) scale_count(action.tunnels.count, factor);
  if constexpr (requires { action.probed_tunnel_count; }) {
    scale_count(action.probed_tunnel_count, factor);
  }
  if constexpr (requires { action.processes; }) {
    if (action.processes.role == ProcessRole::node) scale_count(action.processes.count, factor);
  }
}

}  // namespace

void scale_scenario(Scenario& scenario, double factor) {
  LocalClusterOptions& cluster = scenario.cluster;
  scale_count(cluster.node_count, factor, min_scaled_node_count);
  scale_count(cluster.nodes_per_failure_domain, factor);
  scale_count(cluster.frontend_count, factor, min_scaled_frontend_count);
  scale_count(scenario.generator_thread_count, factor);
  for (TunnelGroup& group : scenario.groups) {
    scale_count(group.tunnel_count, factor);
    scale_count(group.tenant_count, factor);
    group.traffic.packets_per_second *= factor;
  }
  for (Event& event : scenario.events) {
    std::visit([factor](auto& action) { scale_action(action, factor); }, event.action);
  }
  for (FigureBound& bound : scenario.minimums) {
    if (bound.figure.ends_with("_count") || bound.figure.ends_with("packets_per_second")) {
      bound.value = std::floor(bound.value * factor);
    }
  }
}

Expected<void> skip_events(Scenario& scenario, std::string_view name) {
  bool has_match = false;
  for (Event& event : scenario.events) {
    if (equals_ignoring_case(event.name, name)) event.is_skipped = has_match = true;
  }
  if (has_match) return {};
  return make_error(ErrorCode::invalid_argument, "no event is named {}", quote_text(name));
}

}  // namespace ipsecgw::scenario
