// How far ahead of its next outbound sequence number an SA reserves.
//
// A failover skips the unused part of a reservation. A block is therefore as large as the count of
// numbers that this owner has used, within fixed bounds: a fast SA reserves far enough ahead to
// send through a ledger stall, and a failover skips at most min_outbound_block_size numbers or as
// many as the failed owner used.
#pragma once

#include <algorithm>
#include <cstdint>

#include "shared/common/identifiers.h"

namespace ipsecgw {

inline constexpr std::uint64_t min_outbound_block_size = 1U << 15U;
inline constexpr std::uint64_t max_outbound_block_size = 1U << 20U;

// Replace an SA that has lived through this many epochs. Until then, failovers cannot move its
// counter 2^31 past the last number sent, so an ESN peer still infers the high-order bits.
inline constexpr Epoch max_sa_epoch_count = 1U << 15U;
static_assert(max_outbound_block_size + max_sa_epoch_count * min_outbound_block_size < 1U << 31U);

// Returns the outbound_limit to replicate: requested_limit itself while over half a block remains.
// first_number was next_number at activation, and requested_limit is the previous result, or zero.
// The result may exceed the SA's sequence space, which the sender enforces.
[[nodiscard]] constexpr std::uint64_t plan_outbound_limit(std::uint64_t first_number,
                                                          std::uint64_t next_number,
                                                          std::uint64_t requested_limit) {
  const std::uint64_t block_size =
      std::clamp(next_number - first_number, min_outbound_block_size, max_outbound_block_size);
  return next_number + block_size / 2 < requested_limit ? requested_limit
                                                        : next_number + block_size;
}

}  // namespace ipsecgw
