// How a store member starts when the other members have no quorum from which it could copy.
//
// A disk cannot show that it is old, and Raft lets an old disk elect a leader that lacks
// acknowledged writes. So the members first compare their logs, and only a bare majority starts,
// with the newest log in it. A leader then needs the vote of each, so it has that log.
#pragma once

#include <string>
#include <vector>

#include "control_plane/store_admin/log_position.h"

namespace ipsecgw {

enum class MemberPresence {
  absent,
  lost,     // The operator has given up its data.
  standby,  // It waits, and reports its disk.
  running,  // Its etcd has started.
};

struct MemberObservation {
  std::string name;
  MemberPresence presence = MemberPresence::absent;
  // These are known in standby only.
  LogPosition log_position;
  bool is_bootstrapping = false;
  bool is_disk_full = false;
};

enum class StartAction {
  wait,
  wait_for_operator,
  announce_bootstrap,  // Wait with is_bootstrapping set. Every other action clears it.
  start,               // Run etcd on the disk as it is.
  start_alone,         // Discard every SA, and run etcd as a cluster of one that the others join.
};

struct StartPlan {
  StartAction action = StartAction::wait;
  std::string wait_reason;
};

// local is in standby.
[[nodiscard]] StartPlan plan_start(const MemberObservation& local,
                                   const std::vector<MemberObservation>& others);

}  // namespace ipsecgw
