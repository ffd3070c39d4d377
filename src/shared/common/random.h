// Randomness as an injected dependency, so that a seed reproduces a simulated run.
#pragma once

#include <concepts>

#include "shared/common/bytes.h"

namespace ipsecgw {

class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual void fill_bytes(MutableByteSpan output) = 0;

  template <std::unsigned_integral T>
  [[nodiscard]] T generate_integer() {
    T value = 0;
    fill_bytes({reinterpret_cast<std::uint8_t*>(&value), sizeof(value)});
    return value;
  }
};

// OpenSSL's cryptographically secure generator. Thread-safe.
class SecureRandom final : public RandomSource {
 public:
  void fill_bytes(MutableByteSpan output) override;
};

}  // namespace ipsecgw
