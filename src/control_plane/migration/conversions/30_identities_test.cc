#include <gtest/gtest.h>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/migration/conversions/identity_texts.pb.h"
#include "control_plane/migration/testing/legacy_store.h"
#include "control_plane/store/verified_identities.h"
#include "proto/remote_access.pb.h"

namespace ipsecgw::migration {
namespace {

TEST(IdentityConversionTest, TenantKeepsItsNamesWhichMatchInAnyLetterCase) {
  LegacyStore store;
  TenantIdentityTexts texts;
  texts.mutable_verified_identities()->add_texts(R"(CN=ZO\c3\8b)");
  texts.mutable_gateway_certificate()->add_names("vpn.example");
  store.put_legacy_record("tenants", "acme", texts);

  ASSERT_TRUE(store.run_migration());

  const proto::TenantRecord tenant = store.read_table<proto::TenantRecord>("tenants").at("acme");
  EXPECT_TRUE(has_verified_identity(tenant, ike::Identity::parse("CN=Zoë")->get_lookup_key()));
  EXPECT_EQ(ike::to_string(tenant.verified_identities().identities().at(0)), R"(CN=ZO\c3\8b)");
  EXPECT_EQ(ike::to_string(tenant.gateway_certificate().names().at(0)), "vpn.example");
}

TEST(IdentityConversionTest, EachTextKeepsTheMeaningThatItHad) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"192.0.2.1", "ID_IPV4_ADDR 192.0.2.1"},
      {"192.168.001.010", "ID_FQDN fqdn:192.168.001.010"},
      {"keyid:#00ff", "ID_KEY_ID keyid:#00ff"},
      {R"(CN=office\3b O\3dAcme)", R"(ID_DER_ASN1_DN CN=office\3b O\3dAcme)"},
      {R"(emailAddress=vpn\2b1@b, c3=KEN)",
       R"(ID_DER_ASN1_DN emailAddress=vpn\2b1@b, countryCode3c=KEN)"},
      {"=x", "ID_KEY_ID keyid:#3d78"}};
  for (const auto& [text, expected] : cases) {
    LegacyStore store;
    TunnelIdentityText tunnel;
    tunnel.set_peer_id(text);
    store.put_legacy_record("tunnels", "1", tunnel);
    UserIdentityText user;
    user.set_certificate_id(text);
    store.put_legacy_record("users", "acme/ada", user);
    store.put_legacy_record("users", "acme/bob", UserIdentityText());

    ASSERT_TRUE(store.run_migration());

    const auto users = store.read_table<proto::UserRecord>("users");
    for (const proto::IkeIdentity& identity :
         {store.read_table<proto::TunnelRecord>("tunnels").at("1").peer_id(),
          users.at("acme/ada").certificate_id()}) {
      EXPECT_EQ(ike::Identity::from_proto(identity).to_typed_string(), expected);
    }
    EXPECT_FALSE(users.at("acme/bob").has_certificate_id());
    EXPECT_EQ(store.read_table<TunnelIdentityText>("tunnels").at("1").peer_id(), "");
  }
}

}  // namespace
}  // namespace ipsecgw::migration
