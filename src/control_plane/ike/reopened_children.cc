#include "control_plane/ike/reopened_children.h"

#include <algorithm>

namespace ipsecgw::ike {
namespace {

// Longer than the 165 s for which strongSwan retransmits a request.
constexpr Duration reopening_timeout = 3min;

}  // namespace

void expect_reopening(Transition& transition) {
  if (!transition.policy.requests_missing_children) return;
  ChildRequests& requests = transition.state.child_requests;
  const WallTime wall_time = transition.context.wall_time;
  if (requests.reopening_end_time <= wall_time) requests.reopening_count = 0;
  ++requests.reopening_count;
  requests.reopening_end_time = wall_time + reopening_timeout;
}

bool take_overlapping_reopening(Transition& transition, const IkeSa& sa,
                                const ChildSelectors& selectors) {
  ChildRequests& requests = transition.state.child_requests;
  if (requests.reopening_count == 0 || requests.reopening_end_time <= transition.context.wall_time)
    return false;
  --requests.reopening_count;
  const auto* task = sa.find_task<CreateChildTask>();
  return (task != nullptr && task->child_offer.selectors.overlaps(selectors)) ||
         std::ranges::any_of(transition.state.children, [&](const ChildSa& child) {
           return child.chain_id == sa.chain_id && child.lifecycle.is_established() &&
                  child.selectors.overlaps(selectors);
         });
}

}  // namespace ipsecgw::ike
