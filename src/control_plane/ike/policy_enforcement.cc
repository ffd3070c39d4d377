#include "control_plane/ike/policy_enforcement.h"

#include <algorithm>

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/reauthentication.h"

namespace ipsecgw::ike {
namespace {

// Beyond this, a policy change replaces the plans with one for all prefixes.
constexpr std::size_t max_planned_child_count = 16;

SelectorList filter_selectors(SelectorList selectors, const auto& predicate) {
  std::erase_if(selectors, std::not_fn(predicate));
  return selectors;
}

// No packet has addresses of two families.
SelectorList keep_common_families(const SelectorList& selectors, const SelectorList& opposite) {
  return filter_selectors(selectors, [&](const TrafficSelector& selector) {
    return std::ranges::any_of(opposite, [&](const TrafficSelector& other) {
      return other.first_address.get_family() == selector.first_address.get_family();
    });
  });
}

// Plans up to two children for the pairs of required that have a selector outside covered.
// is_covered takes a selector of required and the list of covered for the same side.
void plan_difference(Transition& transition, ChainId chain_id, const ChildSelectors& required,
                     const ChildSelectors& covered, const auto& is_covered) {
  const auto has_local = [&](const auto& selector) { return is_covered(selector, covered.local); };
  const auto has_remote = [&](const auto& selector) {
    return is_covered(selector, covered.remote);
  };
  const auto plan_child = [&](const SelectorList& local, const SelectorList& remote) {
    ChildSelectors selectors{keep_common_families(local, remote),
                             keep_common_families(remote, local)};
    if (selectors.is_empty()) return;
    transition.state.planned_children.push_back({chain_id, std::move(selectors), immediate_time});
  };
  plan_child(filter_selectors(required.local, std::not_fn(has_local)), required.remote);
  plan_child(filter_selectors(required.local, has_local),
             filter_selectors(required.remote, std::not_fn(has_remote)));
}

void plan_added_prefixes(Transition& transition, const ChildSelectors& allowed,
                         ChildSelectors previous) {
  SessionState& state = transition.state;
  const auto sa = std::find_if(state.ike_sas.rbegin(), state.ike_sas.rend(), [](const IkeSa& sa) {
    return sa.lifecycle.phase <= SaPhase::established;
  });
  if (sa == state.ike_sas.rend()) return;
  if (state.planned_children.size() > max_planned_child_count) {
    state.planned_children.clear();
    previous = {};
  }
  plan_difference(transition, sa->chain_id, allowed, previous, is_within_any);
}

// A child that keeps some of its prefixes stays, and Session::get_children() narrows it.
void apply_prefix_change(Transition& transition) {
  SessionState& state = transition.state;
  const ChildSelectors allowed = get_policy_selectors(transition.policy);
  if (state.ike_sas.empty() || allowed == state.policy_selectors) return;
  for (ChildSa& child : state.children) {
    if (child.lifecycle.is_established() && child.selectors.narrow_to(allowed).is_empty()) {
      transition.begin_deletion(child, std::string(excluded_selectors_reason));
    }
  }
  if (transition.policy.requests_missing_children)
    plan_added_prefixes(transition, allowed, state.policy_selectors);
  state.policy_selectors = allowed;
  transition.effects.must_store = true;
}

// The peer has no authenticated state for such a handshake, so it needs no DELETE.
void abandon_pending_sa_inits(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    if (sa.find_task<SaInitTask>() == nullptr) continue;
    sa.lifecycle.phase = SaPhase::closed;
    transition.effects.must_store = true;
  }
}

// The delay lets a peer that deleted its last child create the replacement itself.
void replace_last_child(Transition& transition) {
  SessionState& state = transition.state;
  const IkeSa* sa = state.find_newest_usable_ike_sa();
  const auto is_open = [&](const ChildSa& child) {
    return child.lifecycle.is_usable() && state.find_established_ike_sa(child.chain_id) != nullptr;
  };
  if (sa == nullptr || !state.planned_children.empty() ||
      std::ranges::any_of(state.children, is_open) ||
      std::ranges::any_of(state.ike_sas, &IkeSa::get_pending_inbound_spi)) {
    return;
  }
  state.planned_children.push_back(
      {sa->chain_id, get_policy_selectors(transition.policy),
       transition.choose_retry_time({{NotifyType::temporary_failure}})});
}

}  // namespace

void apply_policy_change(Transition& transition) {
  abandon_pending_sa_inits(transition);
  apply_prefix_change(transition);
  reschedule_reauthentication(transition);
  // The change may remove the cause of a refusal.
  for (PlannedChild& planned : transition.state.planned_children)
    planned.start_time = immediate_time;
  if (transition.policy.initiates_handshakes) transition.effects.must_store = true;
}

void enforce_policy(Transition& transition) {
  schedule_reauthentication(transition);
  delete_reauthenticated_sas(transition);
  if (transition.policy.initiates_handshakes) replace_last_child(transition);
}

void review_established_sa(Transition& transition, IkeSa& sa) {
  const Policy& policy = transition.policy;
  transition.state.policy_selectors = get_policy_selectors(policy);
  if (policy.initiates_handshakes) abandon_pending_sa_inits(transition);
  bool has_confirmed_sa = false;
  for (IkeSa& other : transition.state.ike_sas) {
    if (&other == &sa || !other.lifecycle.is_established()) continue;
    has_confirmed_sa = has_confirmed_sa || !other.is_liveness_unconfirmed;
    // If both ends initiated at once, the peer may have dropped its own SA without a DELETE.
    if (sa.keys.is_initiator() && policy.initiates_handshakes)
      other.liveness_check_time = immediate_time;
  }
  if (policy.confirms_liveness && !has_confirmed_sa) {
    sa.is_liveness_unconfirmed = true;
    sa.liveness_check_time = immediate_time;
    transition.effects.must_install =
        true;  // The answer then proves that both ends have the child.
  }
}

void plan_remaining_children(Transition& transition, const ChildSelectors& offered,
                             const ChildSa& child) {
  if (!transition.policy.requests_missing_children) return;
  plan_difference(transition, child.chain_id, offered, child.selectors, overlaps_any);
}

}  // namespace ipsecgw::ike
