// Brings the SAs of a session into line with a policy that outlives or changes under them.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Deletes the children of removed prefixes and plans children for added ones.
void apply_policy_change(Transition& transition);

// For each step that changed the durable state, before restore_invariants().
void enforce_policy(Transition& transition);

// For an IKE SA that either end's handshake has just established.
void review_established_sa(Transition& transition, IkeSa& sa);

// Plans children for the selectors of offer that the peer left out when it accepted child.
void plan_remaining_children(Transition& transition, const ChildOffer& offer, const ChildSa& child);

// If the local end initiates, requests the selectors of child, which the peer has deleted, after a
// delay in which the peer may replace it.
void replace_deleted_child(Transition& transition, const ChildSa& child);

}  // namespace ipsecgw::ike
