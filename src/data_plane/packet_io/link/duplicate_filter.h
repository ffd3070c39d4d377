#pragma once

#include <optional>
#include <vector>

#include "shared/common/bytes.h"

namespace ipsecgw {

// Recognizes the steered datagrams of one link that the network has duplicated.
class DuplicateFilter {
 public:
  // A front end's CPUs take counters in one order and send in another, so the window covers the
  // stall of one CPU: 130 ms at a million packets a second.
  static constexpr std::uint32_t window_size = 1U << 17U;
  // The number of split aggregates whose segments may be interleaved.
  static constexpr std::size_t max_split_aggregate_count = 64;

  DuplicateFilter() = default;
  // Refuses highest_counter and every counter before it.
  explicit DuplicateFilter(std::uint32_t highest_counter);

  // For a single packet or a whole aggregate. Returns false if counter may have been seen.
  bool accept_counter(std::uint32_t counter) {
    if (blocks_.empty()) [[unlikely]]
      allocate_blocks(counter);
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
  // For a part of an aggregate. The parts share counter, so only their content tells them apart.
  [[nodiscard]] bool accept_aggregate_part(std::uint32_t counter, ByteSpan packet);

  [[nodiscard]] std::optional<std::uint32_t> get_highest_counter() const {
    return blocks_.empty() ? std::nullopt : std::optional(highest_counter_);
  }

 private:
  struct Block {
    static constexpr std::uint32_t size = 32;

    std::uint32_t first_counter = 0;
    std::uint32_t seen_bits = 0;  // Zero until the block is first used.
  };
  struct SplitAggregate {
    std::uint32_t counter = 0;
    std::vector<std::size_t> part_hashes;
  };

  // Serial number arithmetic (RFC 1982).
  static bool is_before(std::uint32_t counter, std::uint32_t other_counter) {
    return static_cast<std::int32_t>(counter - other_counter) < 0;
  }
  void allocate_blocks(std::uint32_t first_counter);

  // Both are rings, and are allocated at their first use.
  std::vector<Block> blocks_;
  std::vector<SplitAggregate> split_aggregates_;
  std::size_t split_aggregate_count_ = 0;
  std::uint32_t highest_counter_ = 0;
};

}  // namespace ipsecgw
