#pragma once

namespace ipsecgw::cli {

// Makes a crash write one line to standard error before its signal ends the process. No process
// dumps core, and a local cluster has no parent that would see the exit status.
void install_crash_handlers();

}  // namespace ipsecgw::cli
