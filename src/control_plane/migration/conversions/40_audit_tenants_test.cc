#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "proto/access.pb.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::migration {
namespace {

TEST(AuditTenantConversionTest, TenantGetsOnlyTheEntriesSinceTheLastDeletionOfItsName) {
  constexpr std::uint64_t uid = 0x1234'5678'9abc'def0;
  LegacyStore store;
  proto::TenantRecord tenant;
  tenant.set_name("acme");
  tenant.set_uid(uid);
  store.put_legacy_record("tenants", "acme", tenant);
  const auto put_entry = [&](const char* key, const char* name, const char* operation, int time) {
    proto::AuditRecord record;
    proto::AuditEntry& entry = *record.add_entries();
    entry.set_tenant(name);
    entry.set_operation(operation);
    entry.set_unix_milliseconds(time);
    store.put_legacy_record("audit_log", key, record);
  };
  put_entry("8", "acme", "create_tenant", 100);
  put_entry("9", "acme", "delete_tenant", 200);
  put_entry("10", "acme", "create_tenant", 300);
  put_entry("11", "acme", "create_token", 150);  // A restore has moved it.
  put_entry("12", "deleted", "create_tenant", 400);

  ASSERT_TRUE(store.run_migration());

  std::vector<std::uint64_t> uids;
  for (const char* key : {"8", "9", "10", "11", "12"}) {
    uids.push_back(
        store.read_table<proto::AuditRecord>("audit_log").at(key).entries(0).tenant_uid());
  }
  EXPECT_THAT(uids, testing::ElementsAre(0, 0, uid, 0, 0));
}

}  // namespace
}  // namespace ipsecgw::migration
