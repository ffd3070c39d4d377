#include "control_plane/api/redundancy_reporter.h"

#include <set>

#include "control_plane/store/lost_members.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

RedundancyReporter::RedundancyReporter(
    const ClusterState& state,
    std::reference_wrapper<const std::size_t> configured_controller_count)
    : state_(state), configured_controller_count_(configured_controller_count) {
  subscription_ = state.assignments.watch_entries(
      [this](TunnelIndex /*index*/, const auto* previous, const auto* current) {
        if (current != nullptr) ++tunnel_counts_[to_owner_id(current->record.fallback().owner())];
        if (previous == nullptr) return;
        const OwnerId fallback = to_owner_id(previous->record.fallback().owner());
        if (--tunnel_counts_[fallback] == 0) tunnel_counts_.erase(fallback);
      });
}

std::vector<std::string> RedundancyReporter::list_losses(std::size_t live_controller_count) const {
  std::vector<std::string> losses;
  if (live_controller_count < configured_controller_count_) {
    losses.push_back(fmt::format("only {} of {} controllers are live", live_controller_count,
                                 configured_controller_count_));
  }
  for (const auto& [name, record] : list_lost_frontends(state_)) {
    losses.push_back(fmt::format("front end '{}' is lost", name));
  }
  std::set<std::string_view> active_names;
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (state_.is_owner_active(owner)) active_names.insert(entry.record.node().name());
  }
  for (const auto& [name, entry] : state_.expected_nodes.get_entries()) {
    if (!entry.record.is_awaited() || active_names.contains(name)) continue;
    losses.push_back(fmt::format(
        "node '{0}' has not returned since its undrain; start it, or run `cluster forget {0}`",
        name));
  }
  std::size_t unprotected_count = 0;
  for (const auto& [fallback, tunnel_count] : tunnel_counts_) {
    if (!state_.is_owner_active(fallback)) unprotected_count += tunnel_count;
  }
  if (unprotected_count > 0) {
    losses.push_back(fmt::format("no fallback node for {} of {} tunnels", unprotected_count,
                                 state_.assignments.get_entries().size()));
  }
  if (const proto::FreeCapacityRecord* record = state_.free_capacity.find_record("")) {
    losses.insert(losses.end(), record->reserve_shortages().begin(),
                  record->reserve_shortages().end());
  }
  return losses;
}

}  // namespace ipsecgw
