#include "control_plane/store/feature_level.h"

namespace ipsecgw {

std::uint32_t get_feature_level(const ClusterState& state) {
  std::uint32_t level = program_feature_level;
  for (const auto& [index, lease] : state.leases.get_entries()) {
    level = std::min(level, lease.record.feature_level());
  }
  for (const auto& [incarnation, frontend] : state.frontends.get_entries()) {
    level = std::min(level, frontend.record.feature_level());
  }
  for (const auto& [owner, node] : state.nodes.get_entries()) {
    if (node.record.state() > proto::OWNER_STATE_ACTIVE) continue;
    level = std::min(level, node.record.node().feature_level());
  }
  return level;
}

}  // namespace ipsecgw
