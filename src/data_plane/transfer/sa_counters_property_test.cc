#include <gtest/gtest.h>

#include <set>

#include "data_plane/transfer/sa_counters.h"
#include "proto/release.pb.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/ledger/ledger_message.h"

namespace ipsecgw {
namespace {

// Returns the counters of the next owner, which also merges the release of a random earlier one.
SaCounters transfer_counters(const std::vector<proto::ReleasedCounters>& releases,
                             RandomSource& random) {
  SaCounters counters;
  if (random.generate_integer<std::uint8_t>() % 2 == 0) {
    counters.merge_release(releases.back());
  } else {
    counters.merge_sealed_entry({.inbound_mark = releases.back().highest_inbound_number(),
                                 .outbound_limit = releases.back().next_outbound_number()});
  }
  counters.merge_release(releases[random.generate_integer<std::size_t>() % releases.size()]);
  return counters;
}

TEST(SaCountersPropertyTest, NoChainOfMovesAndFailoversRepeatsANumber) {
  constexpr std::uint64_t packet_count = 20'000;
  SeededRandom random(1);
  SaCounters counters;
  std::vector<proto::ReleasedCounters> releases;
  std::set<std::uint64_t> accepted_numbers;
  for (std::uint64_t index = 1; index <= packet_count; ++index) {
    ASSERT_EQ(counters.next_outbound_number++, index);
    const std::uint64_t number = index + random.generate_integer<std::uint8_t>();
    const bool is_highest = accepted_numbers.empty() || number > *accepted_numbers.rbegin();
    if (counters.window.accept_number(number)) {
      ASSERT_TRUE(accepted_numbers.insert(number).second) << "repeated number=" << number;
    } else {
      ASSERT_FALSE(is_highest) << "rejected number=" << number;
    }
    if (random.generate_integer<std::uint8_t>() < 4) {
      releases.push_back(counters.export_counters(/*sa_id=*/1));
      counters = transfer_counters(releases, random);
    }
  }
}

}  // namespace
}  // namespace ipsecgw
