// How a store member starts when the other members have no quorum from which it could copy.
//
// A disk cannot show that it is old, and Raft lets an old disk elect a leader that lacks
// acknowledged writes. So the members first compare their logs, and only a bare majority of the
// newest log's voters starts, with that log in it. A leader then needs the vote of each, so it has
// that log. Logs of different etcd clusters are never compared. If that majority elects no leader,
// as with one slow disk, a further member starts if every majority still has the newest log.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/store_admin.pb.h"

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
  // Of a running member, only cluster_id is known, except in plan_further_start().
  proto::StoreDisk disk;
  // These are known in standby only.
  bool is_bootstrapping = false;
  bool is_disk_full = false;
  bool is_rebuilding = false;
  std::uint64_t proposed_token = 0;
  std::uint64_t bootstrap_token = 0;
};

enum class StartAction {
  wait,
  wait_for_operator,
  announce_bootstrap,  // Wait with is_bootstrapping set. Every other action clears it.
  announce_damage,     // Wait with disk.is_suspect set, which lasts until the disk is read again.
  start,               // Run etcd on the disk as it is.
  start_alone,         // Discard every SA, and run etcd as a cluster of one that the others join.
};

struct StartPlan {
  StartAction action = StartAction::wait;
  std::string wait_reason;
  // With announce_bootstrap, the token from which etcd derives the new cluster's ID.
  std::uint64_t bootstrap_token = 0;
  proto::StoreGeneration replaced_generation;  // With start_alone, the latest that is known.
};

// Whether etcd can start on disk, and is a voter by the log on it.
[[nodiscard]] bool can_vote(const proto::StoreDisk& disk);

// local is in standby.
[[nodiscard]] StartPlan plan_start(const MemberObservation& local,
                                   const std::vector<MemberObservation>& others);

// For a member that plan_start() lets wait, although the running members stay without a quorum. The
// disk of each of those is from a LogReport, if it has sent one since local's etcd ended. Returns
// nullopt if that says nothing new.
[[nodiscard]] std::optional<StartPlan> plan_further_start(
    const MemberObservation& local, const std::vector<MemberObservation>& others);

}  // namespace ipsecgw
