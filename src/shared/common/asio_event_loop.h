#pragma once

#include <memory>

#include "shared/common/event_loop.h"

namespace boost::asio {
class io_context;
}

namespace ipsecgw {

// The EventLoop of a real process.
class AsioEventLoop final : public EventLoop {
 public:
  // The pool's threads start at the first post_background_task().
  explicit AsioEventLoop(std::size_t background_thread_count = 1);
  ~AsioEventLoop() override;

  // Runs tasks on the calling thread until stop().
  void run();
  // As run(), and also returns on SIGINT or SIGTERM.
  void run_until_signal();
  // Thread-safe.
  void stop();

  [[nodiscard]] boost::asio::io_context& get_io_context();

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  void post_task(Task task) override;
  void post_delayed_task(Duration delay, Task task) override;
  void post_background_task(Task work, Task completion) override;

 private:
  struct Executors;
  std::size_t background_thread_count_;
  std::unique_ptr<Executors> executors_;
};

}  // namespace ipsecgw
