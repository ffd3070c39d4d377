#pragma once

#include <array>
#include <cstddef>

namespace ipsecgw {

// Bounds the load of the busiest of several buckets, over which a hash spreads weighted items.
// It is a Chernoff bound, so it holds for few heavy items as well as for many light ones.
class HashedLoad {
 public:
  static constexpr double max_excess_probability = 0.01;

  explicit HashedLoad(std::size_t bucket_count = 1)
      : bucket_count_(static_cast<double>(bucket_count)) {}

  // A negative item_count removes items.
  void add_items(double weight, double item_count);

  // Some bucket exceeds the result with at most max_excess_probability.
  [[nodiscard]] double get_max_load() const;

 private:
  static constexpr std::size_t exponent_count = 16;

  double bucket_count_;
  // log E[exp(exponent * load of one bucket)] for each exponent, which is a sum over the items.
  std::array<double, exponent_count> cumulants_{};
};

}  // namespace ipsecgw
