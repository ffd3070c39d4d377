#include "control_plane/scheduler/retained_service_addresses.h"

namespace ipsecgw {

void RetainedServiceAddresses::release_expired_addresses(TimePoint current_time) {
  auto previous_deadlines = std::exchange(deadlines_, {});
  for (const auto& [vni, network] : state_.networks.get_entries()) {
    if (network.record.service_address().empty()) continue;
    const auto* endpoint = state_.endpoints.find_entry(vni);
    if (endpoint != nullptr && !endpoint->record.radius_servers().empty()) continue;
    const std::pair<Vni, Revision> key{vni, endpoint != nullptr ? endpoint->mod_revision : 0};
    const TimePoint deadline =
        previous_deadlines.try_emplace(key, current_time + retention).first->second;
    if (current_time < deadline) {
      deadlines_.emplace(key, deadline);
    } else if (std::optional<Change> change = resources_.release_service_address(
                   {network.record.tenant(), network.record.name()})) {
      commits_.enqueue_change(std::move(*change));
    }
  }
}

}  // namespace ipsecgw
