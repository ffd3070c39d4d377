#include "management/local_cluster/detached_process.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "shared/common/testing/temporary_directory.h"

namespace ipsecgw {
namespace {

class DetachedProcessTest : public testing::Test {
 protected:
  std::string run_command(std::vector<std::string> command) {
    const auto identity = spawn_detached_process(std::move(command), {}, log_path_);
    EXPECT_TRUE(identity.and_then(ProcessHandle::open).value().wait_for_exit(60s));
    return read_text_file(log_path_).value();
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path log_path_ = directory_.get_path() / "log";
};

TEST_F(DetachedProcessTest, NeverSignalsProcessWithSamePidAndOtherStartTime) {
  const ProcessIdentity identity = spawn_detached_process({"sleep", "60"}, {}, log_path_).value();
  const ProcessHandle handle = ProcessHandle::open(identity).value();
  const ProcessHandle stale_handle =
      ProcessHandle::open({identity.pid, identity.start_time + "0"}).value();

  EXPECT_FALSE(stale_handle.is_running());
  EXPECT_FALSE(stale_handle.send_signal(SIGKILL));
  EXPECT_TRUE(handle.is_running());

  EXPECT_TRUE(handle.send_signal(SIGKILL));
  EXPECT_TRUE(handle.wait_for_exit(60s));
  EXPECT_FALSE(ProcessHandle::open(identity).value().is_running());
}

TEST_F(DetachedProcessTest, ChildInheritsNoBlockedSignal) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  EXPECT_EQ(run_command({"grep", "SigBlk", "/proc/self/status"}), "SigBlk:\t0000000000000000\n");
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

TEST_F(DetachedProcessTest, ChildInheritsNoFileDescriptor) {
  const FileDescriptor file(open(directory_.write_file("inheritable", "").c_str(), O_RDONLY));
  const std::string listing = run_command({"ls", "-l", "/proc/self/fd"});
  EXPECT_THAT(listing, testing::HasSubstr("/dev/null"));
  EXPECT_THAT(listing, testing::Not(testing::HasSubstr("inheritable")));
}

TEST_F(DetachedProcessTest, ReportsMissingExecutable) {
  EXPECT_EQ(spawn_detached_process({"ipsecgw-absent"}, {}, log_path_).error().message,
            "cannot run ipsecgw-absent: No such file or directory");
}

}  // namespace
}  // namespace ipsecgw
