#include "scheduler/audit_trimmer.h"

namespace ipsecgw {

AuditTrimmer::AuditTrimmer(const ClusterState& state, CommitQueue& commits)
    : state_(state), commits_(commits) {
  subscription_ = state.audit_log.watch_entries(
      [this](std::uint32_t /*key*/, const auto* /*previous*/, const auto* current) {
        if (current == nullptr) return;
        entry_count_ += current->record.entries_size();
        if (entry_count_ > retained_entry_count + slack_entry_count) delete_oldest_records();
      });
}

void AuditTrimmer::delete_oldest_records() {
  const auto& records = state_.audit_log.get_entries();
  for (auto record = records.lower_bound(first_retained_key_); record != records.end(); ++record) {
    const std::size_t size = record->second.record.entries_size();
    if (entry_count_ - size < retained_entry_count) return;
    entry_count_ -= size;
    first_retained_key_ = record->first + 1;
    // It commutes with any change. A bulk load is what fills the log fastest.
    Change change{.kind = ChangeKind::creation};
    state_.audit_log.add_delete(change.transaction, record->first);
    commits_.enqueue_change(std::move(change));
  }
}

}  // namespace ipsecgw
