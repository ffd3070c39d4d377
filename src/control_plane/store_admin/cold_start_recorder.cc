#include "control_plane/store_admin/cold_start_recorder.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "control_plane/store/unknown_vnis.h"
#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {
namespace {

constexpr int retry_interval_milliseconds = 10;

void reserve_vnis_after_signal(const StoreConfig& config, int pipe_descriptor,
                               int process_descriptor) {
  if (char signal = 0; read(pipe_descriptor, &signal, 1) != 1) return;
  proto::etcd::TxnRequest request;
  const auto [key, value] = encode_unknown_vnis_record();
  // etcd charges only top-level puts to its quota.
  add_put_operation(*request.add_success()->mutable_txn(), key, value);
  pollfd process{.fd = process_descriptor, .events = POLLIN};
  while (poll(&process, 1, retry_interval_milliseconds) <= 0) {
    // A new client has no reconnection backoff.
    StoreClient client(config.tls.credentials);
    if (client.call_method(config.local_member.client_endpoint, etcd_methods::txn, request)) return;
  }
}

}  // namespace

Expected<ColdStartRecorder> ColdStartRecorder::start(const StoreConfig& config) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error("cannot create a pipe");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  if (!process.is_open()) return make_system_error("cannot open a pidfd");
  const pid_t child = fork();
  if (child == 0) {
    // etcd would not reap a child of its own.
    const pid_t helper = fork();
    if (helper == 0) {
      close(write_end.get_value());
      reserve_vnis_after_signal(config, read_end.get_value(), process.get_value());
    }
    _exit(helper < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
  }
  int status = 0;
  if (child < 0 || waitpid(child, &status, 0) != child || status != 0) {
    return make_system_error("cannot start a helper process");
  }
  return ColdStartRecorder(std::move(write_end));
}

Expected<void> ColdStartRecorder::record_cold_start() const {
  if (write(pipe_.get_value(), "", 1) != 1)
    return make_system_error("the helper process has ended");
  return {};
}

}  // namespace ipsecgw
