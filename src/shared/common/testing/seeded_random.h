#pragma once

#include <random>

#include "shared/common/random.h"

namespace ipsecgw {

// A reproducible, insecure RandomSource.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(std::uint64_t seed) : engine_(seed) {}

  void fill_bytes(MutableByteSpan output) override {
    for (std::uint8_t& byte : output) byte = static_cast<std::uint8_t>(engine_());
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace ipsecgw
