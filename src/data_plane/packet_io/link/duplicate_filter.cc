#include "data_plane/packet_io/link/duplicate_filter.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace ipsecgw {
namespace {

// 64 KiB of TCP at the smallest MSS that Linux accepts by default.
constexpr std::size_t max_part_count = 65'536 / 48 + 1;

}  // namespace

DuplicateFilter::DuplicateFilter(std::uint32_t highest_counter) {
  for (std::uint32_t distance = 0; distance < window_size; ++distance) {
    accept_counter(highest_counter - distance);
  }
}

void DuplicateFilter::allocate_blocks(std::uint32_t first_counter) {
  blocks_.resize(window_size / Block::size);
  highest_counter_ = first_counter;
}

bool DuplicateFilter::accept_aggregate_part(std::uint32_t counter, ByteSpan packet) {
  const std::size_t hash = absl::HashOf(as_string_view(packet));
  if (accept_counter(counter)) {
    split_aggregates_.resize(max_split_aggregate_count);
    SplitAggregate& aggregate =
        split_aggregates_[split_aggregate_count_++ % max_split_aggregate_count];
    aggregate.counter = counter;
    aggregate.part_hashes.assign(1, hash);
    return true;
  }
  for (std::size_t age = 1; age <= std::min(split_aggregate_count_, max_split_aggregate_count);
       ++age) {
    auto& [aggregate_counter, hashes] =
        split_aggregates_[(split_aggregate_count_ - age) % max_split_aggregate_count];
    if (aggregate_counter != counter) continue;
    if (hashes.size() == max_part_count || std::ranges::count(hashes, hash) != 0) return false;
    hashes.push_back(hash);
    return true;
  }
  return false;
}

}  // namespace ipsecgw
