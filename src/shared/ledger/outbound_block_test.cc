#include "shared/ledger/outbound_block.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(OutboundBlockTest, ReserveIsNeverExhaustedAndBoundedByUse) {
  constexpr std::uint64_t first_number = 5'000'000'000;
  std::uint64_t limit = 0;
  int raise_count = 0;
  for (std::uint64_t used_count = 0; used_count < 100'000'000; used_count += 1000) {
    const std::uint64_t next_number = first_number + used_count;
    const std::uint64_t new_limit = plan_outbound_limit(first_number, next_number, limit);
    ASSERT_GE(new_limit, limit);
    if (std::exchange(limit, new_limit) != new_limit) ++raise_count;

    const std::uint64_t reserve = limit - next_number;
    ASSERT_GT(reserve, min_outbound_block_size / 2);
    ASSERT_LE(reserve, std::max(used_count, min_outbound_block_size));
    ASSERT_LE(reserve, max_outbound_block_size);
  }
  EXPECT_LT(raise_count, 250);
}

}  // namespace
}  // namespace ipsecgw
