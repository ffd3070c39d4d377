#include "control_plane/scheduler/deleted_tunnels.h"

#include "control_plane/store/traffic_records.h"
#include "control_plane/store/tunnel_names.h"

namespace ipsecgw {

DeletedTunnels::DeletedTunnels(EventLoop& loop, const ClusterState& state)
    : loop_(loop), state_(state) {
  subscription_ = state.tunnels.add_listener(
      [this, &state](TunnelIndex index, const auto* previous, const auto* /*current*/) {
        if (previous != nullptr && find_tunnel(state, index, previous->record.uid()) == nullptr) {
          retain_names(previous->record);
        }
      });
}

const proto::TunnelRecord* DeletedTunnels::find_names(std::uint64_t uid) const {
  const auto entry = tunnels_by_uid_.find(uid);
  return entry == tunnels_by_uid_.end() ? state_.deleted_tunnels.find_record(std::to_string(uid))
                                        : &entry->second;
}

void DeletedTunnels::retain_names(const proto::TunnelRecord& tunnel) {
  tunnels_by_uid_[tunnel.uid()] = copy_tunnel_names(tunnel);
  loop_.post_delayed_task(
      retention, scope_.bind_callback([this, uid = tunnel.uid()] { tunnels_by_uid_.erase(uid); }));
}

}  // namespace ipsecgw
