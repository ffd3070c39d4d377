#pragma once

#include <map>

#include "control_plane/store/cluster_state.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// The names of recently removed tunnels, for their last traffic reports. Every controller also
// keeps them in memory, because one of release 0.3.0 removes a tunnel without storing them.
class DeletedTunnels {
 public:
  // A tunnel's last report arrives within this time after the removal of its record.
  static constexpr Duration retention = 10min;

  DeletedTunnels(EventLoop& loop, const ClusterState& state);

  // Returns null if uid is unknown. The record has only the tunnel's identifiers and names.
  [[nodiscard]] const proto::TunnelRecord* find_names(std::uint64_t uid) const;

 private:
  void retain_names(const proto::TunnelRecord& tunnel);

  EventLoop& loop_;
  const ClusterState& state_;
  std::map<std::uint64_t, proto::TunnelRecord> tunnels_by_uid_;
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
