// Measures failovers and moves from the changes of the store. Every controller sees every change,
// so each one has the figures of the whole cluster since its own start.
#pragma once

#include <map>
#include <set>

#include "control_plane/store/cluster_state.h"
#include "shared/common/event_loop.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

class RecoveryMeter {
 public:
  // The steps of the latest failover that have happened, by name:
  //   evicted      The node is marked failed.
  //   sealed       Its ledger is stored.
  //   acquired     The latest of its tunnels has a new target.
  //   activated    The latest of its tunnels is stored as active, after its packets have resumed.
  //   rewitnessed  No node has it as a witness.
  //   reassigned   No tunnel has it as its node or its fallback.
  using StepTimes = std::map<std::string, WallTime>;

  // Both arguments must outlive this object.
  RecoveryMeter(const EventLoop& loop, const ClusterState& state);

  [[nodiscard]] const StepTimes& get_step_times() const { return step_times_; }
  // By the name of the node or front end. The stop of a draining node does not count.
  [[nodiscard]] const std::map<std::string, std::uint64_t>& get_eviction_counts() const {
    return eviction_counts_;
  }
  // Counts the rekeys that were in progress at some revision between a planned move's acquire and
  // its activation. A rekey lasts from the write of the new child SA to the session's next write.
  [[nodiscard]] std::uint64_t get_overlapping_rekey_count() const {
    return overlapping_rekey_count_;
  }
  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  void handle_node_change(const proto::NodeRecord& previous, const proto::NodeRecord* current);
  void handle_placement_change(TunnelIndex index, const proto::PlacementRecord& previous,
                               const proto::PlacementRecord& current);
  void handle_session_change(TunnelIndex index, const Stored<proto::SessionRecord>* previous,
                             const Stored<proto::SessionRecord>* current);
  void count_overlap(TunnelIndex index);
  [[nodiscard]] bool is_failover(const proto::PlacementRecord& placement) const;
  void record_step(const std::string& name) { step_times_[name] = loop_.get_wall_time(); }

  const EventLoop& loop_;
  const ClusterState& state_;
  IncarnationId evicted_node_;
  StepTimes step_times_;
  std::map<std::string, std::uint64_t> eviction_counts_;
  std::set<TunnelIndex> rekeying_tunnels_;          // Whose rekey is not yet counted.
  std::map<TunnelIndex, WallTime> move_end_times_;  // Until the tunnel's session next changes.
  std::uint64_t overlapping_rekey_count_ = 0;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
