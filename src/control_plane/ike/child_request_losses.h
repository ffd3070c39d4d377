// Finds the SAs that the local end's requests for additional children have cost, and restricts the
// requests so that the loss does not repeat.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// The peer has answered a request. child is null for a refusal.
void record_request_response(Transition& transition, const ChildSa* child);

// The peer has created an additional child on its own.
void record_peer_creation(Transition& transition, const ChildSa& child);

// The peer has deleted child, which was established and is now lingering.
void record_peer_deletion(Transition& transition, const ChildSa& child);
// The peer deletes sa, whose phase has not changed yet.
void record_peer_deletion(Transition& transition, const IkeSa& sa);

// sa is about to end because of the request of task, which may be of any kind. Without
// is_peer_alive, the request may have gone to a peer that was down.
void record_fatal_request(Transition& transition, const IkeSa& sa, const Task& task,
                          bool is_peer_alive);

// Lifts each restriction.
void forget_request_losses(Transition& transition);

}  // namespace ipsecgw::ike
