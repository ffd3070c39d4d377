// Gives a uid to each tenant that was created before release 0.4.0.
//
// A store and its backups are converted separately, and a restore compares their tenants by uid. So
// the uid is a hash of a random value that the tenant already has: that of its first tunnel,
// endpoint, user or token. Two tenants that have had one name share none of those. If the first one
// was deleted between a backup and the upgrade, the two count as different tenants, which is safe.
#include "control_plane/migration/migrated_records.h"
#include "proto/access.pb.h"
#include "proto/remote_access.pb.h"
#include "shared/crypto/hash.h"

namespace ipsecgw::migration {
namespace {

// A restore by release 0.4.0 gave such a tenant the uid 1, or a Unix time in milliseconds.
constexpr std::uint64_t min_random_tenant_uid = std::uint64_t{1} << 44U;

std::map<std::string, std::string> list_random_values_by_tenant(const MigratedRecords& records) {
  std::map<TunnelIndex, proto::TunnelRecord> tunnels;
  for (auto& [key, stored] : records.read_table<proto::TunnelRecord>("tunnels")) {
    if (stored.record.is_deleted() || stored.record.has_remote_session()) continue;
    tunnels.emplace(stored.record.index(), stored.record);
  }
  std::map<std::string, std::string> values;
  const auto add_uid = [&](const auto& record) {
    values.try_emplace(record.tenant(), std::to_string(record.uid()));
  };
  for (const auto& [index, tunnel] : tunnels) add_uid(tunnel);
  for (const auto& [key, stored] : records.read_table<proto::RemoteEndpointRecord>("endpoints")) {
    add_uid(stored.record);
  }
  for (const auto& [key, stored] : records.read_table<proto::UserRecord>("users")) {
    add_uid(stored.record);
  }
  for (const auto& [key, stored] : records.read_table<proto::TokenRecord>("tokens")) {
    values.try_emplace(stored.record.tenant(), stored.record.digest());
  }
  return values;
}

}  // namespace

void convert_tenant_uids(MigratedRecords& records) {
  const std::map<std::string, std::string> random_values = list_random_values_by_tenant(records);
  std::map<std::string, std::string> networks;
  for (const auto& [key, stored] : records.read_table<proto::NetworkRecord>("networks")) {
    networks[stored.record.tenant()] += stored.record.SerializeAsString();
  }
  records.update_table<proto::TenantRecord>("tenants", [&](const std::string& name, auto& stored) {
    proto::TenantRecord& tenant = stored.record;
    if (tenant.uid() >= min_random_tenant_uid) return;
    tenant.clear_uid();
    // A tenant without a random value matches only one whose whole configuration is the same.
    const auto random_value = random_values.find(name);
    const std::string identifier = random_value != random_values.end()
                                       ? random_value->second
                                       : tenant.SerializeAsString() + networks[name];
    const Bytes digest = crypto::compute_digest(
        crypto::HashAlgorithm::sha256, {as_byte_span(name + '/'), as_byte_span(identifier)});
    tenant.set_uid(read_big_endian<std::uint64_t>(digest.data()) | min_random_tenant_uid);
  });
}

}  // namespace ipsecgw::migration
