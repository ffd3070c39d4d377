// Which additional child the local end requests, and when. Each request is derived from the policy
// minus the peer's children, so none can be lost. None overlaps an existing child, except
// where two children of the peer cross (see outbound_selection.h).
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Updates ChildRequests::start_time. For each step that changed the durable state.
void schedule_child_request(Transition& transition);

// Returns the selectors of the request whose start_time has come, or nullopt if there is none.
[[nodiscard]] std::optional<ChildSelectors> take_child_request(Transition& transition);

// Returns the selectors of the child that the IKE_AUTH request proposes.
[[nodiscard]] ChildSelectors get_first_child_selectors(const Policy& policy);

// Each reports the outcome of a request for selectors on an IKE SA of the chain.
void record_child_acceptance(Transition& transition, const ChildSa& child);
void record_child_refusal(Transition& transition, ChainId chain_id, const ChildSelectors& selectors,
                          const Failure& failure);

// Leaves selectors out of the rest of the round, and schedules the next round.
void defer_child_request(Transition& transition, const ChildSelectors& selectors);

// Holds back requests after the peer has created or deleted a child, since it may create more.
void await_peer_creations(Transition& transition);
void await_peer_replacement(Transition& transition);

// Ends the backoff, for a change of the policy that may have removed the cause of a refusal.
void reset_child_backoff(Transition& transition);

}  // namespace ipsecgw::ike
