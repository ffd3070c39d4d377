#include "control_plane/migration/store_migration.h"

#include <gmock/gmock.h>

#include "control_plane/migration/legacy_codec.h"
#include "control_plane/migration/testing/legacy_store.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw::migration {
namespace {

constexpr std::uint32_t tenant_count = 260;
constexpr std::uint32_t lease_count = 100;

// Passes each call to a LegacyStore, and lets a test act before or fail each commit.
class InterceptedStore final : public MigrationStore {
 public:
  // Returns false to fail the commit with that index without applying it.
  using Interceptor = std::function<bool(std::size_t commit_index, const Transaction&)>;

  InterceptedStore(LegacyStore& store, Interceptor interceptor)
      : store_(store), interceptor_(std::move(interceptor)) {}

  Expected<void> run_migration() {
    SecureRandom random;
    return migrate_store(*this, store_.master_key, random);
  }

  Expected<std::vector<StoreEvent>> read_prefix(std::string_view prefix) override {
    return store_.read_prefix(prefix);
  }
  std::vector<std::string> read_copies(const StoreEvent& entry) override {
    return store_.read_copies(entry);
  }
  Expected<Revision> commit_transaction(const Transaction& transaction) override {
    if (interceptor_(commit_count_++, transaction)) return store_.commit_transaction(transaction);
    return make_error(ErrorCode::unavailable, "the store does not answer");
  }

 private:
  LegacyStore& store_;
  Interceptor interceptor_;
  std::size_t commit_count_ = 0;
};

class StoreMigrationTest : public testing::Test {
 public:
  StoreMigrationTest() {
    for (std::uint32_t index = 0; index < tenant_count; ++index) {
      put_tenant(original, fmt::format("t{}", index), index % 50 == 0 ? 100'000 : 0,
                 index % 2 == 0 ? LegacyFormat::first : LegacyFormat::second);
    }
    for (std::uint32_t index = 0; index < lease_count; ++index) {
      proto::LeaseRecord lease;
      lease.set_epoch(index + 1);
      original.put_legacy_record("leases", format_key(index), lease);
    }
    proto::HandshakeClaimsRecord foreign_bucket;  // The migration deletes it.
    foreign_bucket.set_min_sa_init_revision(1'000'000);
    original.put_legacy_record("handshake_claims", "1", foreign_bucket);
    original.put_value("ipsecgw/clients/controller-1/0", "\1\x08\1");
  }

  static void put_tenant(LegacyStore& store, const std::string& name, std::size_t padding_size = 0,
                         LegacyFormat format = LegacyFormat::second) {
    proto::TenantRecord tenant;
    tenant.set_name(name);
    tenant.mutable_gateway_certificate()->add_chain(std::string(padding_size, 'a'));
    store.put_legacy_record("tenants", name, tenant, format);
  }

  // Omits mod_revision, which depends on the number of attempts.
  static std::map<std::string, std::pair<std::string, Revision>> list_values(
      const LegacyStore& store) {
    std::map<std::string, std::pair<std::string, Revision>> values;
    for (const auto& [key, entry] : store.entries) {
      const bool is_new = entry.create_revision == entry.mod_revision;
      values[key] = {entry.value.value(), is_new ? 0 : entry.create_revision};
    }
    return values;
  }

  static std::string get_cluster_value(const LegacyStore& store) {
    return store.entries.at(std::string(cluster_record_key)).value.value();
  }

  // Migrates a copy of original into `expected`, and returns the number of commits.
  std::size_t run_uninterrupted_migration() {
    std::size_t commit_count = 0;
    expected.emplace(original);
    EXPECT_TRUE(InterceptedStore(*expected, [&](auto&&...) {
                  ++commit_count;
                  return true;
                }).run_migration());
    EXPECT_GT(commit_count, 10);
    return commit_count;
  }

