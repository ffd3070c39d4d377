#include "control_plane/store_admin/restore_plan.h"

#include "control_plane/store/reencryption.h"
#include "control_plane/store_admin/repaired_records.h"
#include "control_plane/store_admin/restored_history.h"
#include "control_plane/store_admin/restored_master_key.h"
#include "control_plane/store_admin/restored_members.h"
#include "control_plane/store_admin/restored_tunnels.h"

namespace ipsecgw {
namespace {

RecordValues read_values(const proto::Backup& backup) {
  RecordValues values;
  for (const proto::Backup::Record& record : backup.records())
    values[record.key()] = record.value();
  return values;
}

bool is_configuration_key(std::string_view key) {
  return key != cluster_record_key && !is_history_key(key) && !is_member_key(key);
}

// A laptop's session ends with its SAs, and its user may since have been revoked.
RecordValues select_configuration(const RecordSet& backup) {
  RecordValues values;
  for (const auto& [key, value] : backup.values) {
    if (is_configuration_key(key)) values.emplace(key, value);
  }
  for (const auto& [index, entry] : backup.state.tunnels.get_entries()) {
    if (entry.is_damaged || (!entry.record.is_deleted() && !entry.record.has_remote_session())) {
      continue;
    }
    values.erase(backup.state.tunnels.get_condition(index).key);
    values.erase(backup.state.assignments.get_condition(index).key);
  }
  return values;
}

void reencrypt_secrets(const MasterKey& master_key, RecordSet& records) {
  SecureRandom random;
  for (const Transaction& transaction : plan_reencryption(records.state, master_key, random)) {
    for (const StoreWrite& write : transaction.writes) records.values[write.key] = *write.value;
  }
}

class WritePlanner {
 public:
  WritePlanner(const RecordSet& stored, WallTime time) : stored_(stored), time_(time) {}

  void add_transactions(std::vector<Transaction> transactions) {
    std::ranges::move(transactions, std::back_inserter(transactions_));
  }

  // Must precede the audit log and the tenants, after which a repeat keeps the stored authority.
  void put_gateway_authority(const RecordSet& restored) {
    const auto entry = restored.values.find(stored_.state.gateway_authority.get_prefix());
    if (entry != restored.values.end()) put_record(entry->first, entry->second);
  }

  void add_history(HistoryPlan history) {
    add_transactions(std::move(history.transactions));
    last_audit_key_ = history.last_audit_key;
  }

  // No prefix of the writes leaves a tenant with the resources of another one of the same name.
  // The writes of the tunnels must follow.
  void replace_configuration(const RecordSet& restored, const RestoredTenants& tenants) {
    add_transactions(plan_vni_retirement(stored_.state, restored.state, tenants));
    const std::string& tenant_prefix = stored_.state.tenants.get_prefix();
    for (const auto& [key, value] : stored_.values) {
      if (is_configuration_key(key) && !key.starts_with(tenant_prefix) &&
          !restored.values.contains(key)) {
        transactions_.emplace_back().writes.push_back({key, std::nullopt});
      }
    }
    for (const auto& [name, entry] : stored_.state.tenants.get_entries()) {
      const std::string key = tenant_prefix + name;
      const auto replacement = restored.values.find(key);
      if (replacement != restored.values.end() && !tenants.is_replaced(name)) continue;
      // The entry hides the tenant's audit log from the next one of its name.
      add_audit_entry("delete_tenant", name, "by a restore").writes.push_back({key, std::nullopt});
      if (replacement != restored.values.end()) {
        transactions_.back().writes.back().value = replacement->second;
      }
    }
    for (const bool is_tenant : {true, false}) {
      for (const auto& [key, value] : restored.values) {
        if (key.starts_with(tenant_prefix) != is_tenant) continue;
        if (key.starts_with(stored_.state.tunnels.get_prefix())) continue;
        if (key == stored_.state.gateway_authority.get_prefix()) continue;
        if (is_tenant && tenants.is_replaced(key.substr(tenant_prefix.size()))) continue;
        put_record(key, value);
      }
    }
  }

  Transaction& add_audit_entry(const std::string& operation, const std::string& tenant,
                               const std::string& details) {
    proto::AuditRecord record;
    proto::AuditEntry& entry = *record.add_entries();
    entry.set_unix_milliseconds(time_.time_since_epoch() / 1ms);
    entry.set_is_operator(true);
    entry.set_tenant(tenant);
    entry.set_operation(operation);
    entry.set_resource(tenant);
    entry.set_details(details);
    stored_.state.audit_log.add_put(transactions_.emplace_back(), ++last_audit_key_, record);
    return transactions_.back();
  }

  std::vector<Transaction> take_transactions() { return std::move(transactions_); }

 private:
  void put_record(const std::string& key, const std::string& value) {
    const auto current = stored_.values.find(key);
    if (current != stored_.values.end() && current->second == value) return;
    transactions_.emplace_back().writes.push_back({key, value});
  }

  const RecordSet& stored_;
  std::vector<Transaction> transactions_;
  std::uint32_t last_audit_key_ = 0;
  WallTime time_;
};

}  // namespace

Expected<RestorePlan> plan_restore(const proto::Backup& backup, RecordValues stored_values,
                                   std::span<const StoredKey> stored_keys,
                                   const RestoreOptions& options) {
  const RecordSet saved(read_values(backup));
  const RestoredTunnels tunnels(stored_values, stored_keys);
  const RecordSet stored(std::move(stored_values));
  ASSIGN_OR_RETURN(
      const RestoredMasterKey master_key,
      select_restored_master_key(backup.cluster(), stored.state, options.key_versions));
  std::set<std::string_view> later_keys;
  for (const auto& [key, create_revision] : stored_keys) {
    if (create_revision > backup.revision()) later_keys.insert(key);
  }
  const RestoredTenants tenants(saved.state, stored.state, later_keys);
  RecordValues values = select_configuration(saved);
  RETURN_IF_ERROR(apply_revocations(saved.state, stored.state, tenants, options.revived, values));
  keep_gateway_authority(saved.state, stored, master_key.key, options.revived, values);
  keep_repaired_records(saved.state, stored, tenants, values);
  RecordSet restored(std::move(values));
  RETURN_IF_ERROR(tenants.check_ownership(restored.state, master_key.key));
  reencrypt_secrets(master_key.key, restored);

  WritePlanner planner(stored, options.time);
  planner.add_transactions(plan_missing_members(saved, stored, tenants));
  planner.put_gateway_authority(restored);
  planner.add_history(plan_history(backup, saved, stored, tenants));
  planner.add_transactions(plan_tunnel_names(stored.state, restored.state));
  planner.add_audit_entry(
      "restore_backup", "",
      fmt::format("revision {}, revive {}", backup.revision(),
                  revived_credential_names.at(static_cast<std::size_t>(options.revived))));
  planner.add_transactions(tunnels.plan_removal(restored));
  planner.replace_configuration(restored, tenants);
  planner.add_transactions(tunnels.plan_writes(backup, stored, restored));
  return RestorePlan{master_key.cluster, planner.take_transactions()};
}

}  // namespace ipsecgw
