// Interposes the public methods of absl::CondVar, so that their timeouts use CLOCK_MONOTONIC.
//
// Before release 20230802, Abseil waits until an absolute CLOCK_REALTIME. A backward step of the
// system clock then stops gRPC's timer threads for as long as the step, and with them every
// reconnection, keepalive and deadline. See journal/monotonic-waits.md.
#include <absl/base/config.h>

#if ABSL_LTS_RELEASE_VERSION < 20230802

#include <absl/synchronization/mutex.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>
#include <vector>

namespace {

using Deadline = std::chrono::steady_clock::time_point;

struct Waiter {
  const absl::CondVar* condition = nullptr;
  std::condition_variable wakeup;
  bool is_signaled = false;
};

// The blocked threads of the condition variables whose addresses have one hash.
struct WaitQueue {
  std::mutex mutex;
  std::vector<Waiter*> waiters;
};

WaitQueue& get_wait_queue(const absl::CondVar* condition) {
  constexpr std::size_t queue_count = 61;  // Prime, because the addresses are aligned.
  // Never destroyed, because gRPC's threads run while the process exits.
  static auto& queues = *new std::array<WaitQueue, queue_count>;
  return queues[std::hash<const absl::CondVar*>()(condition) % queue_count];
}

// mutex must be held exclusively. Returns false if deadline passes before a signal.
bool wait_for_signal(const absl::CondVar* condition, absl::Mutex& mutex, Deadline deadline) {
  WaitQueue& queue = get_wait_queue(condition);
  Waiter waiter{.condition = condition, .wakeup = {}};
  {
    std::unique_lock lock(queue.mutex);
    queue.waiters.push_back(&waiter);
    mutex.Unlock();
    waiter.wakeup.wait_until(lock, deadline, [&waiter] { return waiter.is_signaled; });
    std::erase(queue.waiters, &waiter);
  }
  mutex.Lock();
  return waiter.is_signaled;
}

void signal_waiters(const absl::CondVar* condition, std::size_t max_waiter_count) {
  WaitQueue& queue = get_wait_queue(condition);
  const std::scoped_lock lock(queue.mutex);
  for (Waiter* waiter : queue.waiters) {
    if (waiter->condition != condition || waiter->is_signaled) continue;
    waiter->is_signaled = true;
    waiter->wakeup.notify_one();
    if (--max_waiter_count == 0) return;
  }
}

}  // namespace

void absl::CondVar::Wait(Mutex* mu) { wait_for_signal(this, *mu, Deadline::max()); }

bool absl::CondVar::WaitWithTimeout(Mutex* mu, Duration timeout) {
  const Deadline current_time = std::chrono::steady_clock::now();
  const Deadline::duration delay =
      std::clamp(ToChronoNanoseconds(timeout), {}, Deadline::max() - current_time);
  return !wait_for_signal(this, *mu, current_time + delay);
}

// gRPC has just converted deadline from the monotonic clock, and the system clock may have stepped
// back since. So a long wait ends in a spurious wake-up, after which the caller converts it again.
bool absl::CondVar::WaitWithDeadline(Mutex* mu, Time deadline) {
  constexpr Duration max_timeout = Seconds(1);
  const Duration timeout = deadline - Now();
  if (timeout <= max_timeout || deadline == InfiniteFuture()) return WaitWithTimeout(mu, timeout);
  WaitWithTimeout(mu, max_timeout);
  return false;
}

void absl::CondVar::Signal() { signal_waiters(this, 1); }

void absl::CondVar::SignalAll() { signal_waiters(this, SIZE_MAX); }

#endif
