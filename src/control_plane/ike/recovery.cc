#include "control_plane/ike/recovery.h"

#include <algorithm>

namespace ipsecgw::ike {
namespace {

// These time out after 7 s by default.
constexpr unsigned recovery_transmission_count = 3;

bool is_chain_unanswered(const SessionState& state, ChainId chain_id) {
  return std::ranges::any_of(state.ike_sas, [&](const IkeSa& sa) {
    return sa.chain_id == chain_id && sa.lifecycle.is_established() &&
           sa.recovery_phase == RecoveryPhase::unanswered;
  });
}

void mark_unanswered(Transition& transition, IkeSa& sa) {
  sa.recovery_phase = RecoveryPhase::unanswered;
  sa.is_liveness_unconfirmed = true;
  transition.effects.must_store = true;
}

}  // namespace

void start_recovery(SessionState& state) {
  for (IkeSa& sa : state.ike_sas) {
    if (sa.lifecycle.is_established() && !sa.awaits_recovery_answer())
      sa.recovery_phase = RecoveryPhase::unconfirmed;
  }
}

void review_recovery(Transition& transition, IkeSa& sa) {
  if (sa.recovery_phase != RecoveryPhase::unconfirmed || !sa.lifecycle.is_established() ||
      sa.request->transmission_count < recovery_transmission_count) {
    return;
  }
  mark_unanswered(transition, sa);
}

// Each child from before the recovery is discarded, or due for the rekey that verifies it.
void review_requested_child(IkeSa& sa, const ChildSa* old_child, ChildSa& child) {
  const bool names_new_child = old_child != nullptr && !old_child->is_discarded() &&
                               old_child->lifecycle.rekey_time != immediate_time;
  if (sa.recovery_phase == RecoveryPhase::answered && names_new_child) {
    sa.recovery_phase = RecoveryPhase::none;
  }
  if (sa.recovery_phase != RecoveryPhase::none) child.origin = {};
}

// The rekey leaves a gap in the message IDs. So do liveness checks, which are not stored. The peer
// answers a check on the SA that it is deleting, but creates no child on it.
bool handle_missed_rekey(Transition& transition, IkeSa& sa, MessageId message_id) {
  const SessionState& state = transition.state;
  const auto is_other_sa = [&](const IkeSa& other) {
    return &other != &sa && other.lifecycle.phase <= SaPhase::established;
  };
  // After the answer, a child from before the recovery still awaits its discarding or its rekey.
  const auto is_verified_child = [&](const ChildSa& child) {
    const bool is_unverified =
        sa.recovery_phase == RecoveryPhase::answered &&
        (child.origin.lineage != transition.context.child_origin.lineage ||
         child.lifecycle.rekey_time == immediate_time || child.lifecycle.failed_rekey_count > 0);
    return child.lifecycle.is_usable() && !child.is_discarded() && !is_unverified;
  };
  const bool is_recovering =
      sa.awaits_recovery_answer() || std::ranges::none_of(state.children, is_verified_child);
  if (!is_recovering || message_id == sa.next_peer_message_id || !sa.lifecycle.is_established() ||
      std::ranges::any_of(state.ike_sas, is_other_sa)) {
    return false;
  }
  sa.request.reset();
  sa.lifecycle.expiry_time = immediate_time;  // dispatch_response() then accepts no answer.
  mark_unanswered(transition, sa);
  return true;
}

// A check from another path is answered, which starts the probe of that path.
bool refuse_liveness_check(Transition& transition, const IkeSa& sa, const Path& path) {
  if (sa.recovery_phase != RecoveryPhase::unanswered || !sa.lifecycle.is_established() ||
      !sa.request || (path != sa.path && path != sa.unverified_path)) {
    return false;
  }
  transition.transmit_request_on_path(sa, path);
  return true;
}

bool has_shared_ike_sa(const SessionState& state) {
  return std::ranges::any_of(state.ike_sas, [&](const IkeSa& sa) {
    return sa.lifecycle.is_usable() && !is_chain_unanswered(state, sa.chain_id);
  });
}

void close_unanswered_sas(Transition& transition) {
  for (IkeSa& sa : transition.state.ike_sas) {
    if (sa.recovery_phase != RecoveryPhase::unanswered) continue;
    transition.begin_deletion(sa, "it was recovered from an outdated record, and is replaced");
    sa.lifecycle.phase = SaPhase::closed;
  }
}

}  // namespace ipsecgw::ike
