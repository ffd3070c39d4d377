#pragma once

#include <string>

#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// While it exists, the calling thread and those that it starts are in a new network namespace,
// whose loopback interface is up. It needs root.
class PrivateNetwork {
 public:
  PrivateNetwork();
  ~PrivateNetwork();

  // Runs script with `sh -e` in the calling thread's namespace, and aborts if it fails. Returns
  // once the namespace's global IPv6 addresses are usable.
  static void run_commands(const std::string& script);

 private:
  FileDescriptor original_namespace_;
};

}  // namespace ipsecgw
