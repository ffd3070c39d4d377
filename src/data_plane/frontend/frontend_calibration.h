#pragma once

#include "data_plane/frontend/frontend_config.h"
#include "proto/capacity.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Measures the cost of a packet's way in and out of a front end on the calling thread, through
// sockets on config.address. Each packet is its own datagram at the edge, because a
// commitment does not oblige a tunnel to send runs that segmentation offload could merge.
// cpu_share is that of the packet thread. On the direct path, the result has the steering cores.
[[nodiscard]] Expected<proto::CostModel> calibrate_frontend(FrontendConfig config,
                                                            double cpu_share);

}  // namespace ipsecgw
