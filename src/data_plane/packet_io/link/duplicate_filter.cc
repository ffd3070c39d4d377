#include "data_plane/packet_io/link/duplicate_filter.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace ipsecgw {
namespace {

// 64 KiB of TCP at the smallest MSS that Linux accepts by default.
constexpr std::size_t max_part_count = 65'536 / 48 + 1;

// Serial number arithmetic (RFC 1982).
bool is_before(std::uint32_t counter, std::uint32_t other_counter) {
  return static_cast<std::int32_t>(counter - other_counter) < 0;
}

}  // namespace

DuplicateFilter::DuplicateFilter(std::uint32_t highest_counter) {
  for (std::uint32_t distance = 0; distance < window_size; ++distance) {
    accept_counter(highest_counter - distance);
  }
}

bool DuplicateFilter::accept_counter(std::uint32_t counter) {
  if (blocks_.empty()) [[unlikely]] {
    blocks_.resize(window_size / Block::size);
    highest_counter_ = counter;
  }
  if (is_before(highest_counter_, counter)) highest_counter_ = counter;
  Block& block = blocks_[counter % window_size / Block::size];
  const std::uint32_t first_counter = counter / Block::size * Block::size;
  if (block.first_counter != first_counter) {
    if (block.seen_bits != 0 && is_before(first_counter, block.first_counter)) return false;
    block = {first_counter};
  }
  const std::uint32_t bit = 1U << (counter % Block::size);
  const bool is_new = (block.seen_bits & bit) == 0;
  block.seen_bits |= bit;
  return is_new;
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
