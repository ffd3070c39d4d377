#include "data_plane/packet_io/link/duplicate_filter.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

constexpr std::uint32_t window_size = DuplicateFilter::window_size;

TEST(DuplicateFilterTest, AcceptsEachCounterOnceAcrossTheWrap) {
  DuplicateFilter filter;
  constexpr std::uint32_t first_counter = 0U - window_size - 5;
  for (std::uint32_t offset = 0; offset < 3 * window_size; ++offset) {
    ASSERT_TRUE(filter.accept_counter(first_counter + offset));
    ASSERT_FALSE(filter.accept_counter(first_counter + offset / 2));
  }
}

TEST(DuplicateFilterTest, AcceptsLateCountersOnlyWithinTheWindow) {
  DuplicateFilter filter;
  for (std::uint32_t counter = 2; counter < window_size; ++counter) filter.accept_counter(counter);
  EXPECT_TRUE(filter.accept_counter(0));
  EXPECT_TRUE(filter.accept_counter(window_size));
  EXPECT_FALSE(filter.accept_counter(1));
}

TEST(DuplicateFilterTest, RestoredFilterRefusesEarlierCounters) {
  DuplicateFilter filter(/*highest_counter=*/1'000'000);
  for (const std::uint32_t counter : {1'000'000, 999'000, 5}) {
    EXPECT_FALSE(filter.accept_counter(counter));
  }
  EXPECT_TRUE(filter.accept_counter(1'000'001));
}

TEST(DuplicateFilterTest, AcceptsEachPartOfASplitAggregateOnce) {
  DuplicateFilter filter;
  for (const bool is_new : {true, false}) {
    for (const Bytes& part : {Bytes{1}, Bytes{2}}) {
      EXPECT_EQ(filter.accept_aggregate_part(7, part), is_new);
      EXPECT_EQ(filter.accept_aggregate_part(8, part), is_new);
    }
  }
  EXPECT_FALSE(filter.accept_counter(7));
  EXPECT_TRUE(filter.accept_counter(9));
  EXPECT_FALSE(filter.accept_aggregate_part(9, Bytes{1}));
}

TEST(DuplicateFilterTest, RefusesPartsOfAnEvictedAggregate) {
  DuplicateFilter filter;
  for (std::uint32_t counter = 0; counter <= DuplicateFilter::max_split_aggregate_count;
       ++counter) {
    EXPECT_TRUE(filter.accept_aggregate_part(counter, Bytes{1}));
  }
  EXPECT_FALSE(filter.accept_aggregate_part(0, Bytes{1}));
  EXPECT_TRUE(filter.accept_aggregate_part(1, Bytes{2}));
}

}  // namespace
}  // namespace ipsecgw
