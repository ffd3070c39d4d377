#include "simulator/eviction_monitor.h"

#include <fmt/format.h>

namespace ipsecgw::simulator {

EvictionMonitor::EvictionMonitor(Cluster& cluster, std::vector<Processes> permitted_sets)
    : cluster_(cluster), permitted_sets_(std::move(permitted_sets)) {
  const auto handle_node = [this](const OwnerId& /*owner*/, const auto* previous,
                                  const auto* current) {
    if (previous == nullptr || current == nullptr) return;
    record_change(current->record.node().name(),
                  previous->record.state() == proto::OWNER_STATE_ACTIVE,
                  current->record.state() == proto::OWNER_STATE_ACTIVE);
  };
  const auto handle_frontend = [this](const IncarnationId& /*frontend*/, const auto* previous,
                                      const auto* current) {
    if (const auto* entry = current == nullptr ? previous : current) {
      record_change(entry->record.name(), previous != nullptr, current != nullptr);
    }
  };
  const ClusterState& state = cluster.store.get_state();
  subscriptions_ = {state.nodes.add_listener(handle_node),
                    state.frontends.add_listener(handle_frontend)};
}

bool EvictionMonitor::is_out_of_service(const Process& node) const {
  if (is_evicted(node)) return true;
  const ClusterState& state = cluster_.store.get_state();
  const proto::NodeSettingsRecord* settings = state.node_settings.find_record(node.get_name());
  return settings != nullptr && settings->is_lossy() &&
         std::ranges::none_of(state.placements.get_entries(), [&](const auto& entry) {
           const proto::PlacementRecord& placement = entry.second.record;
           return cluster_.find_node(placement.worker()) == &node || !placement.is_active();
         });
}

void EvictionMonitor::record_change(const std::string& name, bool was_member, bool is_member) {
  if (is_member) evicted_names_.erase(name);
  if (is_member || !was_member) return;
  std::erase_if(permitted_sets_, [&](const Processes& processes) {
    return std::ranges::count(processes, name, &Process::get_name) == 0;
  });
  if (permitted_sets_.empty()) {
    cluster_.trace.report_violation("Eviction", "{} is evicted without need, after [{}]", name,
                                    fmt::join(evicted_names_, ", "));
  }
  evicted_names_.insert(name);
}

}  // namespace ipsecgw::simulator
