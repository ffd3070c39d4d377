// A peer may answer the deletion of a child with a request for all its selectors, as strongSwan
// does with close_action = start. It gives that child the request ID of the deleted one, and then
// sends and expects the packets of other children on it.
#pragma once

#include "control_plane/ike/transition.h"

namespace ipsecgw::ike {

// For each child without a successor that the local end deletes.
void expect_reopening(Transition& transition);

// For each request of the peer for an additional child. Returns whether it is such an answer and
// overlaps a present or requested child, and so is to be refused. The local end requests whatever
// is missing.
[[nodiscard]] bool take_overlapping_reopening(Transition& transition, const IkeSa& sa,
                                              const ChildSelectors& selectors);

}  // namespace ipsecgw::ike
