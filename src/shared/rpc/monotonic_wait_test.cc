// The contract of absl::CondVar, whose methods abseil/monotonic_wait.cc interposes.
#include <absl/synchronization/mutex.h>
#include <absl/time/clock.h>
#include <gtest/gtest.h>

#include <thread>

namespace ipsecgw {
namespace {

TEST(MonotonicWaitTest, TimesOutWithoutALaterSignal) {
  absl::Mutex mutex;
  absl::CondVar condition;
  const absl::MutexLock lock(&mutex);
  condition.SignalAll();

  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_TRUE(condition.WaitWithTimeout(&mutex, absl::Milliseconds(20)));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, std::chrono::milliseconds(20));
  EXPECT_TRUE(condition.WaitWithDeadline(&mutex, absl::Now() + absl::Milliseconds(1)));
  EXPECT_TRUE(condition.WaitWithDeadline(&mutex, absl::InfinitePast()));
}

// The deadline is that of a short wait after the system clock has stepped back by 20 s.
TEST(MonotonicWaitTest, LongWaitLetsTheCallerConvertItsDeadlineAgain) {
  absl::Mutex mutex;
  absl::CondVar condition;
  const absl::MutexLock lock(&mutex);

  EXPECT_FALSE(condition.WaitWithDeadline(&mutex, absl::Now() + absl::Seconds(20)));
}

// There are more condition variables than wait queues. A lost or misdirected signal deadlocks.
TEST(MonotonicWaitTest, SignalWakesAWaiterOfItsOwnConditionVariable) {
  constexpr std::size_t thread_count = 70;
  constexpr std::size_t turn_count = 5 * thread_count;
  absl::Mutex mutex;
  std::vector<absl::CondVar> conditions(thread_count);
  std::size_t current_turn = 0;
  const auto take_turns = [&](std::size_t index) {
    const absl::MutexLock lock(&mutex);
    for (std::size_t turn = index; turn < turn_count; turn += thread_count) {
      while (current_turn != turn) {
        EXPECT_FALSE(conditions[index].WaitWithDeadline(&mutex, absl::InfiniteFuture()));
      }
      conditions[++current_turn % thread_count].Signal();
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads[index] = std::jthread(take_turns, index);
  }
  threads.clear();
  EXPECT_EQ(current_turn, turn_count);
}

TEST(MonotonicWaitTest, SignalAllWakesEveryWaiter) {
  constexpr std::size_t thread_count = 8;
  absl::Mutex mutex;
  absl::CondVar condition;
  std::size_t started_count = 0;
  std::size_t finished_count = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const absl::MutexLock lock(&mutex);
      if (++started_count == thread_count) condition.SignalAll();
      while (started_count < thread_count) condition.Wait(&mutex);
      ++finished_count;
    });
  }
  threads.clear();
  EXPECT_EQ(finished_count, thread_count);
}

}  // namespace
}  // namespace ipsecgw
