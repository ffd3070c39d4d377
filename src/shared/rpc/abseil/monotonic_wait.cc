// Replaces the weak function in which Abseil blocks a thread, so that timeouts use CLOCK_MONOTONIC.
//
// Before release 20230802, Abseil waits until an absolute CLOCK_REALTIME. A backward step of the
// system clock then stops gRPC's timer threads for as long as the step, and with them every
// reconnection, keepalive and deadline. See journal/promise-audit.md.
#include <absl/base/config.h>

#if ABSL_LTS_RELEASE_VERSION < 20230802

#include <absl/synchronization/internal/create_thread_identity.h>
#include <absl/synchronization/internal/per_thread_sem.h>
#include <absl/synchronization/internal/waiter.h>
#include <absl/time/time.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <ctime>

namespace {

using absl::synchronization_internal::GetOrCreateCurrentThreadIdentity;
using absl::synchronization_internal::KernelTimeout;
using absl::synchronization_internal::Waiter;

// The only member of a Waiter. Waiter::Post() increments it and wakes the futex at its address.
using WakeupCount = std::atomic<std::int32_t>;
static_assert(sizeof(Waiter) == sizeof(WakeupCount));

absl::Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return absl::DurationFromTimespec(time);
}

}  // namespace

// Returns false if the timeout expires before a wakeup.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" bool ABSL_INTERNAL_C_SYMBOL(AbslInternalPerThreadSemWait)(KernelTimeout timeout) {
  Waiter* waiter = Waiter::GetWaiter(GetOrCreateCurrentThreadIdentity());
  if (!timeout.has_timeout()) return waiter->Wait(timeout);

  const absl::Duration delay =
      absl::DurationFromTimespec(timeout.MakeAbsTimespec()) - read_clock(CLOCK_REALTIME);
  const timespec deadline = absl::ToTimespec(read_clock(CLOCK_MONOTONIC) + delay);
  auto* wakeup_count = reinterpret_cast<WakeupCount*>(waiter);
  while (wakeup_count->load() == 0) {
    if (delay <= absl::ZeroDuration()) return false;
    if (syscall(SYS_futex, wakeup_count, FUTEX_WAIT_BITSET_PRIVATE, 0, &deadline, nullptr,
                FUTEX_BITSET_MATCH_ANY) != 0 &&
        errno == ETIMEDOUT) {
      return false;
    }
  }
  return waiter->Wait(KernelTimeout::Never());  // Takes the wakeup without blocking.
}

#endif
