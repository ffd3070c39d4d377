#pragma once

#include <map>

#include "shared/common/event_loop.h"

namespace ipsecgw {

// A deterministic, single-threaded EventLoop whose time advances only in run_for() and run_until().
class VirtualEventLoop final : public EventLoop {
 public:
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // Runs tasks until predicate holds. Returns false if timeout passes first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout) {
    const TimePoint deadline = current_time_ + timeout;
    while (!predicate()) {
      if (tasks_.empty() || tasks_.begin()->first > deadline) {
        current_time_ = deadline;
        return false;
      }
      const auto entry = tasks_.extract(tasks_.begin());
      current_time_ = entry.key();
      entry.mapped()();
    }
    return true;
  }

  [[nodiscard]] TimePoint get_time() const override { return current_time_; }
  [[nodiscard]] WallTime get_wall_time() const override {
    return WallTime(1'800'000'000s + current_time_.time_since_epoch());
  }
  void post_task(Task task) override { post_delayed_task(0s, std::move(task)); }
  void post_delayed_task(Duration delay, Task task) override {
    tasks_.emplace(current_time_ + std::max(delay, Duration::zero()), std::move(task));
  }
  void post_background_task(Task work, Task completion) override {
    post_task(std::move(work));
    post_task(std::move(completion));
  }

 private:
  TimePoint current_time_{1h};
  std::multimap<TimePoint, Task> tasks_;  // Tasks with equal times keep their insertion order.
};

}  // namespace ipsecgw
