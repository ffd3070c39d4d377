#include "common/low_priority_queue.h"

namespace ipsecgw {

void LowPriorityQueue::post_task(Task task, std::size_t byte_count) {
  if (entries_.empty()) post_slice();
  entries_.push_back({std::move(task), byte_count});
  byte_count_ += byte_count;
}

void LowPriorityQueue::post_slice() {
  loop_.post_task(
      scope_.bind_callback([this, post_time = loop_.get_time()] { run_slice(post_time); }));
}

void LowPriorityQueue::run_slice(TimePoint post_time) {
  const TimePoint start_time = loop_.get_time();
  if (start_time - post_time > max_idle_latency &&
      start_time - last_slice_time_ < busy_slice_interval) {
    return post_slice();
  }
  do {
    entries_.front().task();
    byte_count_ -= entries_.front().byte_count;
    entries_.pop_front();
    last_slice_time_ = loop_.get_time();
  } while (!entries_.empty() && last_slice_time_ - start_time < slice_duration);
  if (!entries_.empty()) post_slice();
}

}  // namespace ipsecgw
