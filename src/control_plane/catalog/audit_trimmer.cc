#include "control_plane/catalog/audit_trimmer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>

namespace ipsecgw {

AuditTrimmer::AuditTrimmer(const ClusterState& state, CommitQueue& commits)
    : state_(state), commits_(commits) {
  subscription_ = state.audit_log.watch_entries(
      [this](std::uint32_t /*key*/, const auto* previous, const auto* current) {
        if (current != nullptr) entry_count_ += current->record.entries_size();
        if (previous != nullptr) {
          entry_count_ -= previous->record.entries_size();
          if (pending_write_count_ > 0) --pending_write_count_;
        }
        if (pending_write_count_ == 0 && entry_count_ > retained_entry_count + slack_entry_count) {
          trim_log();
        }
      });
}

void AuditTrimmer::trim_log() {
  const auto& records = state_.audit_log.get_entries();
  absl::flat_hash_map<std::string_view, std::size_t> tenant_counts;
  std::size_t above_share_count = 0;
  for (const auto& [key, stored] : records) {
    for (const proto::AuditEntry& entry : stored.record.entries()) {
      if (!entry.is_operator() && ++tenant_counts[entry.tenant()] > tenant_share_entry_count) {
        ++above_share_count;
      }
    }
  }
  const std::size_t excess_count = entry_count_ - retained_entry_count;
  above_share_count = std::min(above_share_count, excess_count);
  std::size_t oldest_count = excess_count - above_share_count;
  for (auto stored = records.begin();
       stored != records.end() && above_share_count + oldest_count > 0; ++stored) {
    const proto::AuditRecord& record = stored->second.record;
    proto::AuditRecord remainder;
    for (const proto::AuditEntry& entry : record.entries()) {
      const bool is_above_share =
          !entry.is_operator() && tenant_counts[entry.tenant()]-- > tenant_share_entry_count;
      if (is_above_share && above_share_count > 0) {
        --above_share_count;
      } else if (oldest_count > 0) {
        --oldest_count;
      } else {
        *remainder.add_entries() = entry;
      }
    }
    if (remainder.entries_size() < record.entries_size()) replace_record(stored->first, remainder);
  }
}

void AuditTrimmer::replace_record(std::uint32_t key, const proto::AuditRecord& record) {
  // It commutes with any change. A bulk load is what fills the log fastest.
  Change change{.kind = ChangeKind::creation};
  if (record.entries().empty()) {
    state_.audit_log.add_delete(change.transaction, key);
  } else {
    state_.audit_log.add_put(change.transaction, key, record);
  }
  ++pending_write_count_;
  commits_.enqueue_change(std::move(change));
}

}  // namespace ipsecgw
