// Tells the siblings of a front end that it is starting. SiblingWatchdog cannot do that, because it
// must stay closed while the start blocks the process.
#pragma once

#include <optional>

#include "shared/common/address.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// The announcement lasts while the result is open. Siblings pass the same edge_endpoint.
[[nodiscard]] std::optional<FileDescriptor> announce_start(const Endpoint& edge_endpoint);

// Whether any process has an open announcement for edge_endpoint. Never blocks.
[[nodiscard]] bool is_start_announced(const Endpoint& edge_endpoint);

}  // namespace ipsecgw
