#pragma once

#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

// Bounds the audit log. It deletes the oldest entries of each tenant whose tokens have written more
// than their share, and only then the oldest records.
class AuditTrimmer {
 public:
  // Every controller holds the log in memory, at about 300 bytes an entry.
  static constexpr std::size_t retained_entry_count = 100'000;
  // The log grows by this much between deletions, so that these share transactions.
  static constexpr std::size_t slack_entry_count = 1000;
  static constexpr std::size_t tenant_share_entry_count = 10'000;

  AuditTrimmer(const ClusterState& state, CommitQueue& commits);
  AuditTrimmer(const AuditTrimmer&) = delete;
  AuditTrimmer& operator=(const AuditTrimmer&) = delete;

 private:
  void trim_log();
  void replace_record(std::uint32_t key, const proto::AuditRecord& record);

  const ClusterState& state_;
  CommitQueue& commits_;
  std::size_t entry_count_ = 0;
  std::size_t pending_write_count_ = 0;
  Subscription subscription_;
};

}  // namespace ipsecgw
