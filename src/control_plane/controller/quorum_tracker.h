#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Maintains context.commit_quorum_time and context.recovery_quorum_time. If a partition leaves one
// side with a recovery quorum, the other side has neither the store nor a commit quorum.
// models/session_quorum.pml checks that, and journal/session-quorums.md has the alternatives.
//
// All controllers are both. Otherwise:
//
//   commit quorum:    a front end, and most controllers or most nodes
//   recovery quorum:  the store, and all nodes, or all front ends, or at least half of the
//                     controllers with at least half of the nodes
//
// Both quorums count the expected nodes and front ends, so an evicted one counts until it is
// forgotten. The other side may have missed joins and drains, so a recovery quorum must hold for
// each set of expected nodes that it may have.
class QuorumTracker {
 public:
  // Controllers that have reconnected exchange their unstored records within this time.
  static constexpr Duration record_exchange_time = 1s;

  // controller_count is the configured number, live or not. context must outlive this object.
  QuorumTracker(ControllerContext& context, Duration failure_timeout, std::size_t controller_count);

  // controller must hear this one too.
  void record_controller_contact(const IncarnationId& controller);
  void record_node_contact(const std::string& name);
  void record_frontend_contact(const std::string& name);
  // The mirror had every write of the store from before store_time.
  void update_quorum_times(TimePoint store_time);

 private:
  // The contact with one kind of quorum. After an interruption, the other side's records may still
  // be on their way, so the contact counts again only after a delay.
  struct Contact {
    TimePoint latest_time = TimePoint::min();
    TimePoint delay_end_time = TimePoint::min();
  };

  struct VoterSet {
    std::vector<std::string> node_names;
    TimePoint end_time = TimePoint::max();  // When the mirror's expected nodes changed.
  };

  void update_voter_sets();
  // Returns time, or TimePoint::min() until delay has passed since the last interruption.
  [[nodiscard]] TimePoint advance_contact(Contact& contact, TimePoint time, Duration delay) const;
  [[nodiscard]] std::vector<TimePoint> list_controller_times() const;
  [[nodiscard]] std::vector<TimePoint> list_node_times(const VoterSet& voters) const;
  // half_controllers_time is the latest time since which half of the controllers were heard.
  [[nodiscard]] TimePoint find_node_recovery_time(TimePoint half_controllers_time) const;
  [[nodiscard]] std::vector<TimePoint> list_frontend_times() const;

  ControllerContext& context_;
  Duration interruption_timeout_;
  Duration reconnection_timeout_;
  std::size_t controller_count_;
  std::map<IncarnationId, TimePoint> controller_times_;
  absl::flat_hash_map<std::string, TimePoint> node_times_;
  absl::flat_hash_map<std::string, TimePoint> frontend_times_;
  // The last is current. An earlier one remains until a recovery quorum is heard after its
  // end_time, so a side cannot get a quorum by adding or draining nodes.
  std::vector<VoterSet> voter_sets_{1};
  Contact all_controllers_;
  Contact commit_members_;
  Contact recovery_members_;
};

}  // namespace ipsecgw
