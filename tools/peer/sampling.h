// Seeded randomness for traffic and impairments. Keys come from a RandomSource instead.
#pragma once

#include <random>

#include "shared/common/time.h"

namespace ipsecgw::peer {

using RandomEngine = std::mt19937_64;

// Returns a uniform value in [0, 1).
[[nodiscard]] inline double sample_fraction(RandomEngine& engine) {
  return static_cast<double>(engine() >> 11) * 0x1p-53;
}

// Returns a uniform value in [0, limit), or zero if limit is zero.
[[nodiscard]] inline Duration sample_duration(RandomEngine& engine, Duration limit) {
  return std::chrono::duration_cast<Duration>(limit * sample_fraction(engine));
}

}  // namespace ipsecgw::peer
