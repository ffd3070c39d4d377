#include "control_plane/controller/command_provisioner.h"

#include <gmock/gmock.h>

#include <thread>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

class CommandProvisionerTest : public testing::Test {
 protected:
  Provisioner::Callback record_outcome(const std::string& label) {
    return [this, label](const Expected<void>& outcome) {
      outcomes_.push_back(label + ": " + (outcome ? "ok" : outcome.error().message));
    };
  }

  // The commands run in real time.
  void wait_for_outcomes(std::size_t count) {
    const TimePoint deadline = Clock::now() + 1min;
    while (outcomes_.size() < count && Clock::now() < deadline) {
      loop_.run_for(10ms);
      std::this_thread::sleep_for(1ms);
    }
  }

  VirtualEventLoop loop_;
  std::vector<std::string> outcomes_;
};

TEST_F(CommandProvisionerTest, PassesTheNameAsOneArgumentAndReportsTheExitStatus) {
  CommandProvisioner provisioner(loop_, {{"test", "node 1; $HOME", "="}, {"/nonexistent/stop"}});
  provisioner.permit_operations_until(TimePoint::max());

  provisioner.start_node("node 1; $HOME", record_outcome("first"));
  provisioner.start_node("node-2", record_outcome("second"));
  provisioner.stop_node("node-3", record_outcome("third"));
  wait_for_outcomes(3);

  EXPECT_THAT(outcomes_, UnorderedElementsAre("first: ok", "second: test exited with status 1",
                                              HasSubstr("third: cannot run /nonexistent/stop")));
}

TEST_F(CommandProvisionerTest, StopCancelsAStartThatHangs) {
  CommandProvisioner provisioner(loop_, {{"sh", "-c", "trap '' TERM; sleep 600"}, {"true"}});
  provisioner.permit_operations_until(TimePoint::max());
  provisioner.start_node("node-1", record_outcome("start"));
  provisioner.stop_node("node-2", record_outcome("parallel stop"));
  wait_for_outcomes(1);

  provisioner.stop_node("node-1", record_outcome("stop"));
  wait_for_outcomes(2);

  EXPECT_THAT(outcomes_, ElementsAre("parallel stop: ok", "stop: ok"));
}

TEST_F(CommandProvisionerTest, RunsNoQueuedCommandAfterThePermissionHasEnded) {
  CommandProvisioner provisioner(loop_, {{"true"}, {"/nonexistent/stop"}});
  provisioner.permit_operations_until(loop_.get_time() + 15ms);
  provisioner.stop_node("node-1", record_outcome("first"));
  provisioner.stop_node("node-2", record_outcome("second"));
  loop_.run_for(1s);
  provisioner.cancel_operations();

  provisioner.permit_operations_until(TimePoint::max());
  provisioner.start_node("node-3", record_outcome("third"));
  wait_for_outcomes(2);
  EXPECT_THAT(outcomes_, ElementsAre(HasSubstr("first: cannot run"), "third: ok"));
}

}  // namespace
}  // namespace ipsecgw
