#pragma once

#include "shared/common/address.h"

namespace ipsecgw {

// Returns the address under which a sender's use of a shared resource is counted. An IPv6 site has
// every address of a /48.
[[nodiscard]] inline IpAddress get_source_prefix(const IpAddress& address) {
  return address.is_ipv4() ? address : address.fill_host_bits(48, false);
}

}  // namespace ipsecgw
