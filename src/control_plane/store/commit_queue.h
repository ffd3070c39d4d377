// The write-behind queue between the scheduler's in-memory model and the store.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <optional>

#include "control_plane/store/controller_context.h"
#include "proto/admin.pb.h"

namespace ipsecgw {

// Consecutive creations commute, and so do consecutive reassignments: any subset of them leaves the
// store valid. Every other pair of changes is stored in order. A change that releases nothing on
// which a later creation could rely counts as a creation.
enum class ChangeKind { creation, reassignment, serial };

// The atomic effect of one decision.
struct Change {
  ChangeKind kind = ChangeKind::serial;
  std::string parent_key;  // Queued writes of this key, and of its own keys, are stored first.
  // Only its writes count. The decision was made on the model, which is ahead of the mirror.
  Transaction transaction;
  std::optional<proto::AdminResponse> response;
  std::optional<proto::AuditEntry> audit_entry;
};

// Packs changes into transactions, and repeats each until its outcome is known. The scheduler is
// the only writer of these keys, so a transaction has just two conditions: the lease, and the
// revision of the SchedulerCommitRecord that it overwrites. A conflict therefore means that an
// earlier copy was applied, or that the lease is lost and nothing more will be.
class CommitQueue {
 public:
  static constexpr std::uint32_t commit_record_count = 16'384;
  // A transaction also writes its SchedulerCommitRecord and its AuditRecord.
  static constexpr std::size_t max_write_count = Transaction::max_operation_count - 2;

  CommitQueue(ControllerContext& context, Lease lease);

  // change has at most max_write_count writes.
  void enqueue_change(Change change);

  // If false, the mirror has the last write of store_key.
  [[nodiscard]] bool has_queued_write(const std::string& store_key) const {
    return queued_write_counts_.contains(store_key);
  }
  // Those that are not yet stored, whether sent or not.
  [[nodiscard]] std::size_t count_batches() const { return batches_.size(); }

 private:
  struct Batch {
    ChangeKind kind = ChangeKind::serial;
    Transaction transaction;
    proto::SchedulerCommitRecord record;
    proto::AuditRecord audit_record;
    std::size_t byte_count = 0;
    bool is_sent = false;
    bool is_complete = false;
  };

  [[nodiscard]] bool can_extend_last_batch(const Change& change) const;
  void send_ready_batches();
  void add_commit_record(Batch& batch);
  void commit_batch(std::list<Batch>::iterator batch);
  void remove_complete_batches();

  ControllerContext& context_;
  Lease lease_;
  std::uint64_t last_sequence_number_ = 0;
  std::uint32_t last_audit_key_ = 0;
  std::list<Batch> batches_;  // Oldest first. Those that are sent precede the others.
  absl::flat_hash_map<std::string, std::size_t> queued_write_counts_;
  Timer send_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
