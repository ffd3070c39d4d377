#include "control_plane/migration/backup_migration.h"

#include <gmock/gmock.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::migration {
namespace {

TEST(BackupMigrationTest, ConvertsRecordsInTheirOrderAndKeepsDamagedOnes) {
  proto::Backup backup;
  backup.mutable_cluster()->set_master_key_check("check");
  proto::TenantRecord tenant;
  tenant.set_name("acme");
  for (const char* key : {"ipsecgw/tenants/c", "ipsecgw/handshake_claims/1", "ipsecgw/tenants/a",
                          "ipsecgw/tenants/b"}) {
    proto::Backup::Record& record = *backup.add_records();
    record.set_key(key);
    record.set_value(encode_legacy_record(key, tenant));
  }
  backup.mutable_records(3)->set_value("damaged");

  migrate_backup(backup);

  EXPECT_EQ(backup.cluster().master_key_check(), "check");
  std::vector<std::pair<std::string, RecordStatus>> statuses;
  for (const proto::Backup::Record& record : backup.records()) {
    statuses.emplace_back(record.key(), decode_record(record.key(), record.value(), tenant));
  }
  EXPECT_THAT(statuses,
              testing::ElementsAre(std::pair("ipsecgw/tenants/c", RecordStatus::intact),
                                   std::pair("ipsecgw/tenants/a", RecordStatus::intact),
                                   std::pair("ipsecgw/tenants/b", RecordStatus::damaged)));
}

}  // namespace
}  // namespace ipsecgw::migration
