// The network of a local cluster on the direct path. dpdk_links.h has what differs on DPDK.
//
// Each machine of nodes is a network namespace. The namespace of the caller is their router, and
// has every other process. Two veth pairs connect a machine to it:
//
//   internal0  has the machine's addresses, and carries everything between the cluster's processes.
//   edge0      has the default route, and carries what nodes send to peers and VTEPs.
//
// The internal addresses are in 127.0.0.0/8 and are routed with route_localnet, so they collide
// with no real network and no other host reaches them. Every setting and route in the router's
// namespace belongs to one of these links, and disappears with it. See
// journal/local-direct-path.md.
#pragma once

#include "management/local_cluster/manifest.h"

namespace ipsecgw {

// Sets manifest.network, unless one of its machines runs. Changes nothing else.
[[nodiscard]] Expected<void> plan_machine_network(Manifest& manifest);

// If process belongs on a machine, creates that unless it runs, and gives it the address of
// process.
[[nodiscard]] Expected<void> prepare_machine(Manifest& manifest, const ProcessRecord& process);

// Spreads the traffic for the gateway and VXLAN addresses over the machines that have a front end.
[[nodiscard]] Expected<void> route_to_frontend_machines(const Manifest& manifest);

// Removes the links and the namespaces of all machines, whose processes have exited.
[[nodiscard]] Expected<void> remove_machines(const Manifest& manifest);

}  // namespace ipsecgw
