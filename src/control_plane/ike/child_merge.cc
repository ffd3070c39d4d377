#include "control_plane/ike/child_merge.h"

#include <algorithm>

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/selector_partition.h"

namespace ipsecgw::ike {

void plan_merge(Transition& transition, ChainId chain_id) {
  SessionState& state = transition.state;
  if (!std::exchange(state.may_merge_children, false)) return;
  const ChildSelectors allowed = get_policy_selectors(transition.policy);
  ChildSelectors merged;
  // The newest children are the small ones, so they go first into the room of one request.
  for (auto child = state.children.rbegin(); child != state.children.rend(); ++child) {
    if (child->chain_id != chain_id || !child->lifecycle.is_established()) continue;
    ChildSelectors selectors = child->selectors;
    selectors.local.insert(selectors.local.end(), merged.local.begin(), merged.local.end());
    selectors.remote.insert(selectors.remote.end(), merged.remote.begin(), merged.remote.end());
    selectors = selectors.narrow_to(allowed);
    if (!selectors.is_empty() && partition_selectors(selectors).size() == 1)
      merged = std::move(selectors);
  }
  state.planned_children.push_front(
      {.chain_id = chain_id, .selectors = merged, .is_optional = true, .is_merge = true});
}

bool is_replaced_by_merge(const Policy& policy, const ChildSa& child,
                          const ChildSelectors& selectors) {
  return child.lifecycle.is_established() &&
         selectors.contains(child.selectors.narrow_to(get_policy_selectors(policy)));
}

void complete_merge(Transition& transition, const ChildSa& merged_child) {
  constexpr Duration duplicate_refusal_period = 2min;
  for (ChildSa& child : transition.state.children) {
    if (&child != &merged_child && child.chain_id == merged_child.chain_id &&
        is_replaced_by_merge(transition.policy, child, merged_child.selectors)) {
      child.lifecycle.phase = SaPhase::deleting;
    }
  }
  transition.state.duplicate_refusal_end_time =
      transition.context.wall_time + duplicate_refusal_period;
}

Negotiated<void> check_duplicate_child(const Transition& transition, ChainId chain_id,
                                       const ChildSelectors& selectors) {
  const auto is_duplicate = [&](const ChildSa& child) {
    return child.chain_id == chain_id && child.lifecycle.is_established() &&
           (child.selectors.contains(selectors) || selectors.contains(child.selectors));
  };
  if (transition.context.wall_time >= transition.state.duplicate_refusal_end_time ||
      std::ranges::none_of(transition.state.children, is_duplicate)) {
    return {};
  }
  return make_failure(NotifyType::no_additional_sas,
                      "the tunnel's children were merged, and this would duplicate one");
}

}  // namespace ipsecgw::ike
