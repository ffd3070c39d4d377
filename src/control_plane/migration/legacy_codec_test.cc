#include "control_plane/migration/legacy_codec.h"

#include <gtest/gtest.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::migration {
namespace {

constexpr std::string_view tenant_key = "ipsecgw/tenants/acme";

proto::TenantRecord make_tenant_with_quota(std::uint64_t max_tunnels) {
  proto::TenantRecord tenant;
  tenant.set_name("acme");
  tenant.set_max_tunnels(max_tunnels);
  return tenant;
}

TEST(LegacyCodecTest, DecodesBothFormats) {
  const proto::TenantRecord tenant = make_tenant_with_quota(5);
  const std::string value = encode_legacy_record(tenant_key, tenant);
  for (const std::string& encoded :
       {value, '\2' + value, encode_legacy_record(tenant_key, tenant, LegacyFormat::first)}) {
    EXPECT_EQ(decode_legacy_record(tenant_key, encoded), tenant.SerializeAsString());
  }
  EXPECT_FALSE(decode_legacy_record(tenant_key, encode_record(tenant_key, tenant)));
}

TEST(LegacyCodecTest, AcceptsOneByteOnlyInTablesWhoseRecordsCanBeEmpty) {
  for (const char* table : {"assignments", "pool_load", "traffic"}) {
    EXPECT_EQ(decode_legacy_record(get_table_prefix(table) + '1', "\1"), "") << table;
  }
  EXPECT_FALSE(decode_legacy_record(tenant_key, "\1"));
}

TEST(LegacyCodecTest, DetectsEveryChangedByteAndTruncationOfTheSecondFormat) {
  const std::string value = encode_legacy_record(tenant_key, make_tenant_with_quota(5));
  for (std::size_t index = 0; index < value.size(); ++index) {
    ASSERT_FALSE(decode_legacy_record(tenant_key, value.substr(0, index))) << index;
    for (int mask = 1; mask < 256; ++mask) {
      std::string changed_value = value;
      changed_value[index] = static_cast<char>(value[index] ^ mask);
      ASSERT_FALSE(decode_legacy_record(tenant_key, changed_value)) << index << " " << mask;
    }
  }
  EXPECT_FALSE(decode_legacy_record("ipsecgw/tenants/globex", value));
}

TEST(LegacyCodecTest, RemovesTheStaleChecksumOfARecordThatTheFirstFormatRewrote) {
  proto::TenantRecord tenant;
  ASSERT_TRUE(tenant.ParseFromString(
      encode_legacy_record(tenant_key, make_tenant_with_quota(5)).substr(1)));
  tenant.set_max_tunnels(6);

  EXPECT_EQ(decode_legacy_record(tenant_key, '\1' + tenant.SerializeAsString()),
            make_tenant_with_quota(6).SerializeAsString());
}

}  // namespace
}  // namespace ipsecgw::migration
