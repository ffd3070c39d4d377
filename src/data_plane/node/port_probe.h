#pragma once

#include "shared/common/address.h"
#include "shared/common/asio_event_loop.h"

namespace ipsecgw {

// Sends an empty UDP datagram from source to destination, and runs on_refusal if it draws ICMP port
// unreachable within a second. Any other error counts as no answer.
void probe_udp_port(AsioEventLoop& loop, const IpAddress& source, const Endpoint& destination,
                    Task on_refusal);

}  // namespace ipsecgw
