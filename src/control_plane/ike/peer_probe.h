// A liveness check whose transmissions and timeout the caller controls, for a decision that cannot
// wait for the policy's timeout.
#pragma once

#include <span>

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Transmits one request of each usable IKE SA, to its path and to other_endpoints.
void transmit_probe(Transition& transition, std::span<const Endpoint> other_endpoints);

// Moves each usable IKE SA to phase. `deleting` sends a DELETE, after which a peer does not
// reconnect, and `closed` sends none.
void end_unresponsive_sas(Transition& transition, SaPhase phase);

}  // namespace ipsecgw::ike
