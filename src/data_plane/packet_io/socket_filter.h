// Classic BPF programs, which a socket can attach without privilege. The kernel runs one before it
// queues a datagram, on the core that received it.
#pragma once

#include <linux/filter.h>

#include <vector>

#include "data_plane/packet_io/ingress_rules.h"
#include "shared/common/address.h"

namespace ipsecgw {

using SocketFilter = std::vector<sock_filter>;

// Returns the program that applies the rules of side on the UDP or raw socket at local_endpoint. It
// is empty if side has no rule.
[[nodiscard]] SocketFilter compile_ingress_rules(const IngressRules& rules, IngressSide side,
                                                 const Endpoint& local_endpoint);

// Replaces the socket's program atomically. An empty filter removes it.
[[nodiscard]] Expected<void> attach_filter(int descriptor, const SocketFilter& filter);

[[nodiscard]] Expected<void> discard_input(int descriptor);

}  // namespace ipsecgw
