#include "control_plane/shard/tenant_paced_queue.h"

#include <gmock/gmock.h>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;

class TenantPacedQueueTest : public testing::Test {
 protected:
  void add_task(const std::string& tenant, int key, int value) {
    queue_.add_task(tenant, key, [this, value] {
      values_.push_back(value);
      return 10ms;
    });
  }

  VirtualEventLoop loop_;
  TenantPacedQueue<int> queue_{loop_};
  std::vector<int> values_;
};

TEST_F(TenantPacedQueueTest, BacklogOfOneTenantDoesNotDelayAnother) {
  for (int key = 0; key < 100; ++key) add_task("large", key, key);
  loop_.run_for(15ms);
  add_task("small", 0, -1);
  loop_.run_for(1ms);
  EXPECT_THAT(values_, ElementsAre(0, 1, -1));

  loop_.run_for(1s);
  EXPECT_EQ(values_.size(), 101U);
}

TEST_F(TenantPacedQueueTest, RunsOnlyTheLatestTaskOfAKey) {
  add_task("large", 0, 1);
  add_task("large", 1, 2);
  add_task("large", 0, 3);
  loop_.run_for(1s);
  EXPECT_THAT(values_, ElementsAre(3, 2));
}

TEST_F(TenantPacedQueueTest, WaitOutlastsTheBacklog) {
  add_task("large", 0, 1);
  loop_.run_for(1ms);
  add_task("large", 0, 2);
  loop_.run_for(8ms);
  EXPECT_THAT(values_, ElementsAre(1));
  loop_.run_for(2ms);
  EXPECT_THAT(values_, ElementsAre(1, 2));
}

}  // namespace
}  // namespace ipsecgw
