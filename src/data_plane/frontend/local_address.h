#pragma once

#include "data_plane/packet_io/socket_address.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// Unlike a netlink query, binding does not wait while another process reconfigures interfaces.
[[nodiscard]] inline bool is_local_address(const IpAddress& address) {
  const SocketAddress local = SocketAddress::from_endpoint({address});
  const FileDescriptor descriptor(socket(local.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return bind(descriptor.get_value(), &local.generic, local.get_size()) == 0;
}

}  // namespace ipsecgw
