#include "control_plane/ike/child_merge.h"

#include <algorithm>

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/selector_partition.h"

namespace ipsecgw::ike {
namespace {

void append_selectors(const ChildSelectors& source, ChildSelectors& target) {
  target.local.insert(target.local.end(), source.local.begin(), source.local.end());
  target.remote.insert(target.remote.end(), source.remote.begin(), source.remote.end());
}

// Whether the peer has not finished the rekey that created child. It ignores a DELETE of child that
// overtakes the rekey's response, and then keeps child.
bool is_unconfirmed_successor(const SessionState& state, const ChildSa& child) {
  return child.awaits_confirmation &&
         std::ranges::find(state.children, child.id, &ChildSa::successor_id) !=
             state.children.end();
}

}  // namespace

void plan_merge(Transition& transition, ChainId chain_id, const ChildSelectors* overlapped) {
  SessionState& state = transition.state;
  if (!std::exchange(state.may_merge_children, false)) return;
  const ChildSelectors allowed = get_policy_selectors(transition.policy);
  ChildSelectors merged;
  // The newest children are the small ones, so they go first into the room of one request.
  for (auto child = state.children.rbegin(); child != state.children.rend(); ++child) {
    if (child->chain_id != chain_id || !child->lifecycle.is_established()) continue;
    if (overlapped != nullptr && child->selectors.narrow_to(*overlapped).is_empty()) continue;
    ChildSelectors selectors = child->selectors;
    append_selectors(merged, selectors);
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
  // delete_covered_children() can delete only the narrower children before merged_child later.
  bool can_defer_deletion = transition.state.has_widened_prefix;
  for (ChildSa& child : transition.state.children) {
    if (&child == &merged_child) can_defer_deletion = false;
    if (can_defer_deletion && is_unconfirmed_successor(transition.state, child) &&
        !child.selectors.contains(merged_child.selectors)) {
      continue;
    }
    if (&child != &merged_child && child.chain_id == merged_child.chain_id &&
        is_replaced_by_merge(transition.policy, child, merged_child.selectors)) {
      child.lifecycle.phase = SaPhase::deleting;
    }
  }
  transition.state.duplicate_refusal_end_time =
      transition.context.wall_time + duplicate_refusal_period;
}

void resolve_overlaps(Transition& transition, const ChildOffer& offer, const ChildSa& new_child) {
  bool has_covered_child = !offer.selectors.contains(new_child.selectors);
  bool needs_merge = false;
  for (ChildSa& child : transition.state.children) {
    if (child.chain_id != new_child.chain_id || !child.lifecycle.is_established() ||
        child.selectors.narrow_to(new_child.selectors).is_empty()) {
      continue;
    }
    if (child.selectors.contains(new_child.selectors)) {
      needs_merge = needs_merge || !new_child.selectors.contains(child.selectors);
    } else if (is_replaced_by_merge(transition.policy, child, new_child.selectors)) {
      has_covered_child = true;
    } else {
      needs_merge = true;
      // The merge starts earlier. If it fails, the rekey makes child the newest again.
      const WallTime wall_time = transition.context.wall_time;
      child.lifecycle.rekey_time =
          std::min(child.lifecycle.rekey_time.value_or(wall_time), wall_time);
    }
  }
  if (has_covered_child) complete_merge(transition, new_child);
  if (!needs_merge) return;
  // An earlier merge may have answered only the first of two changes.
  if (transition.state.has_widened_prefix) transition.state.may_merge_children = true;
  plan_merge(transition, new_child.chain_id, &new_child.selectors);
}

void delete_covered_children(Transition& transition) {
  if (!transition.state.has_widened_prefix) return;
  const ChildSelectors allowed = get_policy_selectors(transition.policy);
  auto& children = transition.state.children;
  for (auto child = children.begin(); child != children.end(); ++child) {
    if (!child->lifecycle.is_established()) continue;
    const ChildSelectors used = child->selectors.narrow_to(allowed);
    if (used.is_empty()) continue;
    const auto wider_child = std::find_if(child, children.end(), [&](const ChildSa& other) {
      return other.chain_id == child->chain_id && other.lifecycle.is_established() &&
             !other.awaits_confirmation && !other.is_discarded() &&
             other.selectors.contains(used) && !child->selectors.contains(other.selectors);
    });
    if (wider_child != children.end()) complete_merge(transition, *wider_child);
  }
}

Negotiated<void> check_duplicate_child(const Transition& transition, ChainId chain_id,
                                       const ChildSelectors& selectors) {
  if (transition.context.wall_time >= transition.state.duplicate_refusal_end_time) return {};
  bool is_duplicate = false;
  ChildSelectors existing;
  for (const ChildSa& child : transition.state.children) {
    if (child.chain_id != chain_id || !child.lifecycle.is_established()) continue;
    is_duplicate = is_duplicate || is_replaced_by_merge(transition.policy, child, selectors);
    append_selectors(child.selectors, existing);
  }
  if (!is_duplicate || !existing.contains(selectors)) return {};
  return make_failure(NotifyType::no_additional_sas,
                      "the tunnel's children were merged, and this would duplicate one");
}

}  // namespace ipsecgw::ike
