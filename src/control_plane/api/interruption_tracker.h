#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Counts the connected tunnels that carry no traffic because their node has failed. Such a tunnel
// needs another node and, if its counters are lost, a new child SA.
class InterruptionTracker {
 public:
  // The tunnels that only await their peers stop counting once no tunnel has advanced for this
  // long. It covers two retransmissions.
  static constexpr Duration peer_timeout = 5s;

  // The references must outlive this object.
  InterruptionTracker(EventLoop& loop, const ClusterState& state);

  [[nodiscard]] std::size_t count_tunnels() const;

 private:
  // Removing a child SA takes one write of the session, and requesting its replacement another.
  // Further writes without a child SA are refusals, which are no progress.
  static constexpr int max_progress_write_count = 2;

  void handle_session_change(TunnelIndex index);
  void update_owner(TunnelIndex index);
  [[nodiscard]] std::size_t count_unplaced_tunnels() const;
  void expire_childless_tunnels();

  EventLoop& loop_;
  const ClusterState& state_;
  // Where each tunnel with a child SA was last activated.
  absl::flat_hash_map<TunnelIndex, OwnerId> owners_;
  absl::flat_hash_map<OwnerId, std::size_t> tunnel_counts_;
  absl::flat_hash_map<TunnelIndex, int> childless_write_counts_;
  TimePoint last_progress_time_;
  std::vector<Subscription> subscriptions_;
  Timer expiry_timer_{loop_};
};

}  // namespace ipsecgw
