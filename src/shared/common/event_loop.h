// The scheduling interface of control-plane code, implemented on real and on virtual time.
#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "shared/common/time.h"

namespace ipsecgw {

using Task = std::function<void()>;

// Runs tasks one at a time. No method runs a task before it returns.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;

  // Runs task after the tasks already posted. The only method that other threads may call.
  virtual void post_task(Task task) = 0;
  virtual void post_delayed_task(Duration delay, Task task) = 0;

  // Runs work on a fixed-size thread pool, then completion on this loop. work must own all the
  // state that it uses. The caller bounds the number of outstanding calls.
  virtual void post_background_task(Task work, Task completion) = 0;
};

// A member that disables its object's callbacks when the object is destroyed.
class CallbackScope {
 public:
  CallbackScope() = default;
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  // Returns a callable that invokes callback only while this scope exists and is not cancelled.
  template <typename Callback>
  [[nodiscard]] auto bind_callback(Callback callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!token.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

  // Disables every callback bound so far.
  void cancel_callbacks() { token_ = std::make_shared<bool>(); }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

// A one-shot or periodic timer that its destructor cancels. Its task may destroy it.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}

  // Each replaces any earlier schedule.
  void start_once(Duration delay, Task task);
  void start_periodic(Duration interval, Task task);

  void cancel();
  [[nodiscard]] bool is_pending() const { return is_pending_; }

 private:
  EventLoop& loop_;
  bool is_pending_ = false;
  CallbackScope scope_;
};

}  // namespace ipsecgw
