#pragma once

#include <algorithm>

namespace ipsecgw {

// The limit of each request of a paged read. etcd limits a page by its keys only, so one with large
// records may never arrive within a call's timeout.
class RangePageSize {
 public:
  [[nodiscard]] int get_key_count() const { return key_count_; }
  void record_success() { key_count_ = std::min(2 * key_count_, max_key_count); }

  // Returns false if the page that failed had the smallest size.
  bool record_failure() {
    if (key_count_ == min_key_count) return false;
    key_count_ = std::max(key_count_ / 8, min_key_count);
    return true;
  }

 private:
  static constexpr int min_key_count = 1;
  static constexpr int max_key_count = 5000;

  int key_count_ = max_key_count;
};

}  // namespace ipsecgw
