#include "control_plane/catalog/index_allocator.h"

#include <gtest/gtest.h>

#include "control_plane/placement/pool_options.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw {
namespace {

TunnelIndex allocate_index(TunnelIndexAllocator& allocator, const std::string& tenant) {
  const TunnelIndex index = allocator.select_index(tenant).value();
  allocator.take_index(index);
  return index;
}

TEST(TunnelIndexAllocatorTest, DistributionDoesNotDependOnOtherTenants) {
  for (const int other_tunnel_count : {0, 1000, 100'000}) {
    SeededRandom random(1);
    TunnelIndexAllocator allocator(random, PoolOptions().tunnel_index_bits);
    for (int count = 0; count < other_tunnel_count; ++count) allocate_index(allocator, "globex");

    std::array<int, 4> quartile_counts{};
    for (int count = 0; count < 4000; ++count)
      ++quartile_counts.at(allocate_index(allocator, "acme") >> 15U);

    for (const int count : quartile_counts) EXPECT_NEAR(count, 1000, 100) << other_tunnel_count;
  }
}

TEST(TunnelIndexAllocatorTest, PrefersOnlyTheTenantsOwnReleasedIndex) {
  SeededRandom random(1);
  TunnelIndexAllocator allocator(random, /*min_bit_count=*/17);
  const TunnelIndex index = allocate_index(allocator, "acme");
  allocator.release_index(index, "acme");

  EXPECT_NE(allocator.select_index("globex"), index);
  EXPECT_EQ(allocate_index(allocator, "acme"), index);
  EXPECT_NE(allocator.select_index("acme"), index);
}

TEST(TunnelIndexAllocatorTest, AllocatesEveryIndexOnce) {
  SeededRandom random(1);
  TunnelIndexAllocator allocator(random, /*min_bit_count=*/1);
  std::vector<bool> is_taken(max_tunnel_index + 1);
  is_taken[0] = true;
  for (TunnelIndex count = 0; count < max_tunnel_index; ++count) {
    const TunnelIndex index = allocate_index(allocator, "acme");
    ASSERT_FALSE(is_taken.at(index));
    is_taken[index] = true;
  }
  EXPECT_EQ(allocator.select_index("acme"), std::nullopt);
}

}  // namespace
}  // namespace ipsecgw
