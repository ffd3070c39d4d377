// The Raft state in the files of an etcd that is not running.
#pragma once

#include <compare>
#include <filesystem>
#include <set>

#include "shared/common/error.h"

namespace ipsecgw {

// The last entry of a Raft log. The order is that of Raft's elections: of several logs of one
// cluster, the greatest has every committed entry that any of them has.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  [[nodiscard]] bool is_empty() const { return index == 0; }
  auto operator<=>(const LogPosition&) const = default;
};

struct RaftLog {
  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  LogPosition position;
  std::uint64_t commit_index = 0;
  std::uint64_t snapshot_index = 0;  // Of the snapshot from which etcd would start.
  std::set<std::uint64_t> committed_voters;
  std::set<std::uint64_t> latest_voters;
  // The last membership change is one of --force-new-cluster, which also discards entries.
  bool is_forced = false;
  // Why etcd would refuse the log. The other fields then describe the part before the damage.
  std::string damage;
};

// An absent log is empty, and a torn write ends it.
[[nodiscard]] RaftLog read_raft_log(const std::filesystem::path& member_directory);

// Raises the stored commit index to the end of the log. It lags behind acknowledged writes, and
// --force-new-cluster discards the entries above it. The member must never rejoin its cluster.
[[nodiscard]] Expected<void> commit_raft_log(const std::filesystem::path& member_directory);

}  // namespace ipsecgw
