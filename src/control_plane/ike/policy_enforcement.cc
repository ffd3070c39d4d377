#include "control_plane/ike/policy_enforcement.h"

#include <algorithm>

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/child_requests.h"
#include "control_plane/ike/reauthentication.h"

namespace ipsecgw::ike {
namespace {

// A child that keeps some of its prefixes stays, and Session::get_children() narrows it.
void delete_excluded_children(Transition& transition) {
  for (ChildSa& child : transition.state.children) {
    Lifecycle& lifecycle = child.lifecycle;
    if (!lifecycle.is_established() || !get_rekey_selectors(transition.policy, child).is_empty())
      continue;
    if (transition.context.wall_time < lifecycle.phase_end_time &&
        std::ranges::count(transition.state.ike_sas, child.id, &IkeSa::last_response_child_id) >
            0) {
      // A DELETE could overtake the response that created it. Its rekey deletes it instead.
      lifecycle.rekey_time =
          std::min(lifecycle.rekey_time.value_or(WallTime::max()), lifecycle.phase_end_time);
      transition.effects.must_store = true;
    } else {
      transition.begin_deletion(child, std::string(excluded_selectors_reason));
    }
  }
}

// The peer has no authenticated state for such a handshake, so it needs no DELETE.
void abandon_pending_sa_inits(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    if (sa.find_task<SaInitTask>() == nullptr && sa.find_task<IntermediateTask>() == nullptr)
      continue;
    sa.lifecycle.phase = SaPhase::closed;
    transition.effects.must_store = true;
  }
}

}  // namespace

void apply_policy_change(Transition& transition) {
  const SessionState& state = transition.state;
  abandon_pending_sa_inits(transition);
  delete_excluded_children(transition);
  schedule_reauthentication(transition);
  reset_child_backoff(transition);
  if (transition.policy.initiates_handshakes ||
      (!state.ike_sas.empty() &&
       state.policy_selectors != get_policy_selectors(transition.policy))) {
    transition.effects.must_store = true;
  }
}

void enforce_policy(Transition& transition) {
  ChildSelectors allowed = get_policy_selectors(transition.policy);
  if (allowed != transition.state.policy_selectors) {
    transition.state.policy_selectors = std::move(allowed);
    reset_child_backoff(transition);
  }
  schedule_reauthentication(transition);
  schedule_child_request(transition);
  delete_reauthenticated_sas(transition);
}

void review_established_sa(Transition& transition, IkeSa& sa) {
  const Policy& policy = transition.policy;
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

}  // namespace ipsecgw::ike
