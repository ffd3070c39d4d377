#include "shared/common/low_priority_queue.h"

namespace ipsecgw {

void LowPriorityQueue::post_task(Task task, std::size_t byte_count) {
  if (entries_.empty()) post_slice();
  entries_.push_back({std::move(task), byte_count});
  byte_count_ += byte_count;
}

void LowPriorityQueue::post_slice() {
  loop_.post_task(scope_.bind_callback([this] { run_slice(); }));
}

void LowPriorityQueue::run_slice() {
  const TimePoint start_time = loop_.get_time();
  const bool is_throttled = start_time < throttle_end_time_;
  const TimePoint due_time =
      std::min(last_slice_time_ + throttled_slice_interval, throttle_end_time_);
  if (start_time < due_time) {
    return loop_.post_delayed_task(due_time - start_time,
                                   scope_.bind_callback([this] { run_slice(); }));
  }
  const TimePoint end_time =
      start_time + (is_throttled ? throttled_slice_duration : slice_duration);
  do {
    entries_.front().task();
    byte_count_ -= entries_.front().byte_count;
    entries_.pop_front();
    last_slice_time_ = loop_.get_time();
  } while (!entries_.empty() && last_slice_time_ < end_time);
  if (entries_.empty()) return;
  // Other work gets one event for each slice, so it would fall behind a series of long tasks.
  const Duration overrun = last_slice_time_ - end_time;
  if (overrun <= slice_duration) return post_slice();
  loop_.post_delayed_task(overrun, scope_.bind_callback([this] { run_slice(); }));
}

}  // namespace ipsecgw
