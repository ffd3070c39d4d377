#pragma once

#include <vector>

#include "shared/common/address.h"

namespace ipsecgw {

// The operator's part of the rules on a tunnel's peer_address.
struct PeerAddressRules {
  std::vector<IpPrefix> allowed_prefixes;  // Exceptions to the refusal of private addresses.
  std::vector<IpPrefix> denied_prefixes;   // These take precedence.
};

}  // namespace ipsecgw
