// A library for LD_PRELOAD. It delays each fsync() and fdatasync() of etcd by the number of
// nanoseconds in the file that IPSECGW_SYNC_DELAY_FILE names, which another process may change at
// any time.
//
// Go makes system calls without libc, so replacing libc's functions would have no effect. Instead,
// a seccomp filter suspends each call until a thread of this library lets it continue.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstddef>
#include <string_view>
#include <thread>

#include "mapped_duration.h"

namespace {

// Returns the descriptor on which the calls of this thread and its later children are reported.
int install_sync_filter() {
  std::array<sock_filter, 5> instructions{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) std::abort();
  const auto listener = static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
  if (listener < 0) std::abort();
  return listener;
}

void continue_call(int listener, std::uint64_t call_id, std::chrono::nanoseconds delay) {
  std::this_thread::sleep_for(delay);
  seccomp_notif_resp response{.id = call_id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  // This fails if a signal has interrupted the call, which is then reported again.
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

void delay_calls(int listener) {
  const std::atomic<std::int64_t>& nanoseconds = map_duration("IPSECGW_SYNC_DELAY_FILE");
  while (true) {
    seccomp_notif call{};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) {
      if (errno != EINTR && errno != ENOENT) std::abort();
    } else if (const std::chrono::nanoseconds delay(nanoseconds.load()); delay.count() == 0) {
      continue_call(listener, call.id, delay);
    } else {
      std::thread(continue_call, listener, call.id, delay).detach();
    }
  }
}

[[gnu::constructor]] void start_sync_delays() {
  // `ipsecgw serve store` also loads this library. Its filter would outlive its threads at exec.
  if (std::string_view(program_invocation_short_name) != "etcd") return;
  // Go's signal handlers must not run on the threads of this library.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  std::thread(delay_calls, install_sync_filter()).detach();
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

}  // namespace
