#include "control_plane/store_admin/member_comparison.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

using testing::ElementsAre;

const StoreDigest intact_digest{{"key", {.mod_revision = 5, .value_hash = 1}}};
const StoreDigest changed_digest{{"key", {.mod_revision = 5, .value_hash = 2}}};
const StoreDigest damaged_digest{{"key", {.mod_revision = 5, .value_hash = 3, .is_damaged = true}}};

TEST(MemberComparisonTest, ValidChecksumOutranksMajority) {
  EXPECT_THAT(select_intact_digests({damaged_digest, damaged_digest, intact_digest}).value(),
              ElementsAre(2));
}

TEST(MemberComparisonTest, MajorityDecidesRecordWithoutChecksum) {
  EXPECT_THAT(select_intact_digests({changed_digest, intact_digest, intact_digest}).value(),
              ElementsAre(1, 2));
}

TEST(MemberComparisonTest, OnlyEarlierCopyBreaksTie) {
  const std::vector digests{changed_digest, intact_digest};
  EXPECT_THAT(select_intact_digests(digests).error().message,
              testing::HasSubstr("differ in key \"key\""));
  EXPECT_THAT(select_intact_digests(digests, [] { return intact_digest; }).value(), ElementsAre(1));
}

TEST(MemberComparisonTest, DeletionInEarlierCopyExposesRevivedRecord) {
  const auto read_deletion = [] { return StoreDigest{{"key", {.mod_revision = 6}}}; };
  EXPECT_THAT(select_intact_digests({intact_digest, {}}, read_deletion).value(), ElementsAre(1));
}

}  // namespace
}  // namespace ipsecgw
