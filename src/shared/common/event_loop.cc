#include "shared/common/event_loop.h"

namespace ipsecgw {

void Timer::start_once(Duration delay, Task task) {
  cancel();
  is_pending_ = true;
  loop_.post_delayed_task(delay, scope_.bind_callback([this, task = std::move(task)] {
    is_pending_ = false;
    task();
  }));
}

void Timer::start_periodic(Duration interval, Task task) {
  start_once(interval, [this, interval, task = std::move(task)] {
    start_periodic(interval, task);
    task();
  });
}

void Timer::cancel() {
  if (std::exchange(is_pending_, false)) scope_.cancel_callbacks();
}

}  // namespace ipsecgw
