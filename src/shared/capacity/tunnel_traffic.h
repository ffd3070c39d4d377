#pragma once

#include "proto/traffic.pb.h"

namespace ipsecgw {

// Adds the packets, bytes and drops of increment to total.
void add_traffic(proto::TunnelTraffic& total, const proto::TunnelTraffic& increment);

}  // namespace ipsecgw
