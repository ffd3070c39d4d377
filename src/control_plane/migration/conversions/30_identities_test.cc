#include <gtest/gtest.h>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/migration/testing/legacy_store.h"
#include "control_plane/store/verified_identities.h"

namespace ipsecgw::migration {
namespace {

TEST(IdentityConversionTest, VerifiedNameMatchesInAnyLetterCase) {
  LegacyStore store;
  proto::TenantRecord tenant;
  tenant.mutable_verified_identities()->add_texts(R"(CN=ZO\c3\8b)");
  tenant.mutable_verified_identities()->add_lookup_keys(R"(DNcn=zo\c3\8b)");
  store.put_legacy_record("tenants", "acme", tenant);

  ASSERT_TRUE(store.run_migration());

  EXPECT_TRUE(has_verified_identity(store.read_table<proto::TenantRecord>("tenants").at("acme"),
                                    ike::Identity::parse("CN=Zoë").value().get_lookup_key()));
}

TEST(IdentityConversionTest, NameOfDigitsStaysADomainName) {
  LegacyStore store;
  proto::TunnelRecord tunnel;
  tunnel.set_peer_id("192.168.001.010");
  store.put_legacy_record("tunnels", "1", tunnel);

  ASSERT_TRUE(store.run_migration());

  EXPECT_EQ(store.read_table<proto::TunnelRecord>("tunnels").at("1").peer_id(),
            "fqdn:192.168.001.010");
}

}  // namespace
}  // namespace ipsecgw::migration
