#include "control_plane/store_admin/restored_history.h"

#include <absl/algorithm/container.h>

#include "control_plane/catalog/audit_trimmer.h"
#include "control_plane/store/traffic_records.h"
#include "control_plane/store/tunnel_names.h"
#include "control_plane/store_admin/restored_usage.h"

namespace ipsecgw {
namespace {

using AuditKeys = std::set<std::uint32_t, std::greater<>>;

// A damaged record counts, so that no entry replaces it.
std::uint32_t get_last_audit_key(const ClusterState& state) {
  const auto get_last_key = [](const auto& map) { return map.empty() ? 0 : map.rbegin()->first; };
  return std::max(get_last_key(state.audit_log.get_entries()),
                  get_last_key(state.audit_log.get_damaged_keys()));
}

bool has_entry(const proto::AuditRecord& record, const proto::AuditEntry& entry) {
  return absl::c_any_of(record.entries(), [&](const auto& other) {
    return other.unix_milliseconds() == entry.unix_milliseconds() &&
           other.SerializeAsString() == entry.SerializeAsString();
  });
}

bool has_restore_entry(const ClusterState& state) {
  return absl::c_any_of(state.audit_log.get_entries(), [](const auto& stored) {
    return absl::c_any_of(stored.second.record.entries(),
                          [](const auto& entry) { return entry.operation() == "restore_backup"; });
  });
}

// The records form a ring. A store that has diverged from the backup has used its keys again.
void plan_commit_records(const ClusterState& backup, const ClusterState& stored,
                         HistoryPlan& plan) {
  for (const auto& [key, entry] : backup.scheduler_commits.get_entries()) {
    proto::SchedulerCommitRecord merged = entry.record;
    if (const auto* current = stored.scheduler_commits.find_record(key)) {
      if (current->sequence_number() > merged.sequence_number()) continue;
      std::set<std::string> request_ids;
      for (const auto& response : merged.responses()) {
        request_ids.insert(response.request_id().SerializeAsString());
      }
      for (const auto& response : current->responses()) {
        if (request_ids.contains(response.request_id().SerializeAsString())) continue;
        *merged.add_responses() = response;
      }
      if (merged.SerializeAsString() == current->SerializeAsString()) continue;
    }
    stored.scheduler_commits.add_put(plan.transactions.emplace_back(), key, merged);
  }
}

// Returns those of stored's keys whose entries backup has too. An earlier restore has moved them.
std::vector<std::uint32_t> list_copied_keys(const ClusterState& backup, const ClusterState& stored,
                                            const AuditKeys& keys) {
  std::set<std::string> saved_entries;
  for (const auto& [key, saved] : backup.audit_log.get_entries()) {
    for (const auto& entry : saved.record.entries())
      saved_entries.insert(entry.SerializeAsString());
  }
  std::vector<std::uint32_t> copied_keys;
  absl::c_copy_if(keys, std::back_inserter(copied_keys), [&](std::uint32_t key) {
    return absl::c_all_of(stored.audit_log.find_record(key)->entries(), [&](const auto& entry) {
      return saved_entries.contains(entry.SerializeAsString());
    });
  });
  return copied_keys;
}

// A store that has started empty uses the backup's keys again, so its records move behind them.
void plan_audit_log(const ClusterState& backup, const ClusterState& stored, HistoryPlan& plan) {
  plan.last_audit_key = get_last_audit_key(stored);
  if (backup.audit_log.get_entries().empty()) return;
  const std::uint32_t last_saved_key = get_last_audit_key(backup);
  AuditKeys later_keys;
  std::size_t later_entry_count = 0;
  for (const auto& [key, entry] : stored.audit_log.get_entries()) {
    if (!is_later_record(backup, key, entry.record)) continue;
    later_keys.insert(key);
    later_entry_count += entry.record.entries_size();
  }
  // The log is full, and may no longer have the delete_tenant that hid an entry of the backup.
  if (later_entry_count >= AuditTrimmer::retained_entry_count) return;
  plan.last_audit_key = std::max(plan.last_audit_key, last_saved_key);
  std::uint32_t offset = 0;
  if (!later_keys.empty() && *later_keys.rbegin() <= last_saved_key) {
    offset = plan.last_audit_key;
    for (const std::uint32_t key : later_keys) {
      Transaction& move = plan.transactions.emplace_back();
      stored.audit_log.add_put(move, key + offset, *stored.audit_log.find_record(key));
      stored.audit_log.add_delete(move, key);
    }
    plan.last_audit_key = *later_keys.begin() + offset;
  }
  for (const auto& [key, entry] : backup.audit_log.get_entries()) {
    if (stored.audit_log.find_entry(key) != nullptr && !later_keys.contains(key)) continue;
    stored.audit_log.add_put(plan.transactions.emplace_back(), key, entry.record);
  }
  // This comes last, so that an interrupted restore has lost no entry.
  for (const std::uint32_t key : list_copied_keys(backup, stored, later_keys)) {
    stored.audit_log.add_delete(plan.transactions.emplace_back(), key + offset);
  }
}

}  // namespace

bool is_history_key(std::string_view store_key) {
  return absl::c_any_of(
      std::array{"audit_log", "deleted_tunnels", "imported_counts", "scheduler_commits", "traffic",
                 "usage", "usage_baselines", "usage_changes"},
      [&](const char* name) { return store_key.starts_with(get_table_prefix(name)); });
}

// Trimming removes only some entries of a record.
bool is_later_record(const ClusterState& backup, std::uint32_t key,
                     const proto::AuditRecord& record) {
  if (record.entries().empty()) return false;
  if (backup.audit_log.get_entries().empty()) return true;
  if (const proto::AuditRecord* saved = backup.audit_log.find_record(key)) {
    return !has_entry(*saved, *record.entries().rbegin());
  }
  const auto& last_entries = backup.audit_log.get_entries().rbegin()->second.record.entries();
  return key > get_last_audit_key(backup) || last_entries.empty() ||
         record.entries(0).unix_milliseconds() > last_entries.rbegin()->unix_milliseconds();
}

// If the store has only trimmed the backup's last entry, it has used none of the backup's keys
// again.
bool has_missed_changes(const ClusterState& backup, const ClusterState& stored) {
  if (backup.audit_log.get_entries().empty()) return false;
  const auto& [last_key, last_record] = *backup.audit_log.get_entries().rbegin();
  const auto& last_entries = last_record.record.entries();
  bool has_reused_key = false;
  for (const auto& [key, entry] : stored.audit_log.get_entries()) {
    if (!last_entries.empty() && has_entry(entry.record, *last_entries.rbegin())) return false;
    has_reused_key |=
        backup.audit_log.find_entry(key) != nullptr && is_later_record(backup, key, entry.record);
  }
  return has_reused_key || get_last_audit_key(stored) < last_key;
}

HistoryPlan plan_history(const proto::Backup& backup, const RecordSet& saved,
                         const RecordSet& stored, const RestoredTenants& tenants) {
  const bool is_new_store =
      !tenants.has_common_tenant() && !has_common_audit_record(saved.state, stored.state) &&
      has_missed_changes(saved.state, stored.state) && !has_restore_entry(stored.state);
  const ImportedCounts imported(backup, stored, is_new_store);
  HistoryPlan plan{imported.plan_source()};
  plan_audit_log(saved.state, stored.state, plan);
  absl::c_move(plan_usage(saved.state, stored.state, imported),
               std::back_inserter(plan.transactions));
  plan_commit_records(saved.state, stored.state, plan);
  return plan;
}

std::vector<Transaction> plan_tunnel_names(const ClusterState& stored,
                                           const ClusterState& restored) {
  std::vector<Transaction> transactions;
  for (const auto& [index, entry] : stored.tunnels.get_entries()) {
    if (entry.is_damaged || find_tunnel(restored, index, entry.record.uid()) != nullptr) continue;
    stored.deleted_tunnels.add_put(transactions.emplace_back(), std::to_string(entry.record.uid()),
                                   copy_tunnel_names(entry.record));
  }
  return transactions;
}

}  // namespace ipsecgw
