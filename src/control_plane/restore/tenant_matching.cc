#include "control_plane/restore/tenant_matching.h"

#include "control_plane/ike/encoding/identity.h"

namespace ipsecgw {
namespace {

// A tenant outlives its resources, so one that both sides have proves that the tenant is the same.
// That identifies a tenant whose record was damaged, or to which the migration gave another uid.
std::set<std::string> list_same_tenants(const ClusterState& backup, const ClusterState& stored) {
  std::set<std::string> names;
  const auto add_matches = [&](auto table, auto get_id, auto get_tenant) {
    for (const auto& [key, entry] : (backup.*table).get_entries()) {
      const auto* current = (stored.*table).find_entry(key);
      if (current != nullptr && !current->is_damaged && !entry.is_damaged &&
          get_id(current->record) == get_id(entry.record) &&
          get_tenant(current->record) == get_tenant(entry.record)) {
        names.insert(get_tenant(entry.record));
      }
    }
  };
  const auto get_uid = [](const auto& record) { return record.uid(); };
  const auto get_tenant = [](const auto& record) { return record.tenant(); };
  add_matches(&ClusterState::tenants, get_uid, [](const auto& tenant) { return tenant.name(); });
  add_matches(&ClusterState::tunnels, get_uid, get_tenant);
  add_matches(&ClusterState::endpoints, get_uid, get_tenant);
  add_matches(&ClusterState::users, get_uid, get_tenant);
  add_matches(
      &ClusterState::tokens, [](const auto& token) { return token.digest(); }, get_tenant);
  std::erase_if(names,
                [&](const auto& name) { return stored.tenants.find_entry(name) == nullptr; });
  names.insert("");  // The operator, who owns tokens.
  return names;
}

tl::unexpected<Error> make_ownership_error(const std::string& resource, const std::string& cause) {
  return make_error(ErrorCode::failed_precondition,
                    "the backup's {} conflicts with another tenant: {}; restore a later backup, or "
                    "first remove it from that tenant and from its equipment",
                    resource, cause);
}

}  // namespace

TenantMatching::TenantMatching(const ClusterState& backup, const ClusterState& stored,
                               const MasterKey& master_key)
    : same_names_(list_same_tenants(backup, stored)), credentials_(master_key) {
  const auto get_owner = [&](const std::string& name) {
    return is_same(name) || backup.tenants.find_entry(name) == nullptr
               ? name
               : name + " (created after the backup)";
  };
  // A damaged network has no tenant, but its tunnels and its endpoint do.
  const auto add_vnis = [&](const auto& table, const auto& keys_by_name) {
    for (const auto& [name, key] : keys_by_name) {
      vni_owners_.try_emplace(table.find_record(key)->vni(), get_owner(name.tenant));
    }
  };
  add_vnis(stored.networks, stored.get_networks_by_name());
  add_vnis(stored.endpoints, stored.get_endpoints_by_name());
  add_vnis(stored.tunnels, stored.get_tunnels_by_name());
  for (const auto& [name, entry] : stored.tenants.get_entries()) {
    proto::TenantRecord tenant = entry.record;
    tenant.set_name(get_owner(name));
    credentials_.set_tenant(tenant);
  }
  for (const auto& [name, index] : stored.get_tunnels_by_name()) {
    proto::TunnelRecord tunnel = *stored.tunnels.find_record(index);
    tunnel.set_tenant(get_owner(name.tenant));
    credentials_.set_tunnel(tunnel);
  }
}

Expected<void> TenantMatching::check_ownership(const proto::TenantRecord& record) const {
  const Expected<void> status = credentials_.check_tenant(record);
  if (status) return {};
  return make_ownership_error(fmt::format("tenant '{}'", record.name()), status.error().message);
}

Expected<void> TenantMatching::check_ownership(const proto::NetworkRecord& record) const {
  const auto owner = vni_owners_.find(record.vni());
  if (owner == vni_owners_.end() || owner->second == record.tenant()) return {};
  return make_ownership_error(
      fmt::format("network '{}/{}'", record.tenant(), record.name()),
      fmt::format("VNI {} now belongs to '{}'", record.vni(), owner->second));
}

Expected<void> TenantMatching::check_ownership(const proto::TunnelRecord& record) const {
  if (credentials_.check_tunnel(record)) return {};
  return make_ownership_error(fmt::format("tunnel '{}/{}'", record.tenant(), record.name()),
                              fmt::format("its pre-shared key is in use with the peer_id {}",
                                          ike::to_string(record.peer_id())));
}

}  // namespace ipsecgw
