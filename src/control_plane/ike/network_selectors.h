#pragma once

#include <vector>

#include "proto/configuration.pb.h"
#include "shared/common/address.h"

namespace ipsecgw::ike {

// Returns the prefixes that stand for network in traffic selectors: those of its routes or, if they
// do not fit one TS payload, fewer and shorter ones that contain them.
[[nodiscard]] std::vector<IpPrefix> list_selector_prefixes(const proto::NetworkRecord& network);

}  // namespace ipsecgw::ike
