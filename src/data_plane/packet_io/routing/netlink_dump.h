#pragma once

#include <absl/functional/function_ref.h>

#include "data_plane/packet_io/routing/netlink_attributes.h"

namespace ipsecgw {

// Calls handle_entry for each entry of an rtnetlink table. request_type is an RTM_GET constant, and
// header_size that of its family's header. Returns false after an error, or if there are over about
// 20,000 entries.
bool dump_netlink_table(std::uint16_t request_type, std::size_t header_size,
                        absl::FunctionRef<void(const nlmsghdr&)> handle_entry);

}  // namespace ipsecgw
