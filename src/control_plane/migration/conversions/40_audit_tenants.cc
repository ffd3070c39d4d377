// Gives each audit entry the uid of its tenant. Earlier releases hid an entry from a tenant if the
// deletion of a tenant of that name followed it in the log. A restore could disorder the log, so an
// entry must also not be older than such a deletion.
#include "control_plane/migration/migrated_records.h"
#include "proto/access.pb.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::migration {

void convert_audit_tenants(MigratedRecords& records) {
  using Position = std::pair<std::uint32_t, int>;  // A record's key, and the index of its entry.
  struct Deletion {
    Position position{0, -1};
    std::int64_t unix_milliseconds = 0;
  };
  const auto get_position = [](const std::string& key, int index) {
    Position position{0, index};
    std::ignore = parse_key(key, position.first);
    return position;
  };
  std::map<std::string, Deletion> last_deletions;
  for (const auto& [key, stored] : records.read_table<proto::AuditRecord>("audit_log")) {
    for (int index = 0; index < stored.record.entries_size(); ++index) {
      const proto::AuditEntry& entry = stored.record.entries(index);
      if (entry.operation() != "delete_tenant" || entry.error_code() != 0) continue;
      Deletion& last = last_deletions[entry.tenant()];
      last = {std::max(last.position, get_position(key, index)),
              std::max(last.unix_milliseconds, entry.unix_milliseconds())};
    }
  }
  const auto tenants = records.read_table<proto::TenantRecord>("tenants");
  records.update_table<proto::AuditRecord>("audit_log", [&](const std::string& key, auto& stored) {
    for (int index = 0; index < stored.record.entries_size(); ++index) {
      proto::AuditEntry& entry = *stored.record.mutable_entries(index);
      const auto tenant = tenants.find(entry.tenant());
      const Deletion& deletion = last_deletions[entry.tenant()];
      if (tenant != tenants.end() && get_position(key, index) > deletion.position &&
          entry.unix_milliseconds() >= deletion.unix_milliseconds) {
        entry.set_tenant_uid(tenant->second.record.uid());
      }
    }
  });
}

}  // namespace ipsecgw::migration
