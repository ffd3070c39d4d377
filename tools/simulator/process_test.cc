#include "simulator/process.h"

#include <gmock/gmock.h>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw::simulator {
namespace {

using testing::ElementsAre;

class ProcessTest : public testing::Test {
 public:
  ProcessTest() { process.start_process(); }

  void post_value(Duration delay, int value) {
    process.post_delayed_task(delay, [this, value] { values.push_back(value); });
  }

  VirtualEventLoop loop;
  int start_count = 0;
  ProgramProcess<int> process{
      loop, {}, [this](Process&) { return std::make_unique<int>(++start_count); }};
  std::vector<int> values;
};

TEST_F(ProcessTest, RunsOverdueTasksInOrderAfterPause) {
  post_value(2ms, 2);
  process.pause_process();
  post_value(1ms, 1);
  loop.run_for(1s);
  EXPECT_THAT(values, ElementsAre());

  process.resume_process();
  post_value(0ms, 3);
  loop.run_for(0s);
  EXPECT_THAT(values, ElementsAre(1, 2, 3));
}

TEST_F(ProcessTest, RestartKeepsNeitherProgramNorTasks) {
  post_value(1ms, 1);
  process.crash_process();
  EXPECT_EQ(process.get_program(), nullptr);

  process.start_process();
  post_value(1ms, 2);
  loop.run_for(1s);
  EXPECT_EQ(*process.get_program(), 2);
  EXPECT_THAT(values, ElementsAre(2));
}

}  // namespace
}  // namespace ipsecgw::simulator
