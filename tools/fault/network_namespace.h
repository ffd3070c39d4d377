#pragma once

#include "shared/common/error.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw::fault {

// Moves the calling thread, and the threads and processes that it starts afterwards, into a new
// network namespace that has only a loopback interface. Requires root.
[[nodiscard]] Expected<void> enter_network_namespace();

// The device exists until descriptor is closed.
struct TapDevice {
  FileDescriptor descriptor;  // Nonblocking. Each read returns one Ethernet frame.
  std::string name;
};

[[nodiscard]] Expected<TapDevice> create_tap_device();

}  // namespace ipsecgw::fault
