#include <gtest/gtest.h>

#include "control_plane/migration/testing/legacy_store.h"
#include "control_plane/store/tunnel_secrets.h"
#include "proto/ike.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw::migration {
namespace {

TEST(ReauthenticationConversionTest, FormerLifetimeAppliesOnlyToSessionsFromBeforeItsChange) {
  LegacyStore store;
  SecureRandom random;
  proto::TunnelRecord tunnel;
  const std::string context = get_secret_context(session_state_label, tunnel);
  proto::ike::Session state;
  state.add_ike_sas();
  state.add_ike_sas()->set_lifetime_change_count(1);
  proto::SessionRecord session;
  session.set_encrypted_state(
      store.master_key.encrypt_secret(context, as_byte_span(state.SerializeAsString()), random));
  const Revision change_revision = store.put_legacy_record("sessions", "1", session);
  tunnel.set_reauth_lifetime_change_count(change_revision);
  for (const char* key : {"1", "2"}) store.put_legacy_record("tunnels", key, tunnel);
  store.put_legacy_record("sessions", "2", session);

  ASSERT_TRUE(store.run_migration());

  const auto sessions = store.read_table<proto::SessionRecord>("sessions");
  for (const auto& [key, expected_count] :
       {std::pair("1", Revision{0}), std::pair("2", change_revision)}) {
    ASSERT_TRUE(state.ParseFromString(copy_to_string(
        store.master_key.decrypt_secret(context, sessions.at(key).encrypted_state()).value())));
    EXPECT_EQ(state.ike_sas(0).lifetime_change_count(), expected_count) << key;
    EXPECT_EQ(state.ike_sas(1).lifetime_change_count(), 1) << key;
  }
}

}  // namespace
}  // namespace ipsecgw::migration
