#include "control_plane/ike/invariants.h"

#include <algorithm>

#include "control_plane/ike/child_merge.h"
#include "control_plane/ike/limits.h"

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
      if (transition.policy.requests_missing_children && state.has_room_for_plan()) {
        state.plan_child({.selectors = child.selectors,
                          .is_optional = true,
                          .group = state.find_child_group(child.chain_id)});
      }
    }
    if (!has_open_chain) {
      child.lifecycle.phase = SaPhase::closed;
    } else if (child.lifecycle.phase < SaPhase::lingering) {
      transition.mark_lingering(child.lifecycle, transition.policy.inbound_linger_time);
    }
  }
}

// Plans pass to the next IKE SA, because a reauthentication renews only the children that exist,
// and Libreswan reconnects with only one of its children. A handshake requests all prefixes itself.
void reassign_orphaned_plans(Transition& transition) {
  SessionState& state = transition.state;
  const IkeSa* sa = state.find_newest_usable_ike_sa();
  const ChainId chain_id = sa != nullptr && is_chain_open(state, sa->chain_id) ? sa->chain_id : 0;
  const auto is_inherited = [&](const PlannedChild& planned) {
    return planned.is_optional ||
           (transition.policy.requests_missing_children &&
            !planned.selectors.contains(state.policy_selectors) && state.has_room_for_plan());
  };
  for (PlannedChild& planned : std::exchange(state.planned_children, {})) {
    if (is_chain_open(state, planned.chain_id)) {
      state.planned_children.push_back(std::move(planned));
    } else if (!planned.is_merge && is_inherited(planned)) {
      if (planned.group == DhGroup::none) planned.group = state.find_child_group(planned.chain_id);
      planned.chain_id = chain_id;
      planned.start_time = transition.context.wall_time + PlannedChild::peer_request_timeout;
      planned.is_optional = true;
      state.plan_child(std::move(planned));
    }
  }
}

bool has_overdue_request(const SessionState& state, ChainId chain_id) {
  return std::ranges::any_of(state.ike_sas, [&](const IkeSa& sa) {
    return sa.chain_id == chain_id && sa.request && sa.request->transmission_count > 1;
  });
}

// An IKE SA that stops answering while the peer creates another belongs to a peer that restarted,
// unless the other does not answer either.
bool is_live_substitute(const SessionState& state, const ChildSa& substitute,
                        const ChildSa& child) {
  return substitute.chain_id == child.chain_id ||
         !has_overdue_request(state, substitute.chain_id) ||
         has_overdue_request(state, child.chain_id);
}

// Whether a live child carries all packets of child, or only live ones carry some of them. The
// latter ends at its phase_end_time, since a peer that gets the other packets may send no request.
bool has_substitute(const SessionState& state, const ChildSa& child, WallTime wall_time) {
  bool has_live_overlap = false;
  bool has_dead_overlap = false;
  for (const ChildSa& other : state.children) {
    if (!other.lifecycle.is_usable() || other.awaits_confirmation ||
        (other.is_discarded() && !child.is_discarded())) {
      continue;
    }
    const bool is_live = is_live_substitute(state, other, child);
    if (is_live && other.selectors.contains(child.selectors)) return true;
    if (!other.selectors.narrow_to(child.selectors).is_empty())
      (is_live ? has_live_overlap : has_dead_overlap) = true;
  }
  return has_live_overlap && !has_dead_overlap && wall_time < child.lifecycle.phase_end_time;
}

void confirm_children_without_substitute(Transition& transition) {
  for (ChildSa& child : transition.state.children) {
    if (child.awaits_confirmation &&
        !has_substitute(transition.state, child, transition.context.wall_time))
      transition.confirm_child(child);
  }
}

}  // namespace

void restore_invariants(Transition& transition) {
  if (transition.effects.must_store) {
    limit_ike_sas(transition);
    delete_orphaned_children(transition);
    reassign_orphaned_plans(transition);
    limit_transient_children(transition.state);
    const auto is_closed = [](const auto& sa) { return sa.lifecycle.phase == SaPhase::closed; };
    transition.state.ike_sas.remove_if(is_closed);
    transition.state.children.remove_if(is_closed);
  }
  confirm_children_without_substitute(transition);
  if (transition.effects.must_store) delete_covered_children(transition);
}

}  // namespace ipsecgw::ike
