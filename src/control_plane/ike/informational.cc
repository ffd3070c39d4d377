// INFORMATIONAL exchanges: deletion (RFC 7296, section 1.4.1) and liveness checks (section 2.4).
#include "control_plane/ike/child_request_losses.h"
#include "control_plane/ike/child_requests.h"
#include "control_plane/ike/exchanges.h"
#include "control_plane/ike/message.h"

namespace ipsecgw::ike {
namespace {

// Covers strongSwan's first three retransmissions of a DELETE whose response was lost.
constexpr Duration ike_sa_linger_time = 30s;

// A peer deletes the child that its own rekey created if that rekey lost a collision or if it
// rejected the response. Returns whether deleted_child had a predecessor, which then carries on.
bool reinstate_predecessor(SessionState& state, const ChildSa& deleted_child) {
  for (ChildSa& child : state.children) {
    if (child.successor_id == deleted_child.id && child.lifecycle.phase == SaPhase::replaced) {
      child.lifecycle.phase = SaPhase::established;
      child.successor_id = 0;
      return true;
    }
  }
  return false;
}

bool is_deletion_pending(const IkeSa& sa, const ChildSa& child) {
  const auto* task = sa.find_task<DeleteChildrenTask>();
  return task != nullptr && std::ranges::count(task->child_ids, child.id) > 0;
}

// The DELETE of an unknown outbound_spi may have overtaken the response to the pending request. A
// lingering child without keys records both SPIs for apply_early_deletion().
void record_early_deletion(Transition& transition, IkeSa& sa, Spi outbound_spi) {
  const auto* task = sa.find_task<CreateChildTask>();
  if (task == nullptr ||
      std::ranges::count(transition.state.children, outbound_spi, &ChildSa::outbound_spi) > 0) {
    return;
  }
  transition.state.children.push_back({.id = generate_nonzero_id(transition.context.random),
                                       .chain_id = sa.chain_id,
                                       .inbound_spi = task->child_offer.inbound_spi,
                                       .outbound_spi = outbound_spi});
  transition.mark_lingering(transition.state.children.back().lifecycle,
                            transition.policy.get_request_timeout());
}

// A peer that lacks the last response ignores the DELETE of the child that it created. It must not
// get that child afterwards, so a refusal answers its retransmissions. It would then keep the
// child that it has rekeyed, so that one is deleted too.
void withdraw_last_response(Transition& transition, IkeSa& sa) {
  transition.release_last_response_child(sa);
  // The peer processes no request before it has the IKE_AUTH response.
  const Header header = parse_header(sa.last_response).value();
  if (header.is_in_handshake()) return;
  transition.store_response(sa, header.exchange_type, sa.next_peer_message_id - 1,
                            {.notifies = {{NotifyType::temporary_failure}}});
}

}  // namespace

void start_child_deletion(Transition& transition, IkeSa& sa) {
  const ChildSa* last_child = transition.state.find_child(sa.last_response_child_id);
  if (last_child != nullptr && last_child->lifecycle.phase == SaPhase::deleting) {
    withdraw_last_response(transition, sa);
  }
  DeleteChildrenTask task;
  Payloads request;
  for (const ChildSa& child : transition.state.children) {
    if (child.chain_id != sa.chain_id || child.lifecycle.phase != SaPhase::deleting) continue;
    task.child_ids.push_back(child.id);
    request.deleted_spis.push_back(child.inbound_spi);
  }
  transition.send_encrypted_request(sa, ExchangeType::informational, request, std::move(task));
}

void start_ike_deletion(Transition& transition, IkeSa& sa) {
  transition.send_encrypted_request(sa, ExchangeType::informational, {.deletes_ike_sa = true},
                                    DeleteIkeTask{});
}

void start_liveness_check(Transition& transition, IkeSa& sa) {
  transition.send_encrypted_request(sa, ExchangeType::informational, {}, LivenessTask{});
}

Payloads answer_informational(Transition& transition, IkeSa& sa, const Payloads& request) {
  // This is how an initiator rejects the IKE_AUTH response (section 2.21.2).
  if (request.find_notify(NotifyType::authentication_failed) != nullptr) {
    transition.report_event(
        EventKind::authentication_failed, Side::peer,
        "the peer rejected the local end's identity, pre-shared key or certificate");
    close_ike_sa(transition, sa, "the peer sent AUTHENTICATION_FAILED");
    return {};
  }
  if (request.deletes_ike_sa) {
    record_peer_deletion(transition, sa);
    close_ike_sa(transition, sa, "the peer deleted it");
    return {};
  }
  Payloads response;
  std::vector<const ChildSa*> lost_children;
  for (const Spi spi : request.deleted_spis) {
    ChildSa* child = transition.state.find_child(sa.chain_id, spi);
    if (child == nullptr) {
      record_early_deletion(transition, sa, spi);
      continue;
    }
    // If two DELETEs cross, neither response names the child.
    if (!is_deletion_pending(sa, *child)) response.deleted_spis.push_back(child->inbound_spi);
    if (child->lifecycle.is_established() && !reinstate_predecessor(transition.state, *child)) {
      transition.report_event(EventKind::child_deleted, Side::peer, "the peer deleted it",
                              child->id);
      await_peer_replacement(transition);
      lost_children.push_back(child);
    }
    transition.mark_lingering(child->lifecycle, transition.policy.inbound_linger_time);
  }
  for (const ChildSa* child : lost_children) record_peer_deletion(transition, *child);
  return response;
}

void finish_task(Transition& transition, IkeSa& /*sa*/, const DeleteChildrenTask& task,
                 const Response& /*response*/) {
  for (const SaId child_id : task.child_ids) {
    if (ChildSa* child = transition.state.find_child(child_id)) {
      transition.mark_lingering(child->lifecycle, transition.policy.inbound_linger_time);
    }
  }
}

void finish_task(Transition& transition, IkeSa& sa, const DeleteIkeTask& /*task*/,
                 const Response& /*response*/) {
  SessionState& state = transition.state;
  if (state.is_at_ike_sa_limit() && state.find_established_ike_sa(sa.chain_id) == nullptr)
    state.eviction_history.record_eviction(transition.context.current_time);
  sa.lifecycle.phase = SaPhase::closed;
}

void close_ike_sa(Transition& transition, IkeSa& sa, std::string reason) {
  transition.effects.must_store = true;
  sa.request.reset();
  // During a collision, the peer deletes its redundant successor and the chain continues.
  if (sa.lifecycle.is_established() && !transition.state.has_pending_ike_rekey(sa.chain_id)) {
    transition.report_event(EventKind::ike_sa_deleted, Side::peer, std::move(reason));
  }
  transition.mark_lingering(sa.lifecycle, ike_sa_linger_time);
}

}  // namespace ipsecgw::ike
