#include "control_plane/store/key_revisions.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

TEST(KeyRevisionsTest, KeepsSimilarKeysApart) {
  const std::vector<std::string> keys{"7",
                                      "ipsecgw/sessions/",
                                      "ipsecgw/sessions/07",
                                      "ipsecgw/sessions/4294967303",
                                      "ipsecgw/sessions/7",
                                      "ipsecgw/tunnels/7",
                                      "ipsecgw/users/acme/7"};
  KeyRevisions revisions;
  Revision revision = 0;
  for (const std::string& key : keys) revisions.set_revision(key, ++revision);

  EXPECT_EQ(revisions.list_keys(), keys);
  EXPECT_EQ(revisions.count_keys(), keys.size());
  revision = 0;
  for (const std::string& key : keys) {
    EXPECT_EQ(revisions.remove_key(key), ++revision) << key;
    EXPECT_EQ(revisions.remove_key(key), 0) << key;
  }
}

}  // namespace
}  // namespace ipsecgw
