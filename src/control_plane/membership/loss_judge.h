// Locates the loss that front ends measure on their links, at a node or at a front end.
//
// Loss seals nobody. A node is drained by planned moves, and a front end withdraws while nodes
// still take its packets. So a wrong verdict interrupts no tunnel, and one low threshold suffices.
//
// A link that a tenant's flood overloads looks like a faulty one, until its node is empty. So the
// nodes of one failure domain are drained and measured again before those of the next. If their
// loss ends, it has followed the traffic, and the nodes that have it by then keep their tunnels.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control_plane/membership/member_reports.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

class LossJudge {
 public:
  // Continues the drains that state records. The references must outlive this object.
  LossJudge(const ClusterState& state, const MemberReports& reports);

  // Call it at least once per heartbeat_interval.
  void update_verdicts();

  // Returns the names of the nodes that should be drained.
  [[nodiscard]] std::set<std::string> list_lossy_nodes() const;
  // They lose much more than a member of their group does. Some may not be members themselves.
  [[nodiscard]] const std::set<IncarnationId>& get_lossy_frontends() const {
    return lossy_frontends_;
  }

 private:
  // Times are those of reports_.liveness.
  struct LossyNode {
    int reporter_count = 0;  // Front ends for which its link is much worse than most.
    std::string failure_domain;
    bool is_referenced = false;
    OwnerId owner;
  };
  struct Drain {
    Duration report_time{};     // The latest at which its link was much worse than most.
    Duration reference_time{};  // The latest at which it had a tunnel.
    std::string failure_domain;
    OwnerId owner;  // Whose link was measured.
  };
  using LossyNodes = std::map<std::string, LossyNode>;

  void judge_frontends(std::size_t node_count);
  // Returns the nodes with a lossy link.
  [[nodiscard]] LossyNodes collect_lossy_nodes(std::size_t node_count) const;
  void end_drains(const LossyNodes& nodes);
  void start_drains(const LossyNodes& nodes);

  const ClusterState& state_;
  const MemberReports& reports_;
  const LivenessTimings& timings_;
  std::map<IncarnationId, Duration> frontend_start_times_;
  std::set<IncarnationId> lossy_frontends_;
  std::map<std::string, Duration> node_start_times_;
  std::map<std::string, Drain> drains_;
  std::set<std::string> overloaded_nodes_;
};

}  // namespace ipsecgw
