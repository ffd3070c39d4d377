#include "shared/packet/rendezvous_hash.h"

#include <gtest/gtest.h>

#include <map>

namespace ipsecgw {
namespace {

TEST(RendezvousHashTest, SpreadsKeysEvenlyAndMovesOnlyThoseOfARemovedCandidate) {
  const std::vector<IncarnationId> candidates = {{0, 1}, {0, 2}, {0, 3}, {0, 4}};
  const std::vector<IncarnationId> remaining = {{0, 3}, {0, 2}, {0, 1}};
  std::map<IncarnationId, int> key_counts;
  for (std::uint64_t key = 0; key < 40'000; ++key) {
    const IncarnationId selected = *select_by_rendezvous_hash(key, candidates);
    ++key_counts[selected];
    ASSERT_EQ(*select_by_rendezvous_hash(key, remaining) != selected,
              selected == candidates.back());
  }
  for (const IncarnationId& candidate : candidates) EXPECT_NEAR(key_counts[candidate], 10'000, 400);
}

}  // namespace
}  // namespace ipsecgw
