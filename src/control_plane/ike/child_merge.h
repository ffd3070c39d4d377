// Each prefix that is added to a live tunnel takes a child. At the IKE SA's limits, a merge
// replaces such children with one that has all of their selectors.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// Plans at most one merge for each change of the prefixes, since the peer may be unable to merge.
void plan_merge(Transition& transition, ChainId chain_id);

// Whether a merge that the peer answered with selectors replaces child, which is of the same chain.
[[nodiscard]] bool is_replaced_by_merge(const Policy& policy, const ChildSa& child,
                                        const ChildSelectors& selectors);

// Deletes the children that merged_child replaces.
void complete_merge(Transition& transition, const ChildSa& merged_child);

// For the peer's request for an additional child. A strongSwan with close_action = start answers
// each deletion of a merge with a request for all selectors, which would fill the IKE SA again.
[[nodiscard]] Negotiated<void> check_duplicate_child(const Transition& transition, ChainId chain_id,
                                                     const ChildSelectors& selectors);

}  // namespace ipsecgw::ike
