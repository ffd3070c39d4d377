#include "control_plane/ike/policy_enforcement.h"

#include <algorithm>

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/reauthentication.h"
#include "control_plane/ike/selector_partition.h"

namespace ipsecgw::ike {
namespace {

// Beyond this, a policy change replaces the plans with one for all prefixes.
constexpr std::size_t max_planned_child_count = 16;

SelectorList filter_selectors(SelectorList selectors, const auto& predicate) {
  std::erase_if(selectors, std::not_fn(predicate));
  return selectors;
}

// Plans children for the pairs of required that have a selector outside covered.
// is_covered takes a selector of required and the list of covered for the same side.
void plan_difference(Transition& transition, ChainId chain_id, const ChildSelectors& required,
                     const ChildSelectors& covered, const auto& is_covered, bool is_optional) {
  const auto has_local = [&](const auto& selector) { return is_covered(selector, covered.local); };
  const auto has_remote = [&](const auto& selector) {
    return is_covered(selector, covered.remote);
  };
  const auto plan_child = [&](const SelectorList& local, const SelectorList& remote) {
    const ChildSelectors selectors = keep_common_families({local, remote});
    if (selectors.is_empty()) return;
    std::size_t child_count = 0;
    for (const ChildSelectors& part : partition_selectors(selectors)) {
      if (++child_count > max_planned_child_count) return;
      if (is_optional && !transition.state.has_room_for_plan()) return;
      transition.state.planned_children.push_back({chain_id, part, immediate_time, is_optional});
    }
  };
  plan_child(filter_selectors(required.local, std::not_fn(has_local)), required.remote);
  plan_child(filter_selectors(required.local, has_local),
             filter_selectors(required.remote, std::not_fn(has_remote)));
}

ChildSelectors get_overlapped_selectors(const ChildSelectors& offered, const ChildSa& child) {
  const auto keep_overlapping = [](const SelectorList& selectors, const SelectorList& accepted) {
    return filter_selectors(selectors,
                            [&](const auto& selector) { return overlaps_any(selector, accepted); });
  };
  return {keep_overlapping(offered.local, child.selectors.local),
          keep_overlapping(offered.remote, child.selectors.remote)};
}

// After crossed handshakes, the device of newest_sa has an older IKE SA too, whose narrower
// children would keep it from accepting their packets on any other. Another device gets no request,
// since its new child would take the outbound packets.
void plan_widened_children(SessionState& state, const ChildSelectors& allowed,
                           const IkeSa& newest_sa) {
  for (const ChildSa& child : state.children) {
    const IkeSa* sa = state.find_established_ike_sa(child.chain_id);
    if (sa == nullptr || sa->chain_id == newest_sa.chain_id ||
        sa->path.remote != newest_sa.path.remote || !child.lifecycle.is_established())
      continue;
    const ChildSelectors selectors = get_overlapped_selectors(allowed, child);
    if (!selectors.is_empty() && !state.policy_selectors.contains(selectors) &&
        state.has_room_for_plan()) {
      state.plan_child({child.chain_id, selectors, immediate_time, /*is_optional=*/true});
    }
  }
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
  plan_difference(transition, sa->chain_id, allowed, previous, is_within_any,
                  /*is_optional=*/false);
  plan_widened_children(state, allowed, *sa);
}

void set_policy_selectors(SessionState& state, const ChildSelectors& allowed) {
  const auto is_widened = [](const SelectorList& selectors, const SelectorList& previous) {
    return std::ranges::any_of(selectors, [&](const TrafficSelector& selector) {
      return !is_within_any(selector, previous) && overlaps_any(selector, previous);
    });
  };
  if (allowed == state.policy_selectors) return;
  state.has_widened_prefix |= is_widened(allowed.local, state.policy_selectors.local) ||
                              is_widened(allowed.remote, state.policy_selectors.remote);
  state.policy_selectors = allowed;
  state.omits_optional_requests = false;
}

// A child that keeps some of its prefixes stays, and Session::get_children() narrows it.
void apply_prefix_change(Transition& transition) {
  SessionState& state = transition.state;
  const ChildSelectors allowed = get_policy_selectors(transition.policy);
  if (state.ike_sas.empty() || allowed == state.policy_selectors) return;
  for (ChildSa& child : state.children) {
    if (child.lifecycle.is_established() &&
        get_rekey_selectors(transition.policy, child).is_empty()) {
      transition.begin_deletion(child, std::string(excluded_selectors_reason));
    }
  }
  if (transition.policy.requests_missing_children) {
    plan_added_prefixes(transition, allowed, state.policy_selectors);
    state.may_merge_children = true;
  }
  set_policy_selectors(state, allowed);
  transition.effects.must_store = true;
}

// The peer may have several children within the selectors of offered that child overlaps. Those of
// an IKE SA that is being reauthenticated show which. Returns whether it has any there.
bool plan_narrowed_siblings(SessionState& state, const ChildSelectors& offered,
                            const ChildSa& child) {
  const ChildSelectors overlapped = get_overlapped_selectors(offered, child);
  bool has_old_child = false;
  for (const ChildSa& old_child : state.children) {
    const IkeSa* sa = state.find_established_ike_sa(old_child.chain_id);
    if (sa == nullptr || sa->chain_id == child.chain_id || !sa->reauthentication.is_requested() ||
        !old_child.lifecycle.is_established()) {
      continue;
    }
    const ChildSelectors selectors = old_child.selectors.narrow_to(overlapped);
    has_old_child = has_old_child || !selectors.is_empty();
    // Each request is narrower than the one before it, so they end.
    if (!selectors.is_empty() && !child.selectors.contains(selectors) &&
        !selectors.contains(offered)) {
      state.plan_child({child.chain_id, selectors, immediate_time});
    }
  }
  return has_old_child;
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
  schedule_reauthentication(transition);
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

void replace_deleted_child(Transition& transition, const ChildSa& child) {
  SessionState& state = transition.state;
  if (!transition.policy.initiates_handshakes) return;
  if (state.planned_children.size() > max_planned_child_count) {
    return plan_added_prefixes(transition, get_policy_selectors(transition.policy), {});
  }
  state.planned_children.push_back(
      {child.chain_id, child.selectors,
       transition.choose_retry_time({{NotifyType::temporary_failure}})});
}

void review_established_sa(Transition& transition, IkeSa& sa) {
  const Policy& policy = transition.policy;
  set_policy_selectors(transition.state, get_policy_selectors(policy));
  sa.reauthentication.lifetime_change_count = policy.former_authentication_lifetime.change_count;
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

void plan_remaining_children(Transition& transition, const ChildOffer& offer,
                             const ChildSa& child) {
  if (!transition.policy.requests_missing_children) return;
  const ChildSelectors& offered = offer.selectors;
  const bool adds_nothing =
      std::ranges::any_of(transition.state.children, [&](const ChildSa& other) {
        return &other != &child && other.chain_id == child.chain_id &&
               other.lifecycle.is_established() && other.selectors.contains(child.selectors);
      });
  bool& has_widened_prefix = transition.state.has_widened_prefix;
  // A confirmation can still make delete_covered_children() delete a child.
  if (child.selectors.contains(transition.state.policy_selectors) &&
      std::ranges::none_of(transition.state.children, &ChildSa::awaits_confirmation)) {
    has_widened_prefix = false;
  }
  if (!adds_nothing) {
    const bool has_old_child = plan_narrowed_siblings(transition.state, offered, child);
    plan_difference(transition, child.chain_id, offered, child.selectors, overlaps_any,
                    offer.is_optional);
    if (has_old_child && !has_widened_prefix) return;
  }
  const ChildSelectors unplanned =
      adds_nothing ? offered : get_overlapped_selectors(offered, child);
  // The peer has narrowed a selector, within which it may have more children. The same request
  // would add a duplicate, but it can only refuse or accept one for the other addresses. Those of a
  // widened prefix are requested until it accepts them.
  const bool is_optional = offer.is_optional || (!adds_nothing && !has_widened_prefix);
  const auto split_selectors = [](const SelectorList& selectors, const SelectorList& accepted) {
    SelectorList parts = subtract_addresses(selectors, accepted);
    parts.insert(parts.end(), accepted.begin(), accepted.end());
    return parts;
  };
  plan_difference(transition, child.chain_id,
                  {split_selectors(unplanned.local, child.selectors.local),
                   split_selectors(unplanned.remote, child.selectors.remote)},
                  child.selectors, overlaps_any, is_optional);
}

}  // namespace ipsecgw::ike
