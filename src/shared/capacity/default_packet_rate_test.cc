#include "shared/capacity/default_packet_rate.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(DefaultPacketRateTest, SmallCommitmentHas500BytePackets) {
  EXPECT_EQ(get_default_packet_rate(0), 0);
  EXPECT_EQ(get_default_packet_rate(1), 1);
  EXPECT_EQ(get_default_packet_rate(20'000'000), 5000);
  EXPECT_EQ(get_default_packet_rate(100'000'000), 25'000);
}

TEST(DefaultPacketRateTest, LargeCommitmentHasLargerPackets) {
  EXPECT_EQ(get_default_packet_rate(100'000'001), 25'001);
  EXPECT_EQ(get_default_packet_rate(1'250'000'000), 127'679);
  EXPECT_GT(get_default_packet_rate(UINT64_MAX), UINT64_MAX / 11'200);
}

}  // namespace
}  // namespace ipsecgw
