#include "control_plane/store/reencryption.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <regex>

#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/file.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw {
namespace {

// Returns the versions of a MasterKey, each of which repeats one byte.
SecretBytes make_versions(std::initializer_list<std::uint8_t> bytes) {
  SecretBytes versions;
  for (const std::uint8_t byte : bytes) versions.insert(versions.end(), MasterKey::key_size, byte);
  return versions;
}

class ReencryptionTest : public testing::Test {
 protected:
  void apply_transaction(const Transaction& transaction) {
    StoreUpdate update{.revision = state_.get_revision() + 1};
    for (const StoreWrite& write : transaction.writes) {
      update.events.push_back({write.key, write.value, update.revision, update.revision});
    }
    ASSERT_TRUE(state_.apply_update(update));
  }

  // The plaintext of each secret is its context.
  std::string encrypt_context(std::string_view context) {
    return old_key_.encrypt_secret(context, as_byte_span(context), random_);
  }

  void store_every_kind_of_secret() {
    proto::TunnelRecord tunnel;
    tunnel.set_index(1);
    tunnel.set_encrypted_psk(encrypt_context(get_secret_context(psk_label, tunnel)));
    tunnel.set_encrypted_ppk(encrypt_context(get_secret_context(ppk_label, tunnel)));
    proto::SessionRecord session;
    session.set_encrypted_state(encrypt_context(get_secret_context(session_state_label, tunnel)));
    session.set_encrypted_sa_set(encrypt_context(get_secret_context(sa_set_label, tunnel)));
    proto::UserRecord user;
    user.set_encrypted_password_hash(encrypt_context(get_password_context(user)));
    proto::RemoteEndpointRecord endpoint;
    endpoint.set_vni(1);
    endpoint.set_encrypted_radius_secret(encrypt_context(get_radius_secret_context(endpoint)));
    proto::TenantRecord tenant;
    tenant.mutable_gateway_certificate()->set_encrypted_private_key(
        encrypt_context(get_uploaded_key_context(tenant)));
    proto::GatewayAuthorityRecord authority;
    authority.set_encrypted_authority_key(encrypt_context(authority_key_context));
    authority.set_encrypted_gateway_key(encrypt_context(gateway_key_context));
    Transaction transaction;
    state_.tunnels.add_put(transaction, 1, tunnel);
    state_.sessions.add_put(transaction, 1, session);
    state_.users.add_put(transaction, {"acme", "ada"}, user);
    state_.endpoints.add_put(transaction, 1, endpoint);
    state_.tenants.add_put(transaction, "acme", tenant);
    state_.tenants.add_put(transaction, "without-secret", {});
    state_.gateway_authority.add_put(transaction, "", authority);
    apply_transaction(transaction);
  }

  SeededRandom random_{1};
  const MasterKey old_key_{make_versions({1})};
  ClusterState state_;
};

TEST_F(ReencryptionTest, LeavesEverySecretReadableWithTheNewKeyAlone) {
  store_every_kind_of_secret();
  const MasterKey new_key(make_versions({2}));

  const auto transactions = plan_reencryption(state_, MasterKey(make_versions({1, 2})), random_);
  ASSERT_EQ(transactions.size(), 6);
  for (const Transaction& transaction : transactions) apply_transaction(transaction);

  EXPECT_TRUE(plan_reencryption(state_, MasterKey(make_versions({1, 2})), random_).empty());
  EXPECT_EQ(plan_reencryption(state_, MasterKey(make_versions({2, 3})), random_).size(), 6);
  const proto::TunnelRecord& tunnel = *state_.tunnels.find_record(1);
  EXPECT_EQ(as_string_view(decrypt_psk(new_key, tunnel).value()),
            get_secret_context(psk_label, tunnel));
  EXPECT_EQ(as_string_view(decrypt_ppk(new_key, tunnel).value()),
            get_secret_context(ppk_label, tunnel));
  EXPECT_TRUE(decrypt_radius_secret(new_key, *state_.endpoints.find_record(1)));
  EXPECT_EQ(state_.sessions.find_record(1)->handshake_revision(), 1);
}

TEST_F(ReencryptionTest, SkipsOnlyUnreadableRecords) {
  store_every_kind_of_secret();
  apply_transaction({.writes = {{"ipsecgw/sessions/1", "\1\xff"}, {"ipsecgw/users/acme/ada", ""}}});

  std::vector<std::string> keys;
  for (const auto& transaction :
       plan_reencryption(state_, MasterKey(make_versions({1, 2})), random_)) {
    keys.push_back(transaction.writes.front().key);
  }

  EXPECT_THAT(keys, testing::ElementsAre("ipsecgw/tunnels/1", "ipsecgw/endpoints/1",
                                         "ipsecgw/tenants/acme", "ipsecgw/gateway_authority/"));
}

// A new field needs an entry in plan_reencryption() and in store_every_kind_of_secret(). The two
// named "record" are only in the memory of nodes, and stay readable with a retired key.
TEST(SchemaTest, HasNoSecretThatRotationOmits) {
  const std::regex field_pattern("bytes encrypted_(\\w+)");
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator("proto")) {
    const std::string text = read_text_file(entry.path()).value();
    names.insert(names.end(),
                 std::sregex_token_iterator(text.begin(), text.end(), field_pattern, 1), {});
  }
  EXPECT_THAT(names,
              testing::UnorderedElementsAre("authority_key", "gateway_key", "password_hash",
                                            "private_key", "psk", "ppk", "radius_secret",
                                            "retired_keys", "sa_set", "record", "record", "state"));
}

TEST_F(ReencryptionTest, RetiredKeysDecryptButDoNotOpenTheCluster) {
  proto::ClusterRecord cluster;
  set_master_key(cluster, old_key_, random_);
  cluster = replace_master_key(cluster, make_versions({1, 2}), random_).value();
  EXPECT_FALSE(replace_master_key(cluster, make_versions({1, 3}), random_));
  cluster = replace_master_key(cluster, make_versions({2, 3}), random_).value();

  MasterKey old_keys(make_versions({1, 2}));
  MasterKey new_key(make_versions({3}));
  EXPECT_FALSE(open_master_key(cluster, old_keys));
  ASSERT_TRUE(open_master_key(cluster, new_key));
  EXPECT_TRUE(new_key.decrypt_secret("late write", encrypt_context("late write")));
  EXPECT_EQ(new_key.derive_keys("ledger").size(), 1);
}

TEST_F(ReencryptionTest, PermanentKeyOutlivesEveryRotation) {
  proto::ClusterRecord cluster;
  set_master_key(cluster, old_key_, random_);
  const SecretBytes expected_key = derive_permanent_key(&cluster, old_key_, "request");
  cluster = replace_master_key(cluster, make_versions({1, 2}), random_).value();
  cluster = replace_master_key(cluster, make_versions({2, 3}), random_).value();

  EXPECT_EQ(derive_permanent_key(&cluster, MasterKey(make_versions({3})), "request"), expected_key);
}

}  // namespace
}  // namespace ipsecgw
