#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "checker/packet_record.h"

namespace ipsecgw::checker {

// A log-linear histogram. Quantiles are rounded up, by less than 1%.
class DelayHistogram {
 public:
  DelayHistogram() = default;
  // Restores the histogram whose get_bucket_counts() returned bucket_counts.
  explicit DelayHistogram(std::vector<std::uint64_t> bucket_counts)
      : bucket_counts_(std::move(bucket_counts)) {}

  // delay is not negative.
  void add_sample(Microseconds delay);
  // Limits delay to the range of add_sample().
  void add_long_sample(Duration delay) {
    add_sample(
        std::chrono::ceil<Microseconds>(std::clamp<Duration>(delay, 0s, Microseconds::max())));
  }
  void merge(const DelayHistogram& other);

  // quantile is in (0, 1]. Returns nullopt if there is no sample.
  [[nodiscard]] std::optional<Microseconds> get_quantile(double quantile) const;
  [[nodiscard]] const std::vector<std::uint64_t>& get_bucket_counts() const {
    return bucket_counts_;
  }

 private:
  std::vector<std::uint64_t> bucket_counts_;
};

}  // namespace ipsecgw::checker
