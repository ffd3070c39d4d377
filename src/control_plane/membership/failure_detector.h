// Adds hysteresis to the rule of reachability_graph.h.
//
// Reports of one fault arrive at different times, so a member outside the connected set is evicted
// only once one of its links has been broken for settle_time. A node whose failure the set confirms
// is evicted at once. An evicted process is held down until it reaches the set again.
// A wrong eviction costs a short outage and never a wrong result.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control_plane/membership/hold_down.h"
#include "control_plane/membership/member_graph.h"

namespace ipsecgw {

// The members to evict, each with the cause as text for the log.
struct Evictions {
  std::map<OwnerId, std::string> owners;
  std::map<IncarnationId, std::string> frontends;
};

class FailureDetector {
 public:
  // state and reports must outlive this object.
  FailureDetector(const ClusterState& state, const MemberReports& reports);

  // Also updates get_hold_down(). Call it at least once per heartbeat_interval.
  // Each of lossy_frontends is out for as long as its group has another front end.
  [[nodiscard]] Evictions select_evictions(const std::set<IncarnationId>& lossy_frontends);
  [[nodiscard]] const HoldDown& get_hold_down() const { return hold_down_; }

 private:
  struct Snapshot;
  using Report = std::pair<IncarnationId, OwnerId>;  // The reporter and the subject.

  void mark_degraded_domains(MemberGraph& graph);
  void record_report_times(const Snapshot& snapshot);
  void exclude_lossy_frontends(const Snapshot& snapshot, const std::set<IncarnationId>& frontends,
                               Evictions& evictions);
  void extend_hold_downs(const Snapshot& snapshot);
  void hold_down_unheard_owners(const Snapshot& snapshot);
  void add_eviction(const Snapshot& snapshot, std::size_t index, Evictions& evictions);

  [[nodiscard]] bool is_failure_confirmed(const Snapshot& snapshot, std::size_t index) const;
  [[nodiscard]] std::vector<bool> find_settled_members(const Snapshot& snapshot) const;
  [[nodiscard]] bool has_silence_settled(const Snapshot& snapshot, std::size_t index) const;
  [[nodiscard]] bool is_eviction_useful(const Snapshot& snapshot, std::size_t index) const;
  [[nodiscard]] Duration get_connected_duration(const IncarnationId& observer) const;

  const ClusterState& state_;
  const MemberReports& reports_;
  const LivenessMonitor& liveness_;
  const LivenessTimings& timings_;
  HoldDown hold_down_;
  // Times are those of liveness_.
  std::map<Report, Duration> report_start_times_;
  std::map<IncarnationId, Duration> cut_off_times_;  // The latest of each observer.
  std::map<std::string, Duration, std::less<>> domain_eviction_times_;  // Within settle_time only.
};

}  // namespace ipsecgw
