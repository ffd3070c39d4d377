#include "control_plane/migration/backup_migration.h"

#include "control_plane/migration/migrated_records.h"

namespace ipsecgw::migration {

void migrate_backup(proto::Backup& backup) {
  std::vector<StoreEvent> entries;
  for (const proto::Backup::Record& record : backup.records()) {
    entries.push_back({record.key(), record.value()});
  }
  SecureRandom random;
  MigratedRecords records(entries, /*master_key=*/nullptr, random);
  records.put_record("cluster", "", backup.cluster());
  // Release 0.2.0 saved this table, although it describes SAs.
  records.erase_table("handshake_claims");

  std::map<std::string, std::optional<std::string>> values;
  for (StoreWrite& write : records.convert_records()) values[write.key] = std::move(write.value);
  const auto cluster = values.extract(std::string(cluster_record_key));
  std::ignore = decode_record(cluster.key(), cluster.mapped().value(), *backup.mutable_cluster());

  backup.clear_records();
  const auto add_record = [&](const std::string& key, std::optional<std::string>& value) {
    if (!value) return;
    proto::Backup::Record& record = *backup.add_records();
    record.set_key(key);
    record.set_value(std::move(*value));
  };
  for (StoreEvent& entry : entries) {
    auto converted = values.extract(entry.key);
    add_record(entry.key, converted ? converted.mapped() : entry.value);
  }
  for (auto& [key, value] : values) add_record(key, value);
}

}  // namespace ipsecgw::migration
