#include "control_plane/store_admin/restored_members.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include "control_plane/store/unknown_vnis.h"
#include "control_plane/store_admin/restored_history.h"

namespace ipsecgw {
namespace {

// Whether the store has none of the backup's tenants and audit records. If the backup has neither,
// its gateway authority identifies the cluster.
bool has_started_empty(const ClusterState& backup, const ClusterState& stored,
                       const RestoredTenants& tenants) {
  if (tenants.has_common_tenant() || has_common_audit_record(backup, stored)) return false;
  if (!backup.tenants.get_entries().empty() || !backup.audit_log.get_entries().empty()) return true;
  const auto* saved = backup.gateway_authority.find_record("");
  const auto* current = stored.gateway_authority.find_record("");
  return saved == nullptr || current == nullptr || saved->certificate() != current->certificate();
}

// Returns the nodes that the store has drained or undrained without the backup's knowledge.
std::set<std::string> list_later_drains(const ClusterState& backup, const ClusterState& stored) {
  std::set<std::string> names;
  for (const auto& [key, record] : stored.audit_log.get_entries()) {
    for (const proto::AuditEntry& entry : record.record.entries()) {
      if ((entry.operation() == "drain_nodes" || entry.operation() == "undrain_nodes") &&
          entry.error_code() == 0 && is_later_record(backup, key, record.record)) {
        for (const auto name : absl::StrSplit(entry.details(), ", ")) names.emplace(name);
      }
    }
  }
  return names;
}

// The store keeps what an operator has changed in it, and the nodes that its autoscaler manages.
void plan_drains(const ClusterState& backup, const ClusterState& stored,
                 std::vector<Transaction>& transactions) {
  std::set<std::string> kept_names = list_later_drains(backup, stored);
  for (const auto& [name, entry] : stored.node_settings.get_entries()) {
    if (entry.record.scaling_phase() != proto::ScalingPhase()) kept_names.insert(name);
    if (kept_names.contains(name) || backup.node_settings.get_condition(name).mod_revision != 0) {
      continue;
    }
    stored.node_settings.add_delete(transactions.emplace_back(), name);
  }
  for (const auto& [name, entry] : backup.node_settings.get_entries()) {
    if (kept_names.contains(name)) continue;
    stored.node_settings.add_put(transactions.emplace_back(), name, entry.record);
  }
}

}  // namespace

bool is_member_key(std::string_view store_key) {
  return absl::c_any_of(
      std::array{"expected_frontends", "expected_nodes", "node_settings", "retired_vnis"},
      [&](const char* name) { return store_key.starts_with(get_table_prefix(name)); });
}

std::vector<Transaction> plan_missing_members(const RecordSet& backup, const RecordSet& stored,
                                              const RestoredTenants& tenants) {
  const bool is_new_store = has_started_empty(backup.state, stored.state, tenants);
  // A VNI that its tenant uses again needs no reservation, which would refuse a repeated restore.
  std::set<std::string> used_vni_keys;
  for (const auto& [vni, tenant] : list_vni_tenants(backup.state)) {
    used_vni_keys.insert(backup.state.retired_vnis.get_condition(vni).key);
  }
  const bool has_lost_writes = is_new_store || has_missed_changes(backup.state, stored.state);
  const std::string unknown_key = stored.state.retired_vnis.get_condition(unknown_vnis_key).key;
  std::vector<Transaction> transactions;
  if (has_lost_writes) {
    stored.state.retired_vnis.add_put(transactions.emplace_back(), unknown_vnis_key, {});
    plan_drains(backup.state, stored.state, transactions);
  }
  for (const auto& [key, value] : backup.values) {
    if (!is_member_key(key) || stored.values.contains(key) || used_vni_keys.contains(key) ||
        key == unknown_key || key.starts_with(backup.state.node_settings.get_prefix())) {
      continue;
    }
    if (!is_new_store && key.starts_with(backup.state.retired_vnis.get_prefix())) {
      // The record omits its tenant, because the store's tenant of that name may be a later one.
      transactions.emplace_back().writes.push_back(
          {key, encode_record(key, proto::RetiredVniRecord())});
    } else if (has_lost_writes) {
      transactions.emplace_back().writes.push_back({key, value});
    }
  }
  return transactions;
}

std::vector<Transaction> plan_vni_retirement(const ClusterState& stored,
                                             const ClusterState& restored,
                                             const RestoredTenants& tenants) {
  std::map<Vni, std::string> owners = list_vni_tenants(stored);
  for (const auto& [vni, entry] : stored.networks.get_entries()) owners.try_emplace(vni);
  for (const auto& [vni, tenant] : list_vni_tenants(restored)) owners.erase(vni);
  for (const auto& [vni, entry] : restored.networks.get_entries()) owners.erase(vni);
  for (const auto& [vni, entry] : stored.retired_vnis.get_entries()) {
    if (tenants.is_replaced(entry.record.tenant())) owners.try_emplace(vni);
  }
  std::vector<Transaction> transactions;
  for (const auto& [vni, tenant] : owners) {
    proto::RetiredVniRecord record;
    if (!tenants.is_replaced(tenant)) record.set_tenant(tenant);
    stored.retired_vnis.add_put(transactions.emplace_back(), vni, record);
  }
  return transactions;
}

}  // namespace ipsecgw
