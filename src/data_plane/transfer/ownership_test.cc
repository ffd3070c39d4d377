#include "data_plane/transfer/ownership.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

constexpr WorkerId local_worker{{1, 1}, 0};
constexpr WorkerId sibling_worker{{1, 1}, 1};
constexpr WorkerId remote_worker{{2, 2}, 0};

Ownership make_collecting(Epoch epoch, const std::vector<WorkerId>& predecessors) {
  Ownership ownership;
  EXPECT_TRUE(ownership.start_acquire(epoch, local_worker, predecessors));
  return ownership;
}

TEST(OwnershipTest, RegistersOnlyAfterEveryOtherPredecessor) {
  Ownership ownership =
      make_collecting(5, {remote_worker, local_worker, sibling_worker, remote_worker});
  ownership.record_collection(remote_worker);
  EXPECT_FALSE(ownership.start_registration());
  ownership.record_collection(sibling_worker);
  EXPECT_TRUE(ownership.start_registration());
  EXPECT_FALSE(ownership.start_registration());
  ownership.activate();
  EXPECT_EQ(ownership.get_phase(), OwnershipPhase::active);
}

TEST(OwnershipTest, CountsEachReleasedSaOnce) {
  Ownership ownership = make_collecting(5, {remote_worker});
  ownership.record_released_sa(remote_worker, /*sa_id=*/7, /*sa_count=*/2);
  ownership.record_released_sa(remote_worker, /*sa_id=*/7, /*sa_count=*/2);
  EXPECT_TRUE(ownership.is_pending(5, remote_worker));
  ownership.record_released_sa(remote_worker, /*sa_id=*/8, /*sa_count=*/2);
  EXPECT_FALSE(ownership.is_pending(5, remote_worker));
}

TEST(OwnershipTest, LaterAcquireCollectsAgain) {
  Ownership ownership = make_collecting(5, {remote_worker});
  ownership.record_collection(remote_worker);
  EXPECT_FALSE(ownership.start_acquire(5, local_worker, {&remote_worker, 1}));
  ASSERT_TRUE(ownership.start_acquire(7, local_worker, {&remote_worker, 1}));
  EXPECT_TRUE(ownership.is_pending(7, remote_worker));
  EXPECT_FALSE(ownership.is_pending(5, remote_worker));
}

TEST(OwnershipTest, ReleaseAbandonsCollectionAndRaisesTheFence) {
  Ownership ownership = make_collecting(5, {remote_worker});
  EXPECT_FALSE(ownership.can_release(5));
  ownership.release(8);
  EXPECT_EQ(ownership.get_phase(), OwnershipPhase::idle);
  EXPECT_FALSE(ownership.start_registration());
  EXPECT_TRUE(ownership.can_release(8));
  EXPECT_FALSE(ownership.can_release(7));
  EXPECT_FALSE(ownership.start_acquire(7, local_worker, {}));
  ASSERT_TRUE(ownership.start_acquire(9, local_worker, {}));
  EXPECT_FALSE(ownership.can_release(8));
}

TEST(OwnershipTest, DiscardSparesItsOwnEpochAndEndsTheRelease) {
  Ownership ownership = make_collecting(5, {});
  EXPECT_FALSE(ownership.discard(5));
  ownership.release(6);
  EXPECT_TRUE(ownership.discard(6));
  EXPECT_FALSE(ownership.can_release(6));
  EXPECT_FALSE(ownership.start_acquire(6, local_worker, {}));
}

TEST(OwnershipTest, LateDiscardDoesNotLowerTheFence) {
  Ownership ownership = make_collecting(5, {});
  ownership.release(9);
  EXPECT_TRUE(ownership.discard(6));
  EXPECT_TRUE(ownership.can_release(9));
  EXPECT_FALSE(ownership.start_acquire(8, local_worker, {}));
}

TEST(OwnershipDeathTest, AbortsOnActivationWithoutRegistration) {
  Ownership ownership = make_collecting(5, {remote_worker});
  EXPECT_DEATH(ownership.activate(), "epoch=5 is activated");
}

}  // namespace
}  // namespace ipsecgw
