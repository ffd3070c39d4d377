#include "control_plane/controller/frontend_monitor.h"

#include <gmock/gmock.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

class FrontendMonitorTest : public testing::Test {
 protected:
  static constexpr IncarnationId first_id{1, 1};
  static constexpr IncarnationId second_id{1, 2};

  FrontendMonitorTest() {
    set_stored(first_id, true);
    report_timer_.start_periodic(75ms, [this] {
      for (const auto& [id, name] : running_) monitor_.handle_status(id, make_record(name));
    });
    loop_.run_for(2s);
  }

  static proto::FrontendRecord make_record(const std::string& name) {
    proto::FrontendRecord record;
    record.set_name(name);
    record.mutable_group()->set_name("default");
    return record;
  }

  void set_stored(const IncarnationId& id, bool is_stored) {
    Transaction transaction;
    controller_.state.frontends.add_put(transaction, id, make_record("frontend-1"));
    if (!is_stored) transaction.writes.front().value.reset();
    controller_.state.expected_frontends.add_put(transaction, "frontend-1", {});
    ASSERT_TRUE(store_.apply_transaction(transaction));
    loop_.run_for(100ms);
  }

  std::vector<IncarnationId> list_members_after(Duration duration) {
    loop_.run_for(duration);
    return controller_.state.list_group_frontends("default");
  }

  VirtualEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  TestController controller_{loop_, store_, network_, /*seed=*/1};
  std::vector<IncarnationId> changes_;
  FrontendMonitor monitor_{controller_.context, /*failure_timeout=*/300ms,
                           [this](const IncarnationId& id) { changes_.push_back(id); }};
  std::map<IncarnationId, std::string> running_{{first_id, "frontend-1"}};
  Timer report_timer_{loop_};
};

TEST_F(FrontendMonitorTest, SilentFrontendIsLeftOutUntilItReports) {
  running_.clear();
  EXPECT_THAT(list_members_after(1200ms), testing::IsEmpty());
  running_[first_id] = "frontend-1";
  EXPECT_THAT(list_members_after(100ms), testing::ElementsAre(first_id));
  EXPECT_THAT(changes_, testing::ElementsAre(first_id, first_id));
}

TEST_F(FrontendMonitorTest, RestartedFrontendIsAMemberFromTheOutageUntilItIsEvicted) {
  running_ = {{second_id, "frontend-1"}};
  EXPECT_THAT(list_members_after(2s), testing::IsEmpty());
  controller_.context.is_store_reachable = false;
  EXPECT_THAT(list_members_after(1min), testing::ElementsAre(second_id));

  controller_.context.is_store_reachable = true;
  EXPECT_THAT(list_members_after(5s), testing::ElementsAre(second_id));
  set_stored(second_id, true);
  EXPECT_THAT(list_members_after(1s), testing::ElementsAre(second_id));
  set_stored(second_id, false);
  controller_.context.is_store_reachable = false;
  EXPECT_THAT(list_members_after(1s), testing::IsEmpty());
}

TEST_F(FrontendMonitorTest, FrontendOfANewNameWaitsForTheStore) {
  controller_.context.is_store_reachable = false;
  running_[second_id] = "frontend-2";
  EXPECT_THAT(list_members_after(5s), testing::ElementsAre(first_id));
}

}  // namespace
}  // namespace ipsecgw
