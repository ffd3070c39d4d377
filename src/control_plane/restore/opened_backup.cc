#include "control_plane/restore/opened_backup.h"

#include <algorithm>

#include "control_plane/store/reencryption.h"

namespace ipsecgw {
namespace {

Expected<std::unique_ptr<ClusterState>> load_backup(const proto::Backup& backup) {
  StoreUpdate update;
  for (const proto::Backup::Record& record : backup.records()) {
    ++update.revision;
    update.events.push_back({record.key(), record.value(), update.revision, update.revision});
  }
  auto state = std::make_unique<ClusterState>();
  RETURN_IF_ERROR(state->apply_update(update));
  return state;
}

bool has_audit_entry(const proto::AuditRecord& record, const proto::AuditEntry& entry) {
  return std::ranges::any_of(record.entries(), [&](const proto::AuditEntry& other) {
    return other.unix_milliseconds() == entry.unix_milliseconds() &&
           other.operation() == entry.operation() && other.resource() == entry.resource();
  });
}

}  // namespace

Expected<OpenedBackup> open_backup(proto::Backup backup, const ClusterState& stored,
                                   const SecretBytes& key_versions) {
  ASSIGN_OR_RETURN(RestoreKeys keys, select_restore_keys(backup.cluster(), stored, key_versions));
  ASSIGN_OR_RETURN(const auto original, load_backup(backup));
  std::map<std::string, std::optional<std::string>> replacements;
  SecureRandom random;
  for (Transaction& transaction : plan_reencryption(*original, keys.master_key, random)) {
    for (StoreWrite& write : transaction.writes) replacements[write.key] = std::move(write.value);
  }
  for (const auto& [index, entry] : original->tunnels.get_entries()) {
    if (!entry.is_damaged && (entry.record.is_deleted() || entry.record.has_remote_session())) {
      replacements[original->tunnels.get_condition(index).key] = std::nullopt;
      replacements[original->assignments.get_condition(index).key] = std::nullopt;
      replacements[original->reconnections.get_condition(index).key] = std::nullopt;
    }
  }
  for (proto::Backup::Record& record : std::exchange(*backup.mutable_records(), {})) {
    if (const auto entry = replacements.find(record.key()); entry != replacements.end()) {
      if (!entry->second) continue;
      record.set_value(*entry->second);
    }
    *backup.add_records() = std::move(record);
  }
  ASSIGN_OR_RETURN(auto state, load_backup(backup));
  return OpenedBackup{std::move(backup), std::move(state), keys};
}

// Keys increase. A store that lacks a change has not reached its key, or has used that for another.
// Trimming deletes a record, or some of its entries.
bool is_continuation(const ClusterState& backup, const ClusterState& stored) {
  const auto& saved_records = backup.audit_log.get_entries();
  const auto& stored_records = stored.audit_log.get_entries();
  if (saved_records.empty()) return !stored_records.empty();
  const auto& [last_key, last_record] = *saved_records.rbegin();
  if (stored.audit_log.get_damaged_keys().contains(last_key)) return true;
  const auto next = stored_records.lower_bound(last_key);
  if (next == stored_records.end()) return false;
  return next->first > last_key ||
         std::ranges::all_of(next->second.record.entries(),
                             [&record = last_record.record](const auto& entry) {
                               return has_audit_entry(record, entry);
                             });
}

}  // namespace ipsecgw
