// What the driver of a network interface reports about its support for XDP (Linux 6.3).
#pragma once

namespace ipsecgw {

// Returns whether the interface sends the frames that an XDP program redirects to it. The kernel
// drops them otherwise, and does not tell the program. Blocks while interfaces are reconfigured.
[[nodiscard]] bool can_transmit_xdp_frames(int interface_index);

}  // namespace ipsecgw
