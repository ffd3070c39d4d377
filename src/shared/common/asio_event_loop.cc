#include "shared/common/asio_event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <optional>

namespace ipsecgw {

namespace asio = boost::asio;

struct AsioEventLoop::Executors {
  asio::io_context io_context{1};
  std::optional<asio::thread_pool> background_pool;  // Joined before io_context is destroyed.
};

AsioEventLoop::AsioEventLoop(std::size_t background_thread_count)
    : background_thread_count_(background_thread_count),
      executors_(std::make_unique<Executors>()) {}

AsioEventLoop::~AsioEventLoop() = default;

void AsioEventLoop::run() {
  const auto work_guard = asio::make_work_guard(get_io_context());
  get_io_context().run();
  get_io_context().restart();
}

void AsioEventLoop::run_until_signal() {
  asio::signal_set signals(get_io_context(), SIGINT, SIGTERM);
  signals.async_wait([this](const boost::system::error_code& error, int /*signal_number*/) {
    if (!error) stop();
  });
  run();
}

void AsioEventLoop::stop() { get_io_context().stop(); }

asio::io_context& AsioEventLoop::get_io_context() { return executors_->io_context; }

TimePoint AsioEventLoop::get_time() const { return Clock::now(); }

WallTime AsioEventLoop::get_wall_time() const { return std::chrono::system_clock::now(); }

void AsioEventLoop::post_task(Task task) { asio::post(get_io_context(), std::move(task)); }

void AsioEventLoop::post_delayed_task(Duration delay, Task task) {
  const auto timer = std::make_shared<asio::steady_timer>(get_io_context(), delay);
  timer->async_wait(
      [timer, task = std::move(task)](const boost::system::error_code& /*error*/) { task(); });
}

void AsioEventLoop::post_background_task(Task work, Task completion) {
  if (!executors_->background_pool) executors_->background_pool.emplace(background_thread_count_);
  asio::post(*executors_->background_pool, [&io_context = get_io_context(), work = std::move(work),
                                            completion = std::move(completion)]() mutable {
    work();
    asio::post(io_context, std::move(completion));
  });
}

}  // namespace ipsecgw
