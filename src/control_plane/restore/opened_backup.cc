#include "control_plane/restore/opened_backup.h"

#include <algorithm>
#include <set>

#include "control_plane/store/reencryption.h"

namespace ipsecgw {
namespace {

void append_events(proto::Backup chunk, StoreUpdate& update) {
  for (proto::Backup::Record& record : *chunk.mutable_records()) {
    ++update.revision;
    update.events.push_back(
        {record.key(), std::move(*record.mutable_value()), update.revision, update.revision});
  }
}

Expected<std::unique_ptr<ClusterState>> make_state(const StoreUpdate& update) {
  auto state = std::make_unique<ClusterState>();
  RETURN_IF_ERROR(state->apply_update(update));
  return state;
}

Expected<std::unique_ptr<ClusterState>> load_chunk(proto::Backup chunk) {
  StoreUpdate update;
  append_events(std::move(chunk), update);
  return make_state(update);
}

// What a first pass learns about a backup.
struct BackupSurvey {
  Expected<void> add_chunk(proto::Backup chunk) {
    ASSIGN_OR_RETURN(const auto state, load_chunk(chunk));
    has_tenant_or_token |= ipsecgw::has_tenant_or_token(*state);
    for (const auto& [index, entry] : state->tunnels.get_entries()) {
      if (!entry.is_damaged && (entry.record.is_deleted() || entry.record.has_remote_session())) {
        omitted_keys.insert({state->tunnels.get_condition(index).key,
                             state->assignments.get_condition(index).key,
                             state->reconnections.get_condition(index).key});
      }
    }
    const auto keep_last_record = [&](const auto& keys) {
      if (keys.empty()) return;
      const std::string key = state->audit_log.get_condition(keys.rbegin()->first).key;
      for (const proto::Backup::Record& record : chunk.records()) {
        if (record.key() == key) *audit_tail.add_records() = record;
      }
    };
    keep_last_record(state->audit_log.get_entries());
    keep_last_record(state->audit_log.get_damaged_keys());
    return {};
  }

  bool has_tenant_or_token = false;
  std::set<std::string> omitted_keys;
  proto::Backup audit_tail;
};

Expected<proto::Backup> convert_chunk(proto::Backup chunk, const MasterKey& master_key,
                                      const std::set<std::string>& omitted_keys) {
  ASSIGN_OR_RETURN(const auto state, load_chunk(chunk));
  std::map<std::string, std::string> reencrypted_values;
  SecureRandom random;
  for (const Transaction& transaction : plan_reencryption(*state, master_key, random)) {
    for (const StoreWrite& write : transaction.writes) {
      reencrypted_values[write.key] = write.value.value_or("");
    }
  }
  proto::Backup converted;
  for (proto::Backup::Record& record : *chunk.mutable_records()) {
    if (omitted_keys.contains(record.key())) continue;
    if (auto entry = reencrypted_values.extract(record.key())) record.set_value(entry.mapped());
    *converted.add_records() = std::move(record);
  }
  return converted;
}

bool has_audit_entry(const proto::AuditRecord& record, const proto::AuditEntry& entry) {
  return std::ranges::any_of(record.entries(), [&](const proto::AuditEntry& other) {
    return other.unix_milliseconds() == entry.unix_milliseconds() &&
           other.operation() == entry.operation() && other.resource() == entry.resource();
  });
}

}  // namespace

Expected<OpenedBackup> open_backup(const BackupStream& backup, const ClusterState& stored,
                                   const SecretBytes& key_versions) {
  ASSIGN_OR_RETURN(const RestoreKeys keys,
                   select_restore_keys(backup.header.cluster(), stored, key_versions));
  const auto survey = std::make_shared<BackupSurvey>();
  RETURN_IF_ERROR(backup.visit_chunks(std::bind_front(&BackupSurvey::add_chunk, survey)));
  ASSIGN_OR_RETURN(auto audit_tail, load_chunk(std::move(survey->audit_tail)));
  const auto visit_chunks = [backup, keys, survey](const BackupChunkVisitor& visit_chunk) {
    return backup.visit_chunks([&](proto::Backup chunk) {
      return convert_chunk(std::move(chunk), keys.master_key, survey->omitted_keys)
          .and_then(visit_chunk);
    });
  };
  return OpenedBackup{
      {backup.header, visit_chunks}, keys, survey->has_tenant_or_token, std::move(audit_tail)};
}

Expected<LoadedBackup> load_backup(const OpenedBackup& backup) {
  StoreUpdate update;
  RETURN_IF_ERROR(backup.stream.visit_chunks([&](proto::Backup chunk) {
    append_events(std::move(chunk), update);
    return Expected<void>();
  }));
  ASSIGN_OR_RETURN(auto state, make_state(update));
  return LoadedBackup{backup.stream.header.revision(), std::move(state), backup.keys};
}

bool has_tenant_or_token(const ClusterState& state) {
  return !state.tenants.get_entries().empty() || !state.tokens.get_entries().empty();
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
