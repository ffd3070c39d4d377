#pragma once

#include <cmath>
#include <cstring>
#include <initializer_list>
#include <iterator>
#include <vector>

#include "shared/common/random.h"
#include "shared/common/time.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw::simulator {

// SplitMix64, with distributions that, unlike the standard library's, are the same everywhere.
// Compilers evaluate arguments in different orders, so draw at most once in an argument list.
class Sampler final : public RandomSource {
 public:
  explicit Sampler(std::uint64_t seed) : state_(mix_bits(seed)) {}

  void fill_bytes(MutableByteSpan output) override {
    for (std::size_t offset = 0; offset < output.size(); offset += sizeof(std::uint64_t)) {
      const std::uint64_t bits = sample_bits();
      std::memcpy(&output[offset], &bits, std::min(sizeof(bits), output.size() - offset));
    }
  }

  [[nodiscard]] std::uint64_t sample_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Returns a value in [0, 1).
  [[nodiscard]] double sample_fraction() {
    return static_cast<double>(sample_bits() >> 11U) * 0x1p-53;
  }
  [[nodiscard]] bool sample_bool(double probability = 0.5) {
    return sample_fraction() < probability;
  }
  // Returns a value in [min, max].
  [[nodiscard]] std::size_t sample_integer(std::size_t min, std::size_t max) {
    return min + sample_bits() % (max - min + 1);
  }
  // Returns a value in [0, max).
  [[nodiscard]] Duration sample_duration(Duration max) {
    return std::chrono::duration_cast<Duration>(max * sample_fraction());
  }
  // Each order of magnitude between min and max is equally likely.
  [[nodiscard]] Duration sample_log_uniform(Duration min, Duration max) {
    const double factor = std::pow(to_seconds(max) / to_seconds(min), sample_fraction());
    return std::chrono::duration_cast<Duration>(min * factor);
  }

  // elements is not empty.
  template <typename Range>
  [[nodiscard]] auto& sample_element(Range& elements) {
    return *std::next(elements.begin(), sample_integer(0, elements.size() - 1));
  }
  template <typename T>
  [[nodiscard]] T sample_value(std::initializer_list<T> values) {
    return sample_element(values);
  }
  // Returns one to all of values, in random order. Each size is equally likely.
  template <typename T>
  [[nodiscard]] std::vector<T> sample_subset(std::vector<T> values) {
    const std::size_t size = sample_integer(1, values.size());
    for (std::size_t index = 0; index < size; ++index) {
      std::swap(values[index], values[sample_integer(index, values.size() - 1)]);
    }
    values.resize(size);
    return values;
  }

 private:
  std::uint64_t state_;
};

}  // namespace ipsecgw::simulator
