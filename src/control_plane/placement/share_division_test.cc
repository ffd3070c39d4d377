#include "control_plane/placement/share_division.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

using testing::ElementsAre;

std::vector<double> divide_hundred(const ShareClaim& first, const ShareClaim& second) {
  return divide_total(100, std::array{first, second});
}

TEST(ShareDivisionTest, IdleTenantHasSharesByTunnelCount) {
  EXPECT_THAT(divide_hundred({0, false, 1}, {0, false, 3}), ElementsAre(25, 75));
}

TEST(ShareDivisionTest, LimitedClaimGetsAllThatIsUnclaimedNearTheTotal) {
  EXPECT_THAT(divide_hundred({35, true, 1}, {30, false, 3}), ElementsAre(70, 30));
  EXPECT_THAT(divide_hundred({5, true, 1}, {90, false, 3}), ElementsAre(10, 90));
}

TEST(ShareDivisionTest, LimitedClaimNearlyQuadruplesFarBelowTheTotal) {
  EXPECT_GE(divide_hundred({1, true, 1}, {0, false, 999})[0], 3.9);
}

TEST(ShareDivisionTest, ClaimThatIsLimitedInAnotherDimensionTakesNothingMore) {
  EXPECT_THAT(divide_hundred({0, true, 1}, {0, false, 3}), ElementsAre(25, 75));
}

TEST(ShareDivisionTest, SmallLimitedClaimLeavesAShareForAnIdleOne) {
  const std::vector<double> shares = divide_hundred({2, true, 1}, {0, false, 1});
  EXPECT_GE(shares[0], 50);
  EXPECT_GE(shares[1], 40);
}

TEST(ShareDivisionTest, SmallLimitedClaimGrowsBesideLargeOne) {
  EXPECT_THAT(divide_hundred({5, true, 1}, {200, true, 1}), ElementsAre(10, 90));
}

TEST(ShareDivisionTest, NoiseAroundTheTotalDoesNotLowerTheMeanShareOfLargestClaim) {
  const ShareClaim largest{60, false, 1};
  EXPECT_GE(
      divide_hundred(largest, {35, false, 99})[0] + divide_hundred(largest, {45, false, 99})[0],
      120);
}

}  // namespace
}  // namespace ipsecgw
