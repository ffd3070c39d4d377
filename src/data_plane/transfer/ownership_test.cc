#include "data_plane/transfer/ownership.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

Ownership make_collecting(Epoch epoch) {
  Ownership ownership;
  EXPECT_TRUE(ownership.start_acquire(epoch));
  return ownership;
}

TEST(OwnershipTest, StartsEachEpochOnce) {
  Ownership ownership = make_collecting(5);
  ownership.start_registration();
  ownership.activate();
  EXPECT_FALSE(ownership.start_acquire(5));
  EXPECT_EQ(ownership.get_phase(), OwnershipPhase::active);
  EXPECT_TRUE(ownership.start_acquire(7));
  EXPECT_EQ(ownership.get_phase(), OwnershipPhase::collecting);
}

TEST(OwnershipTest, TakeoverFinishesAReleaseThatItAcceptedBeforeItsConfirmation) {
  Ownership ownership;
  ASSERT_TRUE(ownership.start_acquire(5, /*is_takeover=*/true));
  ownership.accept_release(5);

  ownership.confirm_takeover();

  EXPECT_TRUE(ownership.can_release(5));
  ASSERT_TRUE(ownership.start_acquire(6));
  EXPECT_FALSE(ownership.can_release(6));
}

TEST(OwnershipTest, TakeoverYieldsToItsOwnEpochUntilItIsConfirmed) {
  Ownership ownership;
  ASSERT_TRUE(ownership.start_acquire(5, /*is_takeover=*/true));
  EXPECT_TRUE(ownership.can_release(5));
  EXPECT_FALSE(Ownership(ownership).discard(4));
  EXPECT_TRUE(Ownership(ownership).discard(5));

  ownership.confirm_takeover();

  EXPECT_FALSE(ownership.can_release(5));
  EXPECT_FALSE(ownership.discard(5));
}

TEST(OwnershipTest, ReleaseAbandonsCollectionAndRaisesTheFence) {
  Ownership ownership = make_collecting(5);
  EXPECT_FALSE(ownership.can_release(5));
  ownership.release(8);
  EXPECT_EQ(ownership.get_phase(), OwnershipPhase::idle);
  EXPECT_TRUE(ownership.can_release(8));
  EXPECT_FALSE(ownership.can_release(7));
  EXPECT_FALSE(ownership.start_acquire(7));
  ASSERT_TRUE(ownership.start_acquire(9));
  EXPECT_FALSE(ownership.can_release(8));
}

TEST(OwnershipTest, DiscardSparesItsOwnEpochAndEndsTheRelease) {
  Ownership ownership = make_collecting(5);
  EXPECT_FALSE(ownership.discard(5));
  ownership.release(6);
  EXPECT_TRUE(ownership.discard(6));
  EXPECT_FALSE(ownership.can_release(6));
  EXPECT_FALSE(ownership.start_acquire(6));
}

TEST(OwnershipTest, LateDiscardDoesNotLowerTheFence) {
  Ownership ownership = make_collecting(5);
  ownership.release(9);
  EXPECT_TRUE(ownership.discard(6));
  EXPECT_TRUE(ownership.can_release(9));
  EXPECT_FALSE(ownership.start_acquire(8));
}

TEST(OwnershipDeathTest, AbortsOnActivationWithoutRegistration) {
  Ownership ownership = make_collecting(5);
  EXPECT_DEATH(ownership.activate(), "epoch=5 is activated");
}

}  // namespace
}  // namespace ipsecgw
