#include "control_plane/ike/invariants.h"

#include <algorithm>

#include "control_plane/ike/limits.h"
#include "control_plane/ike/outbound_selection.h"

namespace ipsecgw::ike {
namespace {

void limit_ike_sas(Transition& transition) {
  std::size_t established_count = 0;
  std::size_t transient_count = 0;
  auto& sas = transition.state.ike_sas;
  for (auto sa = sas.rbegin(); sa != sas.rend(); ++sa) {
    if (sa->lifecycle.is_established()) {
      if (++established_count <= max_established_ike_sa_count) continue;
      transition.begin_deletion(
          *sa, fmt::format("the tunnel has {} newer IKE SAs", max_established_ike_sa_count));
    }
    if (++transient_count > max_transient_ike_sa_count) sa->lifecycle.phase = SaPhase::closed;
  }
}

void limit_transient_children(SessionState& state) {
  std::size_t child_count = 0;
  std::size_t selector_count = 0;
  for (auto child = state.children.rbegin(); child != state.children.rend(); ++child) {
    if (child->lifecycle.is_established()) continue;
    ++child_count;
    selector_count += child->selectors.get_count();
    if (child_count > max_transient_child_count || selector_count > max_transient_selector_count) {
      child->lifecycle.phase = SaPhase::closed;
    }
  }
}

bool is_chain_open(const SessionState& state, ChainId chain_id) {
  return state.has_pending_ike_rekey(chain_id) ||
         std::ranges::any_of(state.ike_sas, [&](const IkeSa& sa) {
           return sa.chain_id == chain_id && sa.lifecycle.phase <= SaPhase::established;
         });
}

// The end whose exchange removed an IKE SA in this step.
Side find_deleting_side(const Effects& effects) {
  const auto event = std::ranges::find(effects.events, EventKind::ike_sa_deleted, &Event::kind);
  return event == effects.events.end() ? Side::peer : event->initiator;
}

// The children of a deleted IKE SA linger only if the tunnel continues, as in a reauthentication.
void delete_orphaned_children(Transition& transition) {
  SessionState& state = transition.state;
  const bool has_open_chain = std::ranges::any_of(
      state.ike_sas, [&](const IkeSa& sa) { return is_chain_open(state, sa.chain_id); });
  for (ChildSa& child : state.children) {
    if (is_chain_open(state, child.chain_id)) continue;
    if (child.lifecycle.is_established()) {
      transition.report_event(EventKind::child_deleted, find_deleting_side(transition.effects),
                              "its IKE SA was deleted", child.id);
    }
    if (!has_open_chain) {
      child.lifecycle.phase = SaPhase::closed;
    } else if (child.lifecycle.phase < SaPhase::lingering) {
      transition.mark_lingering(child.lifecycle, transition.policy.inbound_linger_time);
    }
  }
}

}  // namespace

void restore_invariants(Transition& transition) {
  if (transition.effects.must_store) {
    limit_ike_sas(transition);
    delete_orphaned_children(transition);
    limit_transient_children(transition.state);
    const auto is_closed = [](const auto& sa) { return sa.lifecycle.phase == SaPhase::closed; };
    transition.state.ike_sas.remove_if(is_closed);
    transition.state.children.remove_if(is_closed);
  }
  confirm_children_without_substitute(transition);
}

}  // namespace ipsecgw::ike
