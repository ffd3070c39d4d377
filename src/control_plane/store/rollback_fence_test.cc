#include "control_plane/store/rollback_fence.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

StoreEvent make_client_write(const std::string& client, Revision mod_revision) {
  return {.key = "ipsecgw/clients/" + client, .value = "batch", .mod_revision = mod_revision};
}

TEST(RollbackFenceTest, RequiresNoWriteWithACorruptRevision) {
  RollbackFence fence;
  fence.record_update(
      {.revision = 200, .events = {make_client_write("a", 199), make_client_write("b", 8380)}},
      /*is_snapshot=*/true);

  proto::etcd::TxnRequest request;
  fence.require_history(request);

  ASSERT_EQ(request.compare_size(), 1);
  EXPECT_EQ(request.compare(0).key(), "ipsecgw/clients/a");
}

TEST(RollbackFenceTest, TakesNoMarkFromTheDiskOfOneMember) {
  RollbackFence fence;

  fence.record_update({.revision = 200, .events = {make_client_write("a", 200)}},
                      /*is_snapshot=*/true);
  EXPECT_EQ(fence.get_history_mark().revision, 0);

  fence.record_update({.revision = 201, .events = {make_client_write("b", 201)}},
                      /*is_snapshot=*/false);
  EXPECT_EQ(fence.get_history_mark().revision, 201);
}

}  // namespace
}  // namespace ipsecgw
