#pragma once

#include <algorithm>
#include <deque>

#include "shared/common/event_loop.h"

namespace ipsecgw {

// A FIFO of tasks that must not delay the other work of an event loop, however many arrive. It runs
// them in short slices, each behind everything that was posted meanwhile. See
// journal/controller-overload.md.
class LowPriorityQueue {
 public:
  // A slice ends with the first task that finishes after this time. Shorter ones lose
  // throughput, because the messages and commits of a slice share envelopes and transactions.
  static constexpr Duration slice_duration = 4ms;
  // A throttled queue runs a short slice at this interval, so it never starves.
  static constexpr Duration throttled_slice_duration = 250us;
  static constexpr Duration throttled_slice_interval = 40ms;

  explicit LowPriorityQueue(EventLoop& loop) : loop_(loop) {}

  // Call it on the loop. task never runs before it returns, and must not destroy this object.
  // The caller bounds the backlog.
  void post_task(Task task, std::size_t byte_count = 0);

  // Leaves the loop to other work until end_time, even while that waits for other processes.
  void throttle_until(TimePoint end_time) {
    throttle_end_time_ = std::max(throttle_end_time_, end_time);
  }

  // Returns the sum of byte_count over the waiting tasks.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct Entry {
    Task task;
    std::size_t byte_count = 0;
  };

  void post_slice();
  void run_slice();

  EventLoop& loop_;
  std::deque<Entry> entries_;  // A slice is posted or running unless it is empty.
  std::size_t byte_count_ = 0;
  TimePoint last_slice_time_;
  TimePoint throttle_end_time_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
