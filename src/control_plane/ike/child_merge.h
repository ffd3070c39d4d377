// Each prefix that is added to a live tunnel takes a child. At the IKE SA's limits, a merge
// replaces such children with one that has all of their selectors.
//
// Children that overlap are merged too. Linux accepts a packet only on the child that matches it
// most specifically, whereas the gateway and OpenIKED send it on the newest.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Does nothing without may_merge_children, which it clears, since the peer may be unable to merge.
// With overlapped, it omits the children that share no packet with it.
void plan_merge(Transition& transition, ChainId chain_id,
                const ChildSelectors* overlapped = nullptr);

// Whether a merge that the peer answered with selectors replaces child, which is of the same chain.
[[nodiscard]] bool is_replaced_by_merge(const Policy& policy, const ChildSa& child,
                                        const ChildSelectors& selectors);

// Deletes the children that merged_child replaces.
void complete_merge(Transition& transition, const ChildSa& merged_child);

// For the child that the peer has just accepted in answer to offer. Deletes the children that
// new_child covers, and plans a merge with those that it only overlaps.
void resolve_overlaps(Transition& transition, const ChildOffer& offer, const ChildSa& new_child);

// After a prefix was widened, deletes the children that a newer child of the peer covers, once the
// peer is known to have that one.
void delete_covered_children(Transition& transition);

// For the peer's request for an additional child. A strongSwan with close_action = start answers
// each deletion of a merge with a request for all selectors, which would fill the IKE SA again.
// A request passes if it adds addresses, or is narrower, as from a peer with nested children.
[[nodiscard]] Negotiated<void> check_duplicate_child(const Transition& transition, ChainId chain_id,
                                                     const ChildSelectors& selectors);

}  // namespace ipsecgw::ike
