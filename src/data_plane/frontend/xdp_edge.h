#pragma once

#include "data_plane/frontend/edge.h"
#include "data_plane/frontend/xdp_interfaces.h"

namespace ipsecgw {

// Exchanges ESP and VXLAN through AF_XDP sockets. kernel_edge, on the same endpoints, carries the
// rest: what XdpFilter and XdpSender leave to the kernel, and the packets of queues that no front
// end has. interfaces and drops must outlive the result.
[[nodiscard]] Expected<std::unique_ptr<Edge>> open_xdp_edge(const EdgeConfig& config,
                                                            const XdpInterfaces& interfaces,
                                                            std::unique_ptr<Edge> kernel_edge,
                                                            DropCounters& drops);

}  // namespace ipsecgw
