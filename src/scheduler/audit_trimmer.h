#pragma once

#include "scheduler/commit_queue.h"

namespace ipsecgw {

// Deletes the oldest records of the audit log.
class AuditTrimmer {
 public:
  // Every controller holds the log in memory, at about 300 bytes an entry.
  static constexpr std::size_t retained_entry_count = 100'000;
  // The log grows by this much between deletions, so that these share transactions.
  static constexpr std::size_t slack_entry_count = 1000;

  AuditTrimmer(const ClusterState& state, CommitQueue& commits);
  AuditTrimmer(const AuditTrimmer&) = delete;
  AuditTrimmer& operator=(const AuditTrimmer&) = delete;

 private:
  void delete_oldest_records();

  const ClusterState& state_;
  CommitQueue& commits_;
  std::uint32_t first_retained_key_ = 0;
  std::size_t entry_count_ = 0;  // From that key on.
  Subscription subscription_;
};

}  // namespace ipsecgw
