#include "control_plane/shard/handshake_claims.h"

#include <gtest/gtest.h>

#include "control_plane/store/damaged_records.h"

namespace ipsecgw {
namespace {

using Insertion = HandshakeClaims::Insertion;

struct HandshakeClaimsTest : ::testing::Test {
  Insertion insert_claim(ike::IkeSpi local_spi, Revision revision, std::uint64_t tunnel_uid) {
    proto::HandshakeClaim claim;
    claim.set_local_ike_spi(local_spi);
    claim.set_sa_init_revision(revision);
    claim.set_tunnel_uid(tunnel_uid);
    return HandshakeClaims::insert_claim(bucket, claim);
  }

  proto::HandshakeClaimsRecord bucket;
};

TEST_F(HandshakeClaimsTest, EvictionNeverAdmitsASecondTunnel) {
  std::map<ike::IkeSpi, Revision> claimed_revisions;
  for (ike::IkeSpi spi = 1; spi <= 200; ++spi) {
    // The revisions repeat and are out of order, by less than the size of a bucket.
    const auto revision = static_cast<Revision>(spi + spi * 3 % 7);
    ASSERT_EQ(insert_claim(spi, revision, 1), Insertion::inserted);
    ASSERT_EQ(insert_claim(spi, revision, 1), Insertion::already_present);
    claimed_revisions[spi] = revision;
    for (const auto& [claimed_spi, claimed_revision] : claimed_revisions) {
      ASSERT_EQ(insert_claim(claimed_spi, claimed_revision, 2), Insertion::refused);
    }
  }
  EXPECT_EQ(bucket.claims_size(), HandshakeClaims::max_claims_per_bucket);
}

TEST_F(HandshakeClaimsTest, EvictionOfALateClaimDoesNotLowerTheMinimumRevision) {
  for (ike::IkeSpi spi = 1; spi <= HandshakeClaims::max_claims_per_bucket; ++spi) {
    ASSERT_EQ(insert_claim(spi, 50, 1), Insertion::inserted);
  }
  EXPECT_EQ(insert_claim(100, 10, 1), Insertion::inserted);
  EXPECT_EQ(insert_claim(101, 60, 1), Insertion::inserted);
  EXPECT_EQ(insert_claim(1, 50, 2), Insertion::refused);
}

TEST_F(HandshakeClaimsTest, DamagedBucketRefusesOnlyEarlierHandshakes) {
  ASSERT_TRUE(fill_substitute(std::uint32_t{0}, /*revision=*/50, bucket));
  EXPECT_EQ(insert_claim(1, 49, 1), Insertion::refused);
  EXPECT_EQ(insert_claim(2, 50, 1), Insertion::inserted);
}

}  // namespace
}  // namespace ipsecgw
