#pragma once

#include "shared/common/event_loop.h"

namespace ipsecgw {

// A view of loop whose wall clock can step.
struct SteppedEventLoop final : EventLoop {
  explicit SteppedEventLoop(EventLoop& base_loop) : loop(base_loop) {}

  [[nodiscard]] TimePoint get_time() const override { return loop.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override {
    return loop.get_wall_time() + clock_offset;
  }
  void post_task(Task task) override { loop.post_task(std::move(task)); }
  void post_delayed_task(Duration delay, Task task) override {
    loop.post_delayed_task(delay, std::move(task));
  }
  void post_background_task(Task work, Task completion) override {
    loop.post_background_task(std::move(work), std::move(completion));
  }

  EventLoop& loop;
  std::chrono::minutes clock_offset{};
};

}  // namespace ipsecgw
