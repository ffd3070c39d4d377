// A controller's rank is the number of its connections to controllers, plus these values.
#pragma once

#include <cstdint>

namespace ipsecgw {

// It reaches the store, and its mirror has caught up.
inline constexpr std::uint32_t store_rank = 1U << 16U;
// It is connected to more than half of the configured controllers, including itself.
inline constexpr std::uint32_t majority_rank = 1U << 15U;

}  // namespace ipsecgw
