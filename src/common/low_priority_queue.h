#pragma once

#include <deque>

#include "common/event_loop.h"

namespace ipsecgw {

// A FIFO of tasks that must not delay the other work of an event loop, however many arrive. It runs
// them in short slices, each behind everything that was posted meanwhile, and skips slices while
// that other work keeps the loop busy. See journal/controller-overload.md.
class LowPriorityQueue {
 public:
  // A slice ends with the first task that finishes after this time.
  static constexpr Duration slice_duration = 500us;
  // The loop is busy if a posted task waits longer than this.
  static constexpr Duration max_idle_latency = 2ms;
  // A busy loop runs a slice at this interval, so the queue never starves.
  static constexpr Duration busy_slice_interval = 40ms;

  explicit LowPriorityQueue(EventLoop& loop) : loop_(loop) {}

  // Call it on the loop. task never runs before it returns, and must not destroy this object.
  // The caller bounds the backlog.
  void post_task(Task task, std::size_t byte_count = 0);

  // Returns the sum of byte_count over the waiting tasks.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct Entry {
    Task task;
    std::size_t byte_count = 0;
  };

  void post_slice();
  void run_slice(TimePoint post_time);

  EventLoop& loop_;
  std::deque<Entry> entries_;  // A slice is posted or running unless it is empty.
  std::size_t byte_count_ = 0;
  TimePoint last_slice_time_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
