#include "shared/common/low_priority_queue.h"

#include <gmock/gmock.h>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

// A loop whose time advances only by the work that its tasks declare.
class WorkingEventLoop final : public EventLoop {
 public:
  void spend_time(Duration duration) { current_time_ += duration; }
  void run_all_tasks() {
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

  [[nodiscard]] TimePoint get_time() const override { return current_time_; }
  [[nodiscard]] WallTime get_wall_time() const override { return {}; }
  void post_task(Task task) override { tasks_.push_back(std::move(task)); }
  void post_delayed_task(Duration delay, Task /*task*/) override { delays.push_back(delay); }
  void post_background_task(Task /*work*/, Task /*completion*/) override { ADD_FAILURE(); }

  std::vector<Duration> delays;  // Their tasks never run.

 private:
  TimePoint current_time_{1h};
  std::deque<Task> tasks_;
};

class LowPriorityQueueTest : public testing::Test {
 protected:
  void post_backlog() {
    for (int index = 0; index < backlog_count; ++index) {
      queue_.post_task([this] {
        loop_.spend_time(100us);
        ++finished_count_;
      });
    }
  }

  static constexpr int backlog_count = 100'000;
  WorkingEventLoop loop_;
  LowPriorityQueue queue_{loop_};
  int finished_count_ = 0;
};

TEST_F(LowPriorityQueueTest, RunsTasksInOrderAndCountsWaitingBytes) {
  std::vector<int> order;
  queue_.post_task([&] { queue_.post_task([&] { order.push_back(2); }, 5); }, 10);
  queue_.post_task([&] { order.push_back(1); }, 20);
  EXPECT_EQ(queue_.get_byte_count(), 30U);

  loop_.run_all_tasks();

  EXPECT_THAT(order, testing::ElementsAre(1, 2));
  EXPECT_EQ(queue_.get_byte_count(), 0U);
}

TEST_F(LowPriorityQueueTest, TenSecondBacklogDelaysAnOrdinaryTaskByOneSlice) {
  post_backlog();
  const TimePoint start_time = loop_.get_time();
  Duration latency = Duration::max();
  loop_.post_task([&] { latency = loop_.get_time() - start_time; });

  loop_.run_all_tasks();

  EXPECT_EQ(latency, LowPriorityQueue::slice_duration);
  EXPECT_EQ(finished_count_, backlog_count);
}

TEST_F(LowPriorityQueueTest, WaitsForAsLongAsATaskHasOverrunItsSlice) {
  queue_.post_task([this] { loop_.spend_time(100ms); });
  post_backlog();

  loop_.run_all_tasks();

  EXPECT_EQ(finished_count_, 0);
  EXPECT_THAT(loop_.delays, testing::ElementsAre(100ms - LowPriorityQueue::slice_duration));
}

TEST_F(LowPriorityQueueTest, BacklogDoesNotStarveAnotherQueue) {
  post_backlog();
  LowPriorityQueue other_queue(loop_);
  int concurrent_count = 0;
  for (int index = 0; index < 1000; ++index) {
    other_queue.post_task([&] {
      loop_.spend_time(100us);
      concurrent_count = finished_count_;
    });
  }

  loop_.run_all_tasks();

  EXPECT_EQ(concurrent_count, 1000);
}

TEST(ThrottledQueueTest, WaitsForTheNextSliceOnAnIdleLoop) {
  VirtualEventLoop loop;
  LowPriorityQueue queue(loop);
  int finished_count = 0;
  queue.throttle_until(loop.get_time() + 1s);

  for (int index = 0; index < 2; ++index) {
    queue.post_task([&] { ++finished_count; });
    loop.run_for(LowPriorityQueue::throttled_slice_interval / 2 - 1ms);
    EXPECT_EQ(finished_count, 1);
  }
  loop.run_for(2ms);

  EXPECT_EQ(finished_count, 2);
}

}  // namespace
}  // namespace ipsecgw
