#include "management/cli/crash_log.h"

#include <unistd.h>

#include <csignal>
#include <cstring>
#include <initializer_list>
#include <string_view>

namespace ipsecgw::cli {
namespace {

// It calls only async-signal-safe functions.
void log_crash(int signal_number) {
  for (const std::string_view text :
       {"ipsecgw crashed with SIG", sigabbrev_np(signal_number), "\n"}) {
    if (write(STDERR_FILENO, text.data(), text.size()) < 0) break;
  }
  raise(signal_number);
}

}  // namespace

void install_crash_handlers() {
  struct sigaction action {};
  action.sa_handler = log_crash;
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace ipsecgw::cli
