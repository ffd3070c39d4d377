#include "control_plane/placement/share_division.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

using testing::ElementsAre;

std::vector<double> divide_hundred(const ShareClaim& first, const ShareClaim& second) {
  return divide_total(100, std::array{first, second});
}

TEST(ShareDivisionTest, IdleTenantHasSharesByTunnelCount) {
  EXPECT_THAT(divide_hundred({0, false, 1}, {0, false, 3}), ElementsAre(25, 75));
}

TEST(ShareDivisionTest, LimitedClaimGetsAllThatIsUnclaimed) {
  EXPECT_THAT(divide_hundred({5, true, 1}, {30, false, 3}), ElementsAre(70, 30));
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
