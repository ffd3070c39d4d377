#include "control_plane/store_admin/repaired_records.h"

namespace ipsecgw {

void keep_repaired_records(const ClusterState& backup, const RecordSet& stored,
                           const RestoredTenants& tenants, RecordValues& records) {
  const auto keep_records = [&](auto table, const auto& is_compatible) {
    for (const auto& [key, revision] : (backup.*table).get_damaged_keys()) {
      const auto* record = find_intact_record(stored.state.*table, key);
      if (record == nullptr || !is_compatible(*record)) continue;
      const std::string store_key = (backup.*table).get_condition(key).key;
      records[store_key] = stored.values.at(store_key);
    }
  };
  keep_records(&ClusterState::frontend_groups, [](const auto& /*group*/) { return true; });
  keep_records(&ClusterState::tenants, [&](const proto::TenantRecord& tenant) {
    return !tenants.is_replaced(tenant.name());
  });
  const std::map<Vni, std::string> owners = list_vni_tenants(backup);
  keep_records(&ClusterState::networks, [&](const proto::NetworkRecord& network) {
    const auto owner = owners.find(network.vni());
    return (owner == owners.end() || owner->second == network.tenant()) &&
           backup.tenants.find_entry(network.tenant()) != nullptr &&
           !tenants.is_replaced(network.tenant()) &&
           !backup.get_networks_by_name().contains({network.tenant(), network.name()});
  });
}

}  // namespace ipsecgw
