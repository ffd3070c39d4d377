#pragma once

#include <vector>

#include "proto/configuration.pb.h"
#include "shared/common/address.h"

namespace ipsecgw::ike {

// Returns the prefixes that stand for network in traffic selectors: its configured ones, or else
// prefixes that contain its routes and fit one TS payload.
[[nodiscard]] std::vector<IpPrefix> list_selector_prefixes(const proto::NetworkRecord& network);

}  // namespace ipsecgw::ike
