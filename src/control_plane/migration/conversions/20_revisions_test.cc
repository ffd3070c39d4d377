#include <gmock/gmock.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "proto/configuration.pb.h"
#include "proto/handshake_claim.pb.h"
#include "proto/history.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw::migration {
namespace {

TEST(RevisionConversionTest, SessionStoresTheRevisionsThatItsWriteImplied) {
  LegacyStore store;
  proto::SessionRecord session;
  const Revision revision = store.put_legacy_record("sessions", "1", session);
  session.set_handshake_revision(1);
  session.set_policy_revision(2);
  store.put_legacy_record("sessions", "2", session);

  ASSERT_TRUE(store.run_migration());

  const auto sessions = store.read_table<proto::SessionRecord>("sessions");
  EXPECT_EQ(sessions.at("1").handshake_revision(), revision);
  EXPECT_EQ(sessions.at("1").policy_revision(), revision);
  EXPECT_EQ(sessions.at("2").handshake_revision(), 1);
  EXPECT_EQ(sessions.at("2").policy_revision(), 2);
}

TEST(RevisionConversionTest, ErasesOnlyTheClaimsThatCameFromAnotherStore) {
  LegacyStore store;
  proto::HandshakeClaimsRecord bucket;
  bucket.add_claims()->set_sa_init_revision(2);
  store.put_legacy_record("handshake_claims", "1", bucket);
  bucket.add_claims()->set_sa_init_revision(1000);
  store.put_legacy_record("handshake_claims", "2", bucket);
  bucket.clear_claims();
  bucket.set_min_sa_init_revision(1000);
  store.put_legacy_record("handshake_claims", "3", bucket);

  ASSERT_TRUE(store.run_migration());

  EXPECT_THAT(store.read_table<proto::HandshakeClaimsRecord>("handshake_claims"),
              testing::ElementsAre(testing::Key("1")));
}

TEST(RevisionConversionTest, TransferDoesNotNameATunnelThatGotItsIndexLater) {
  LegacyStore store;
  store.put_legacy_record("tunnels", "1", proto::TunnelRecord());
  proto::TransferGroupRecord group;
  group.add_tunnel_indexes(1);
  group.add_tunnel_indexes(2);
  store.put_legacy_record("transfer_groups", "1", group);
  store.put_legacy_record("tunnels", "2", proto::TunnelRecord());

  ASSERT_TRUE(store.run_migration());

  EXPECT_THAT(
      store.read_table<proto::TransferGroupRecord>("transfer_groups").at("1").tunnel_indexes(),
      testing::ElementsAre(1, 0));
}

}  // namespace
}  // namespace ipsecgw::migration
