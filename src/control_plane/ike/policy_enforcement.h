// Brings the SAs of a session into line with a policy that outlives or changes under them.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Deletes the children of removed prefixes, and ends the backoff of requests for missing ones.
void apply_policy_change(Transition& transition);

// For each step that changed the durable state, before restore_invariants().
void enforce_policy(Transition& transition);

// For an IKE SA that either end's handshake has just established.
void review_established_sa(Transition& transition, IkeSa& sa);

}  // namespace ipsecgw::ike
