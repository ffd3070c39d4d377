#include "control_plane/store_admin/state_hashes.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

// Revision 2 creates the key "token", revision 3 deletes deleted_key, and later ones put "counter".
proto::StoreDisk hash_history(const std::string& deleted_key, Revision last_revision,
                              Revision compacted_revision = 0) {
  StateHasher hasher;
  for (Revision revision = std::max<Revision>(2, compacted_revision); revision <= last_revision;
       ++revision) {
    proto::etcd::KeyValue version;
    version.set_key(revision == 2 ? "token" : revision == 3 ? deleted_key : "counter");
    version.set_create_revision(revision == 3 ? 0 : std::min<Revision>(revision, 4));
    version.set_mod_revision(revision);
    hasher.add_version(version);
  }
  proto::StoreDisk disk;
  hasher.write_hashes(compacted_revision, disk);
  return disk;
}

TEST(StateHashesTest, LostDeletionIsOutvotedByDisksOfOtherRevisions) {
  const proto::StoreDisk corrupt = hash_history("tokem", 1000);
  const proto::StoreDisk lagging = hash_history("token", 987);
  const proto::StoreDisk compacted = hash_history("token", 1003, /*compacted_revision=*/900);

  EXPECT_TRUE(is_outvoted(corrupt, {&corrupt, &lagging, &compacted}));
  EXPECT_FALSE(is_outvoted(lagging, {&corrupt, &lagging, &compacted}));
  EXPECT_FALSE(is_outvoted(compacted, {&corrupt, &lagging, &compacted}));
  EXPECT_FALSE(is_outvoted(corrupt, {&corrupt, &lagging}));
}

}  // namespace
}  // namespace ipsecgw