  LegacyStore original;
  std::optional<LegacyStore> expected;
};

TEST_F(StoreMigrationTest, GivesEachRecordAChecksumAndKeepsItsCreateRevision) {
  LegacyStore store = original;
  ASSERT_TRUE(needs_migration(get_cluster_value(store)));

  ASSERT_TRUE(store.run_migration());

  EXPECT_FALSE(needs_migration(get_cluster_value(store)));
  ClusterState state;
  ASSERT_TRUE(state.apply_update({1, store.read_prefix("").value()}));
  EXPECT_EQ(state.count_damaged_records(), 0);
  EXPECT_EQ(state.tenants.get_entries().size(), tenant_count);
  EXPECT_EQ(state.tenants.find_entry("t8")->create_revision,
            original.entries.at("ipsecgw/tenants/t8").create_revision);
  EXPECT_TRUE(find_key_version(*state.cluster.find_record(""), store.master_key));
  EXPECT_EQ(store.entries.at("ipsecgw/clients/controller-1/0").value, "\1\x08\1");
  EXPECT_THAT(store.read_prefix("ipsecgw/migration/").value(), testing::IsEmpty());
}

TEST_F(StoreMigrationTest, RewritesOnlyTheClusterRecordOfFormat3) {
  LegacyStore store;
  ASSERT_TRUE(store.run_migration());
  const std::string expected_value = get_cluster_value(store);
  const std::string cluster =
      store.read_table<proto::ClusterRecord>("cluster").at("").SerializeAsString();
  store.put_value(std::string(cluster_record_key),
                  encode_serialized_record(cluster_record_key, cluster, /*format=*/3));
  const std::string tenant_key = "ipsecgw/tenants/acme";
  const Revision tenant_revision =
      store.put_value(tenant_key, encode_serialized_record(tenant_key, "", /*format=*/3));
  ASSERT_TRUE(needs_migration(get_cluster_value(store)));

  ASSERT_TRUE(store.run_migration());

  EXPECT_EQ(get_cluster_value(store), expected_value);
  EXPECT_EQ(store.entries.at(tenant_key).mod_revision, tenant_revision);
  EXPECT_TRUE(store.read_table<proto::TenantRecord>("tenants").contains("acme"));
}

TEST_F(StoreMigrationTest, ChangesNothingInAMigratedOrEmptyStore) {
  LegacyStore store = original;
  ASSERT_TRUE(store.run_migration());
  InterceptedStore read_only_store(store, [](auto&&...) { return false; });
  EXPECT_TRUE(read_only_store.run_migration());
  store.entries.clear();
  EXPECT_TRUE(read_only_store.run_migration());
}

TEST_F(StoreMigrationTest, ChangesNothingWithAnotherMasterKey) {
  LegacyStore store = original;
  SecureRandom random;

  const auto result = migrate_store(store, MasterKey(SecretBytes(MasterKey::key_size, 8)), random);

  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::failed_precondition);
  EXPECT_TRUE(list_values(store) == list_values(original));
}

TEST_F(StoreMigrationTest, ResultIsTheSameAfterTwoInterruptionsAtAnyCommits) {
  const std::size_t commit_count = run_uninterrupted_migration();
  const auto expected_values = list_values(*expected);
  for (std::size_t first_index = 0; first_index < commit_count; ++first_index) {
    for (const std::size_t second_index : {std::size_t{1}, commit_count - first_index - 1}) {
      LegacyStore store = original;
      const auto stop_at = [&store](std::size_t stop_index) {
        return InterceptedStore(store,
                                [=](std::size_t index, auto&&) { return index != stop_index; })
            .run_migration();
      };
      ASSERT_FALSE(stop_at(first_index));
      // Neither release starts on it, unless nothing has changed.
      ASSERT_TRUE(needs_migration(get_cluster_value(store)));
      ASSERT_FALSE(decode_cluster_record(get_cluster_value(store)));
      ASSERT_EQ(decode_legacy_record(cluster_record_key, get_cluster_value(store)).has_value(),
                first_index == 0);
      std::ignore = stop_at(second_index);

      ASSERT_TRUE(store.run_migration());

      ASSERT_TRUE(list_values(store) == expected_values) << first_index << " " << second_index;
    }
  }
}

TEST_F(StoreMigrationTest, LateCommitOfAnInterruptedProcessChangesNothing) {
  const std::size_t commit_count = run_uninterrupted_migration();
  for (std::size_t stop_index = 0; stop_index < commit_count; ++stop_index) {
    LegacyStore store = original;
    Transaction late_transaction;
    ASSERT_FALSE(InterceptedStore(store, [&](std::size_t index, const Transaction& transaction) {
                   late_transaction = transaction;
                   return index != stop_index;
                 }).run_migration());
    ASSERT_TRUE(store.run_migration());

    EXPECT_EQ(store.commit_transaction(late_transaction), 0) << stop_index;
  }
}

