#pragma once

#include <cstdint>
#include <deque>

#include "shared/common/time.h"

namespace ipsecgw {

// Measures the delay in a first-in, first-out queue whose items have no timestamps. An item counts
// as having arrived at the first read that found it in the queue.
class BacklogClock {
 public:
  // A read took read_count items and left waiting_count. Returns the delay of the last one taken.
  [[nodiscard]] Duration record_read(std::uint64_t read_count, std::uint64_t waiting_count,
                                     TimePoint current_time) {
    read_count_ += read_count;
    if (arrivals_.empty() || arrivals_.back().total_count < read_count_ + waiting_count) {
      arrivals_.push_back({read_count_ + waiting_count, current_time});
    }
    while (arrivals_.front().total_count < read_count_) arrivals_.pop_front();
    return current_time - arrivals_.front().time;
  }

 private:
  struct Arrivals {
    std::uint64_t total_count;  // Of the items that had arrived by time.
    TimePoint time;
  };

  std::uint64_t read_count_ = 0;
  std::deque<Arrivals> arrivals_;
};

}  // namespace ipsecgw
