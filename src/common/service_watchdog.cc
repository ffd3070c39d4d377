#include "common/service_watchdog.h"

#include <systemd/sd-daemon.h>

#include <atomic>

namespace ipsecgw {
namespace {

constexpr int notifications_per_timeout = 4;

void notify_after_threads(const std::vector<TaskPoster>& threads) {
  const auto pending_count = std::make_shared<std::atomic<std::size_t>>(threads.size() + 1);
  const Task report_progress = [pending_count] {
    if (--*pending_count == 0) sd_notify(/*unset_environment=*/0, "WATCHDOG=1");
  };
  for (const TaskPoster& post_task : threads) post_task(report_progress);
  report_progress();
}

}  // namespace

ServiceWatchdog::ServiceWatchdog(EventLoop& loop, std::vector<TaskPoster> threads) : timer_(loop) {
  std::uint64_t timeout_microseconds = 0;
  if (sd_watchdog_enabled(/*unset_environment=*/0, &timeout_microseconds) <= 0) return;
  timer_.start_periodic(std::chrono::microseconds(timeout_microseconds) / notifications_per_timeout,
                        [threads = std::move(threads)] { notify_after_threads(threads); });
}

}  // namespace ipsecgw
