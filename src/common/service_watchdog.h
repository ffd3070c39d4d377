#pragma once

#include <vector>

#include "common/event_loop.h"

namespace ipsecgw {

// Has a thread run the task.
using TaskPoster = std::function<void(Task)>;

// Keeps systemd from restarting a service that has WatchdogSec. Does nothing in any other process.
class ServiceWatchdog {
 public:
  // Each notification passes through loop and then each of threads, so they end when any hangs.
  explicit ServiceWatchdog(EventLoop& loop, std::vector<TaskPoster> threads = {});

 private:
  Timer timer_;
};

}  // namespace ipsecgw
