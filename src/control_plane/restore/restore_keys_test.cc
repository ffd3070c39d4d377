#include "control_plane/restore/restore_keys.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/store/cluster_record.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw {
namespace {

// Each version repeats one character of names.
SecretBytes make_key_versions(std::string_view names) {
  SecretBytes versions;
  for (const char name : names) versions.insert(versions.end(), MasterKey::key_size, name);
  return versions;
}

// Returns the record of a cluster that has had each of the keys in turn.
proto::ClusterRecord make_rotated_cluster(std::string_view names) {
  SeededRandom random(1);
  proto::ClusterRecord cluster;
  set_master_key(cluster, MasterKey(make_key_versions(names.substr(0, 1))), random);
  for (std::size_t count = 2; count <= names.size(); ++count) {
    cluster =
        replace_master_key(cluster, make_key_versions(names.substr(0, count)), random).value();
  }
  return cluster;
}

Expected<RestoreKeys> select_keys(std::string_view backup_names, std::string_view stored_names,
                                  std::string_view file_names) {
  ClusterState stored;
  const std::string value = encode_cluster_record(make_rotated_cluster(stored_names));
  RETURN_IF_ERROR(stored.apply_update({1, {{std::string(cluster_record_key), value, 1, 1}}}));
  return select_restore_keys(make_rotated_cluster(backup_names), stored,
                             make_key_versions(file_names));
}

// The arguments are the keys of the backup's cluster, of the new store and of master_key_file.
class RestoreKeysTest : public testing::TestWithParam<std::array<const char*, 3>> {};

TEST_P(RestoreKeysTest, StoreKeepsItsKeyAndGetsTheRequestIdKeyOfTheBackup) {
  const auto [backup_names, stored_names, file_names] = GetParam();
  const RestoreKeys keys = select_keys(backup_names, stored_names, file_names).value();

  const std::string_view names = stored_names;
  MasterKey controller_key(make_key_versions(names.substr(names.size() - 1)));
  ASSERT_TRUE(open_master_key(keys.cluster, controller_key));
  EXPECT_EQ(derive_permanent_key(&keys.cluster, controller_key, "request"),
            MasterKey(make_key_versions("a")).derive_key("request"));
}

INSTANTIATE_TEST_SUITE_P(Rotations, RestoreKeysTest,
                         testing::Values(std::array{"a", "a", "a"}, std::array{"ab", "b", "b"},
                                         std::array{"a", "b", "ab"}, std::array{"a", "ab", "ab"},
                                         std::array{"ab", "cd", "bd"}));

TEST(RetiredRestoreKeyTest, RefusesStoreUnderKeyThatTheBackupHasRetired) {
  EXPECT_THAT(select_keys("ab", "a", "ab").error().message,
              testing::HasSubstr("retired before the backup"));
}

}  // namespace
}  // namespace ipsecgw
