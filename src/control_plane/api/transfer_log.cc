#include "control_plane/api/transfer_log.h"

#include <algorithm>

#include "control_plane/api/fields/tunnel_status_fields.h"

namespace ipsecgw {
namespace {

// A copy that has fallen behind may show a failover together with the deletion of its source.
std::string get_node_name(const ClusterState& state, const OwnerId& owner) {
  const proto::NodeRecord* record = state.nodes.find_record(owner);
  return record == nullptr ? "unknown" : record->node().name();
}

}  // namespace

TransferLog::TransferLog(const ControllerContext& context)
    : context_(context),
      subscription_(context.state.placements.add_listener(
          [this](TunnelIndex index, const auto* previous, const auto* current) {
            if (previous == nullptr || current == nullptr) return;
            const auto source = find_activated_worker(&previous->record);
            const auto target = find_activated_worker(&current->record);
            if (source && target && source != target) {
              record_transfer(index, source->owner, target->owner);
            }
          })) {}

void TransferLog::record_transfer(TunnelIndex index, const OwnerId& source, const OwnerId& target) {
  const ClusterState& state = context_.state;
  const WallTime time = context_.loop.get_wall_time();
  const bool is_failover = !state.is_owner_active(source);
  auto group = std::find_if(groups_.begin(), groups_.end(), [&](const TransferGroup& other) {
    return other.source == source && other.is_failover == is_failover;
  });
  if (group == groups_.end() || time - group->last_time > max_group_gap) {
    if (groups_.size() == max_group_count) groups_.pop_back();
    const proto::TunnelRecord& tunnel = *state.tunnels.find_record(index);
    groups_.push_front({source, is_failover, get_node_name(state, source)});
    group = groups_.begin();
    if (!tunnel.has_remote_session()) group->first_tunnel = {tunnel.tenant(), tunnel.name()};
  }
  if (const auto [entry, is_new] = group->target_names.try_emplace(target); is_new) {
    entry->second = get_node_name(state, target);
  }
  ++group->tunnel_count;
  group->last_time = time;
}

}  // namespace ipsecgw
