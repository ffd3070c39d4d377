// The receive path: authentication, message IDs and retransmitted requests.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Passes datagram to its exchange, or reports message_dropped and changes nothing.
void dispatch_datagram(Transition& transition, const Datagram& datagram);

}  // namespace ipsecgw::ike
