#pragma once

#include <deque>

#include "shared/common/event_loop.h"

namespace ipsecgw {

// Keeps at most max_running_count tasks on an event loop's thread pool, and queues the others.
class LimitedPool {
 public:
  static constexpr std::size_t max_waiting_count = 2'048;

  LimitedPool(EventLoop& loop, std::size_t max_running_count)
      : loop_(loop), free_slot_count_(max_running_count) {}

  [[nodiscard]] bool is_full() const { return waiting_tasks_.size() >= max_waiting_count; }

  // As EventLoop::post_background_task().
  void post_task(Task work, Task completion) {
    waiting_tasks_.emplace_back(std::move(work), std::move(completion));
    start_next_task();
  }

 private:
  void start_next_task() {
    if (free_slot_count_ == 0 || waiting_tasks_.empty()) return;
    --free_slot_count_;
    std::pair<Task, Task> task = std::move(waiting_tasks_.front());
    waiting_tasks_.pop_front();
    loop_.post_background_task(std::move(task.first),
                               scope_.bind_callback([this, completion = std::move(task.second)] {
                                 ++free_slot_count_;
                                 start_next_task();
                                 completion();
                               }));
  }

  EventLoop& loop_;
  std::size_t free_slot_count_;
  std::deque<std::pair<Task, Task>> waiting_tasks_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
