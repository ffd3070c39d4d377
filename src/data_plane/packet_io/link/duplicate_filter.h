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
  bool accept_counter(std::uint32_t counter);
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

  // Both are rings, and are allocated at their first use.
  std::vector<Block> blocks_;
  std::vector<SplitAggregate> split_aggregates_;
  std::size_t split_aggregate_count_ = 0;
  std::uint32_t highest_counter_ = 0;
};

}  // namespace ipsecgw
