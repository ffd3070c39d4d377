// All that a controller does for a tunnel with a standby during the tunnel's outage.
#pragma once

#include <absl/container/btree_map.h>

#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// Sends the acquires that a failure record implies, with the witnesses to ask and without keys. It
// reads a dense index of the mirror, because looking up each tunnel's records takes ten times as
// long. Each command is sent once. TunnelPlacement repeats one that has no effect.
class StandbyActivator {
 public:
  // services must outlive this object.
  explicit StandbyActivator(ShardServices& services);

  // Whether the tunnel is stored as placed on owner, with a standby whose own owner is active.
  [[nodiscard]] bool has_standby(const OwnerId& owner, TunnelIndex index) const;

  // Covers the tunnels of owner whose shard has a lease in leases. Does nothing unless owner
  // activates standbys and its ledger is not lost. Must not be called from a table listener.
  void activate_standbys(const OwnerId& owner, const std::array<const Lease*, shard_count>& leases);

 private:
  struct Entry {
    WorkerIndex worker_index = 0;
    WorkerId standby;
    Epoch standby_epoch = 0;
    std::uint64_t sa_set_version = 0;
  };

  void update_entry(TunnelIndex index);

  ShardServices& services_;
  const ClusterState& state_;
  absl::btree_map<std::pair<OwnerId, TunnelIndex>, Entry> entries_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
