#pragma once

#include "proto/capacity.pb.h"
#include "shared/common/address.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Measures the cost of a packet's way in and out of a front end on the calling thread, through
// sockets on address, which is local. Each packet is its own datagram at the edge, because a
// commitment does not oblige a tunnel to send runs that segmentation offload could merge.
[[nodiscard]] Expected<proto::CostModel> calibrate_frontend(const IpAddress& address,
                                                            std::size_t mtu, double cpu_share);

}  // namespace ipsecgw