TEST_F(StoreMigrationTest, ResultIsTheSameIfAnotherProcessOvertakesAtAnyCommit) {
  const std::size_t commit_count = run_uninterrupted_migration();
  const auto expected_values = list_values(*expected);
  for (std::size_t pause_index = 0; pause_index < commit_count; ++pause_index) {
    for (const std::size_t other_commit_count : {std::size_t{1}, commit_count / 2, commit_count}) {
      LegacyStore store = original;
      std::ignore = InterceptedStore(store, [&](std::size_t index, auto&&) {
                      if (index != pause_index) return true;
                      std::ignore = InterceptedStore(store, [&](std::size_t other_index, auto&&) {
                                      return other_index < other_commit_count;
                                    }).run_migration();
                      return true;
                    }).run_migration();

      ASSERT_TRUE(store.run_migration());

      ASSERT_TRUE(list_values(store) == expected_values)
          << pause_index << " " << other_commit_count;
    }
  }
}

TEST_F(StoreMigrationTest, KeepsEachWriteThatARunningControllerCommits) {
  const std::size_t commit_count = run_uninterrupted_migration();
  const StoreEvent& lease = original.entries.at("ipsecgw/leases/99");
  proto::TenantRecord tenant;
  tenant.set_name("late");
  const std::string key = "ipsecgw/tenants/late";
  const Transaction creation{{{lease.key, lease.mod_revision}},
                             {{key, encode_legacy_record(key, tenant)}}};
  std::size_t created_count = 0;
  for (std::size_t write_index = 0; write_index < commit_count; ++write_index) {
    LegacyStore store = original;
    bool is_created = false;

    ASSERT_TRUE(InterceptedStore(store, [&](std::size_t index, auto&&) {
                  if (index == write_index) is_created = store.commit_transaction(creation) != 0;
                  return true;
                }).run_migration());

    EXPECT_EQ(store.read_table<proto::TenantRecord>("tenants").contains("late"), is_created);
    created_count += is_created ? 1 : 0;
  }
  EXPECT_EQ(created_count, 3);  // Before the marker, and before each of two batches of leases.
}

TEST_F(StoreMigrationTest, RepairAtAnyCommitKeepsTheConfigurationAndRevivesNoRuntimeRecord) {
  const std::size_t commit_count = run_uninterrupted_migration();
  for (std::size_t stop_index = 0; stop_index < commit_count; ++stop_index) {
    LegacyStore store = original;
    ASSERT_FALSE(InterceptedStore(store, [&](std::size_t index, auto&&) {
                   return index != stop_index;
                 }).run_migration());
    LegacyStore rebuilt_store;
    for (const auto& [key, entry] : store.entries) {
      if (!key.starts_with("ipsecgw/leases/"))
        rebuilt_store.entries[key] = {key, entry.value, 1, 1};
    }

    ASSERT_TRUE(rebuilt_store.run_migration());

    EXPECT_EQ(rebuilt_store.read_table<proto::TenantRecord>("tenants").size(), tenant_count);
    EXPECT_THAT(rebuilt_store.read_prefix("ipsecgw/leases/").value(), testing::IsEmpty())
        << stop_index;
  }
}

TEST_F(StoreMigrationTest, DamagedRecordStaysDamagedUnlessAnotherMemberHasItIntact) {
  LegacyStore store = original;
  store.other_member_values["ipsecgw/tenants/t1"] = *store.entries.at("ipsecgw/tenants/t1").value;
  for (const char* key : {"ipsecgw/tenants/t1", "ipsecgw/tenants/t3"}) {
    store.entries.at(key).value->at(10) ^= 1;
  }

  ASSERT_TRUE(store.run_migration());

  ClusterState state;
  ASSERT_TRUE(state.apply_update({1, store.read_prefix("").value()}));
  EXPECT_THAT(state.tenants.get_damaged_keys(), testing::ElementsAre(testing::Key("t3")));
  EXPECT_EQ(state.tenants.find_record("t1")->name(), "t1");
}

}  // namespace
}  // namespace ipsecgw::migration
