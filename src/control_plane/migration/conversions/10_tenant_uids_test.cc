#include <gtest/gtest.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::migration {
namespace {

// The tenant has one tunnel for each element of tunnel_uids.
std::uint64_t get_migrated_uid(const std::string& name, std::uint64_t stored_uid,
                               const std::vector<std::uint64_t>& tunnel_uids,
                               std::uint64_t max_tunnels = 20) {
  LegacyStore store;
  proto::TenantRecord tenant;
  tenant.set_name(name);
  tenant.set_uid(stored_uid);
  tenant.set_max_tunnels(max_tunnels);
  store.put_legacy_record("tenants", name, tenant);
  TunnelIndex index = 9;
  for (const std::uint64_t uid : tunnel_uids) {
    proto::TunnelRecord tunnel;
    tunnel.set_index(index);
    tunnel.set_uid(uid);
    tunnel.set_tenant(name);
    store.put_legacy_record("tunnels", format_key(index++), tunnel);
  }
  EXPECT_TRUE(store.run_migration());
  return store.read_table<proto::TenantRecord>("tenants").at(name).uid();
}

TEST(TenantUidConversionTest, KeepsARandomUid) {
  EXPECT_EQ(get_migrated_uid("acme", 0x1234'5678'9abc'def0, {1}), 0x1234'5678'9abc'def0);
}

TEST(TenantUidConversionTest, TenantGetsOneUidInAStoreAndInItsEarlierBackup) {
  EXPECT_NE(get_migrated_uid("acme", 0, {1}), 0);
  EXPECT_EQ(get_migrated_uid("acme", 0, {1}), get_migrated_uid("acme", 0, {1, 2}, 30));
  EXPECT_EQ(get_migrated_uid("acme", 0, {}), get_migrated_uid("acme", 0, {}));
}

TEST(TenantUidConversionTest, TenantsThatHaveHadOneNameGetDifferentUids) {
  EXPECT_NE(get_migrated_uid("acme", 0, {1}), get_migrated_uid("acme", 0, {2}));
  EXPECT_NE(get_migrated_uid("acme", 0, {1}), get_migrated_uid("acme", 0, {}));
  EXPECT_NE(get_migrated_uid("acme", 0, {}), get_migrated_uid("acme", 0, {}, 30));
}

TEST(TenantUidConversionTest, ReplacesTheUidThatARestoreGaveToManyTenants) {
  EXPECT_NE(get_migrated_uid("acme", 1, {}), get_migrated_uid("globex", 1, {}));
  EXPECT_EQ(get_migrated_uid("acme", 1, {1}), get_migrated_uid("acme", 0, {1}));
}

}  // namespace
}  // namespace ipsecgw::migration
