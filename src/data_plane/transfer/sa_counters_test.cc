#include "data_plane/transfer/sa_counters.h"

#include <gtest/gtest.h>

#include "proto/release.pb.h"
#include "shared/ledger/ledger_message.h"

namespace ipsecgw {
namespace {

SaCounters make_counters(std::uint64_t next_number, const std::vector<std::uint64_t>& seen_numbers,
                         std::uint16_t peer_port) {
  SaCounters counters{.next_outbound_number = next_number, .observed_peer = {.port = peer_port}};
  for (const std::uint64_t number : seen_numbers)
    EXPECT_TRUE(counters.window.accept_number(number));
  return counters;
}

TEST(SaCountersTest, ReleasesMergeToTheirUnionInEitherOrder) {
  const SaCounters first = make_counters(50, {1, 3}, /*peer_port=*/1000);
  const SaCounters second = make_counters(20, {2, 9}, /*peer_port=*/2000);
  for (auto [merged, other] : {std::pair(first, second), std::pair(second, first)}) {
    merged.merge_release(other.export_counters(/*sa_id=*/1));
    EXPECT_EQ(merged.next_outbound_number, 50);
    EXPECT_EQ(merged.observed_peer.port, 2000);
    EXPECT_EQ(merged.window, make_counters(0, {1, 2, 3, 9}, 0).window);
  }
}

TEST(SaCountersTest, SealedEntryUsesUpEveryNumberThatItCovers) {
  SaCounters counters = make_counters(20, {9}, /*peer_port=*/1000);
  counters.merge_sealed_entry({.inbound_mark = 7, .outbound_limit = 100});
  EXPECT_EQ(counters.next_outbound_number, 100);
  EXPECT_EQ(counters.observed_peer.port, 1000);
  EXPECT_EQ(counters.window, make_counters(0, {1, 2, 3, 4, 5, 6, 7, 9}, 0).window);
}

}  // namespace
}  // namespace ipsecgw
