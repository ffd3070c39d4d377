#include "shared/common/event_loop.h"

#include <gtest/gtest.h>

#include <optional>
#include <thread>

#include "shared/common/asio_event_loop.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

TEST(TimerTest, RestartReplacesEarlierSchedule) {
  VirtualEventLoop loop;
  Timer timer(loop);
  std::vector<int> fired_ids;
  timer.start_once(1s, [&] { fired_ids.push_back(1); });
  timer.start_once(2s, [&] { fired_ids.push_back(2); });

  loop.run_for(5s);

  EXPECT_EQ(fired_ids, std::vector{2});
  EXPECT_FALSE(timer.is_pending());
}

TEST(TimerTest, PeriodicTaskCanDestroyItsTimer) {
  VirtualEventLoop loop;
  auto timer = std::make_unique<Timer>(loop);
  int tick_count = 0;
  timer->start_periodic(1s, [&] {
    if (++tick_count == 3) timer.reset();
  });

  loop.run_for(10s);

  EXPECT_EQ(tick_count, 3);
}

TEST(AsioEventLoopTest, RunsWorkInBackgroundAndCompletionOnLoop) {
  AsioEventLoop loop;
  std::thread::id work_thread = std::this_thread::get_id();
  std::thread::id completion_thread;
  loop.post_background_task([&] { work_thread = std::this_thread::get_id(); },
                            [&] {
                              completion_thread = std::this_thread::get_id();
                              loop.stop();
                            });

  loop.run();

  EXPECT_NE(work_thread, std::this_thread::get_id());
  EXPECT_EQ(completion_thread, std::this_thread::get_id());
}

}  // namespace
}  // namespace ipsecgw
