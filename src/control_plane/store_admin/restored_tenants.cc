#include "control_plane/store_admin/restored_tenants.h"

#include "control_plane/catalog/credential_index.h"
#include "control_plane/store/traffic_records.h"
#include "control_plane/store/verified_identities.h"

namespace ipsecgw {
namespace {

using DeletionTimes = std::map<std::string, std::int64_t>;

DeletionTimes read_deletion_times(const ClusterState& state) {
  DeletionTimes times;
  for (const auto& [key, stored] : state.audit_log.get_entries()) {
    for (const proto::AuditEntry& entry : stored.record.entries()) {
      if (entry.operation() != "delete_tenant" || entry.error_code() != 0) continue;
      times[entry.tenant()] = entry.unix_milliseconds();
    }
  }
  return times;
}

std::int64_t get_deletion_time(const DeletionTimes& times, const std::string& name) {
  const auto entry = times.find(name);
  return entry == times.end() ? 0 : entry->second;
}

// Whether trimming may have removed a delete_tenant that followed the backup. That entry outlives
// all older ones.
bool has_audit_gap(const ClusterState& backup, const ClusterState& stored) {
  const auto& saved = backup.audit_log.get_entries();
  const auto& current = stored.audit_log.get_entries();
  return !current.empty() &&
         current.begin()->first > (saved.empty() ? 0 : saved.rbegin()->first) + 1;
}

tl::unexpected<Error> make_ownership_error(const std::string& resource, const std::string& tenant,
                                           const std::string& owner) {
  return make_error(ErrorCode::failed_precondition,
                    "the backup gives {} to tenant '{}', but it now belongs to '{}'; restore "
                    "a later backup, or first remove it from that tenant and from its equipment",
                    resource, tenant, owner);
}

}  // namespace

// A damaged network has no tenant, but its tunnels and its endpoint do.
std::map<Vni, std::string> list_vni_tenants(const ClusterState& state) {
  std::map<Vni, std::string> tenants;
  const auto add_table = [&](const auto& table, const auto& keys_by_name) {
    for (const auto& [name, key] : keys_by_name) {
      tenants.try_emplace(table.find_record(key)->vni(), name.tenant);
    }
  };
  add_table(state.networks, state.get_networks_by_name());
  add_table(state.endpoints, state.get_endpoints_by_name());
  add_table(state.tunnels, state.get_tunnels_by_name());
  return tenants;
}

// Releases before 0.4.0 gave a tenant no uid, and the substitute of a damaged record has none. The
// audit log then shows a deletion. If it has a gap, the create_revision does, unless a repair has
// reset that. A tunnel, endpoint or token in both proves the same tenant, which outlives it.
RestoredTenants::RestoredTenants(const ClusterState& backup, const ClusterState& stored,
                                 const std::set<std::string_view>& later_keys)
    : backup_(backup), stored_(stored), backup_deletion_times_(read_deletion_times(backup)) {
  const DeletionTimes stored_deletion_times = read_deletion_times(stored);
  for (const auto& [name, entry] : backup.tenants.get_entries()) {
    const proto::TenantRecord* current = stored.tenants.find_record(name);
    if (current == nullptr) continue;
    const bool has_uids = current->uid() != 0 && !entry.is_damaged;
    const bool may_be_deleted = !stored.tenants.find_entry(name)->is_damaged &&
                                entry.record.uid() == 0 && has_audit_gap(backup, stored) &&
                                later_keys.contains(stored.tenants.get_condition(name).key);
    if (has_uids ? current->uid() != get_uid(entry.record)
                 : may_be_deleted || get_deletion_time(stored_deletion_times, name) >
                                         get_deletion_time(backup_deletion_times_, name)) {
      replaced_names_.insert(name);
    }
  }
  for (const auto& [name, index] : backup.get_tunnels_by_name()) {
    if (find_tunnel(stored, index, backup.tunnels.find_record(index)->uid()) != nullptr) {
      replaced_names_.erase(name.tenant);
    }
  }
  for (const auto& [vni, entry] : backup.endpoints.get_entries()) {
    const auto* current = stored.endpoints.find_record(vni);
    if (current != nullptr && current->uid() == entry.record.uid()) {
      replaced_names_.erase(current->tenant());
    }
  }
  for (const auto& [name, entry] : backup.tokens.get_entries()) {
    const auto* current = stored.tokens.find_record(name);
    if (current != nullptr && current->digest() == entry.record.digest()) {
      replaced_names_.erase(name.tenant);
    }
  }
}

bool RestoredTenants::has_common_tenant() const {
  return std::ranges::any_of(backup_.tenants.get_entries(), [this](const auto& entry) {
    return stored_.tenants.find_entry(entry.first) != nullptr && !is_replaced(entry.first);
  });
}

std::uint64_t RestoredTenants::get_uid(const proto::TenantRecord& tenant) const {
  if (tenant.uid() != 0) return tenant.uid();
  return static_cast<std::uint64_t>(get_deletion_time(backup_deletion_times_, tenant.name())) + 1;
}

Expected<void> RestoredTenants::check_ownership(const ClusterState& restored,
                                                const MasterKey& master_key) const {
  RETURN_IF_ERROR(check_vnis(restored));
  RETURN_IF_ERROR(check_identities(restored));
  return check_psks(restored, master_key);
}

Expected<void> RestoredTenants::check_vnis(const ClusterState& restored) const {
  const std::map<Vni, std::string> owners = list_vni_tenants(stored_);
  for (const auto& [vni, tenant] : list_vni_tenants(restored)) {
    const auto owner = owners.find(vni);
    if (owner == owners.end()) {
      RETURN_IF_ERROR(check_retired_vni(vni, tenant));
    } else if (get_stored_owner(owner->second) != tenant) {
      return make_ownership_error(fmt::format("VNI {}", vni), tenant,
                                  get_stored_owner(owner->second));
    }
  }
  return {};
}

// Once the record's tenant is deleted, nothing shows that it was the backup's tenant of that name.
Expected<void> RestoredTenants::check_retired_vni(Vni vni, const std::string& tenant) const {
  if (stored_.retired_vnis.get_condition(vni).mod_revision == 0) return {};
  const proto::RetiredVniRecord* retired = stored_.retired_vnis.find_record(vni);
  if (retired != nullptr && get_stored_owner(retired->tenant()) == tenant &&
      stored_.tenants.find_entry(tenant) != nullptr) {
    return {};
  }
  return make_error(ErrorCode::unavailable,
                    "the backup gives VNI {} to tenant '{}', but a node or front end may still "
                    "forward its deleted network; retry once each lost one has returned, or is "
                    "stopped and removed with `ipsecgw cluster forget`",
                    vni, tenant);
}

// A duplicate within the backup is accepted, or its interrupted restore could not be repeated.
Expected<void> RestoredTenants::check_identities(const ClusterState& restored) const {
  std::multimap<std::string, std::string> owners;
  for (const auto& [name, entry] : stored_.tenants.get_entries()) {
    const proto::TenantRecord* saved = backup_.tenants.find_record(get_stored_owner(name));
    for (const std::string& key : entry.record.verified_identities().lookup_keys()) {
      if (saved == nullptr || !has_verified_identity(*saved, key)) owners.emplace(key, name);
    }
  }
  for (const auto& [name, entry] : restored.tenants.get_entries()) {
    const proto::TenantRecord* current = stored_.tenants.find_record(name);
    for (const std::string& key : entry.record.verified_identities().lookup_keys()) {
      const auto owner = owners.find(key);
      if (owner == owners.end() ||
          (current != nullptr && !is_replaced(name) && has_verified_identity(*current, key))) {
        continue;
      }
      return make_ownership_error("a verified identity", name, get_stored_owner(owner->second));
    }
  }
  return {};
}

Expected<void> RestoredTenants::check_psks(const ClusterState& restored,
                                           const MasterKey& master_key) const {
  CredentialIndex stored_index(master_key);
  for (const auto& [name, index] : stored_.get_tunnels_by_name()) {
    proto::TunnelRecord tunnel = *stored_.tunnels.find_record(index);
    tunnel.set_tenant(get_stored_owner(name.tenant));
    stored_index.set_tunnel(tunnel);
  }
  CredentialIndex backup_index(master_key);
  for (const auto& [name, index] : backup_.get_tunnels_by_name()) {
    backup_index.set_tunnel(*backup_.tunnels.find_record(index));
  }
  for (const auto& [name, index] : restored.get_tunnels_by_name()) {
    // A shared key selects no tunnel.
    const proto::TunnelRecord& tunnel = *restored.tunnels.find_record(index);
    if (tunnel.has_shared_psk() || backup_index.is_shared(name) ||
        stored_index.check_tunnel(tunnel)) {
      continue;
    }
    return make_error(ErrorCode::failed_precondition,
                      "a tunnel of another tenant now has the peer_id {} and the pre-shared key of "
                      "the backup's tunnel '{}'; restore a later backup, or first change that key",
                      tunnel.peer_id(), format_key(name));
  }
  return {};
}

std::string RestoredTenants::get_stored_owner(const std::string& name) const {
  return is_replaced(name) ? name + " (created after the backup)" : name;
}

}  // namespace ipsecgw
