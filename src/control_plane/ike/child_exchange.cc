// CREATE_CHILD_SA for children, with the collision rules of RFC 7296, sections 2.8.1 and 2.25.
#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/child_request_losses.h"
#include "control_plane/ike/child_requests.h"
#include "control_plane/ike/exchanges.h"
#include "control_plane/ike/follow_up.h"
#include "control_plane/ike/kem_offers.h"
#include "control_plane/ike/limits.h"
#include "control_plane/ike/recovery.h"
#include "control_plane/ike/reopened_children.h"

namespace ipsecgw::ike {
namespace {

// rekeyed_child is null for an additional child.
void send_child_request(Transition& transition, IkeSa& sa, ChildOffer offer,
                        const ChildSa* rekeyed_child, DhGroup group, unsigned retry_count,
                        bool is_fallback = false) {
  CreateChildTask task{.key_share = KeyShare::generate(group, transition.context.random),
                       .child_offer = std::move(offer),
                       .is_fallback = is_fallback};
  sa.requested_child_origin = transition.context.child_origin;
  Payloads request;
  task.key_share.add_to_payloads(request);
  EspPolicy policy = restrict_child_policy(transition, sa, task, rekeyed_child);
  // If Libreswan selects a group other than that of the key share, it answers INVALID_SYNTAX, which
  // ends the IKE SA. So a request for an additional child, whose group is unknown, offers only one.
  if (rekeyed_child == nullptr) {
    std::erase_if(policy.groups,
                  [&](DhGroup other) { return other != group && other != DhGroup::none; });
  }
  add_child_offer(policy, task.child_offer, group, request);
  if (rekeyed_child != nullptr) {
    prefer_cipher(rekeyed_child->suite.cipher, request.proposals);
    task.rekeyed_child_id = rekeyed_child->id;
    request.notifies.push_back(
        {.type = NotifyType::rekey_sa, .esp_spi = rekeyed_child->inbound_spi});
  }
  add_kem_proposal(transition, request.proposals);
  transition.send_encrypted_request(sa, ExchangeType::create_child_sa, request, std::move(task),
                                    retry_count);
}

// Returns null if request creates an additional child.
Negotiated<ChildSa*> find_rekeyed_child(SessionState& state, const IkeSa& sa,
                                        const Payloads& request) {
  const Notify* rekey = request.find_notify(NotifyType::rekey_sa);
  if (rekey == nullptr) return nullptr;
  ChildSa* child = state.find_child(sa.chain_id, rekey->esp_spi);
  if (child != nullptr && child->lifecycle.is_established()) return child;
  // An unknown SPI may be in the response to the pending request.
  if (child != nullptr || sa.find_task<CreateChildTask>() != nullptr) {
    return make_failure(NotifyType::temporary_failure,
                        "the child with outbound SPI {:#010x} is being created or deleted",
                        rekey->esp_spi);
  }
  return make_unexpected(
      Failure{{.type = NotifyType::child_sa_not_found, .esp_spi = rekey->esp_spi},
              fmt::format("no child has outbound SPI {:#010x}", rekey->esp_spi)});
}

Negotiated<ChildSa*> accept_child_response(Transition& transition, const IkeSa& sa,
                                           const CreateChildTask& task, const Payloads& response,
                                           SecretBytes kem_secret) {
  ChildConstraints constraints{Role::initiator, sa.chain_id, task.child_offer.selectors,
                               task.key_share.group, task.rekeyed_child_id};
  Negotiated<ChildTerms> terms = negotiate_child(transition, constraints, response);
  if (task.rekeyed_child_id == 0) {
    // OpenIKED answers with all its selectors, and sends the packets of all on its newest child.
    constraints.allowed_selectors = get_policy_selectors(transition.policy);
    constraints.replaces_covered_children = true;
    auto wider_terms = negotiate_child(transition, constraints, response);
    if (wider_terms && !task.child_offer.selectors.contains(wider_terms->selectors))
      terms = std::move(wider_terms);
  }
  if (!terms) return make_unexpected(terms.error());
  KeyShare share = task.key_share;
  share.group = terms->selection.suite.group;  // The peer may have declined PFS.
  ASSIGN_OR_RETURN(KeyAgreement agreement, agree_on_keys(share, Role::initiator, response));
  agreement.kem_secret = std::move(kem_secret);
  return &add_child(transition, sa, *terms, task.child_offer.inbound_spi, agreement);
}

// Of two simultaneous rekeys, the one with the lowest nonce is redundant and its initiator deletes
// it. The initiator of the other deletes the old child.
void complete_rekey(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                    const Nonces& nonces, ChildSa& new_child) {
  ChildSa* old_child = transition.state.find_child(task.rekeyed_child_id);
  const bool is_cancelled = old_child != nullptr && old_child->lifecycle.phase == SaPhase::deleting;
  if (is_cancelled || nonces.get_lowest() < task.collision_nonce) {
    new_child.lifecycle.phase = SaPhase::deleting;
    return;
  }
  if (old_child != nullptr && old_child->lifecycle.is_usable()) {
    old_child->lifecycle.phase = SaPhase::deleting;
    // The peer has the response that created the child, so its deletion must not withdraw that.
    if (old_child->id == sa.last_response_child_id) transition.release_last_response_child(sa);
    ChildSa* peer_child = transition.state.find_child(old_child->successor_id);
    if (peer_child != nullptr && peer_child->lifecycle.is_established()) {
      transition.mark_replaced(peer_child->lifecycle);
      peer_child->successor_id = new_child.id;
    }
  }
  report_child(transition, EventKind::child_rekeyed, Side::local, new_child);
}

void handle_rekey_failure(Transition& transition, IkeSa& sa, ChildSa& child, Failure failure) {
  NotifyType& type = failure.notify.type;
  // The peer will know the child once it receives the response that created it.
  if (type == NotifyType::child_sa_not_found && child.id == sa.last_response_child_id &&
      transition.context.wall_time < child.get_response_deadline()) {
    type = NotifyType::temporary_failure;
  }
  transition.report_failure(Side::local, failure);
  if (type == NotifyType::child_sa_not_found ||
      (child.is_discarded() && type != NotifyType::temporary_failure)) {
    transition.begin_deletion(child, "it cannot be rekeyed, so a new child replaces it");
  } else if (!transition.reschedule_rekey(child.lifecycle, failure)) {
    transition.begin_deletion(child, "its lifetime ended and the peer refused to rekey it");
    // A handshake can create a child where CREATE_CHILD_SA cannot (section 2.8).
    transition.begin_deletion(sa, "the lifetime of one of its children ended without a rekey");
  } else if (child.is_discarded() && child.lifecycle.failed_rekey_count == 1) {
    // The child carries no packets until the retry, and a crossed exchange ends in one round trip.
    constexpr int delay_divisor = 3;
    const WallTime current_time = transition.context.wall_time;
    WallTime& retry_time = *child.lifecycle.rekey_time;
    retry_time = current_time + (retry_time - current_time) / delay_divisor;
  }
}

void handle_failure(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                    const Failure& failure) {
  if (task.rekeyed_child_id == 0) {
    transition.report_failure(Side::local, failure);
    return record_child_refusal(transition, sa.chain_id, task.child_offer.selectors, failure);
  }
  // If the peer has rekeyed or deleted the child meanwhile, the failure is expected.
  ChildSa* child = transition.state.find_child(task.rekeyed_child_id);
  if (child != nullptr && child->lifecycle.is_established()) {
    handle_rekey_failure(transition, sa, *child, failure);
  }
}

void complete_creation(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                       ChildSa& new_child) {
  const ChildSelectors& requested = task.child_offer.selectors;
  if (!new_child.selectors.overlaps(requested)) {
    // It keeps its keys, because the peer sends on it until the DELETE arrives.
    new_child.lifecycle.phase = SaPhase::deleting;
    expect_reopening(transition);
    return handle_failure(transition, sa, task,
                          {{NotifyType::ts_unacceptable},
                           fmt::format("the peer answered a request for {} with {}",
                                       requested.to_string(), new_child.selectors.to_string())});
  }
  report_child(transition, EventKind::child_created, Side::local, new_child);
  record_child_acceptance(transition, new_child);
  if (requested.contains(new_child.selectors)) {
    if (get_rekey_selectors(transition.policy, new_child).is_empty())
      transition.begin_deletion(new_child, std::string(excluded_selectors_reason));
    return;
  }
  // Such a peer would send all packets on the successor of a narrower child.
  for (ChildSa& child : transition.state.children) {
    if (&child != &new_child && child.chain_id == sa.chain_id && child.lifecycle.is_established() &&
        is_covered_by(transition.policy, child, new_child.selectors)) {
      child.lifecycle.phase = SaPhase::deleting;
    }
  }
}

// Returns whether response asked for another group and the request was repeated with it.
bool retry_with_requested_group(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                                const Response& response) {
  const auto group = find_requested_group(response.payloads, transition.policy.esp.groups);
  const ChildSa* child = transition.state.find_child(task.rekeyed_child_id);
  const bool is_needed =
      task.rekeyed_child_id == 0 || (child != nullptr && child->lifecycle.is_established());
  if (!group || !is_needed || response.retry_count >= max_retry_count) return false;
  send_child_request(transition, sa, task.child_offer, child, *group, response.retry_count + 1,
                     task.is_fallback);
  return true;
}

// Returns whether response refused the proposals and the request was repeated with others. For an
// additional child, those have each of the policy's groups in turn. The fallback is last.
bool retry_with_other_proposals(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                                const Response& response) {
  const EspPolicy& policy = transition.policy.esp;
  if (task.is_fallback || response.payloads.find_notify(NotifyType::no_proposal_chosen) == nullptr)
    return false;
  DhGroup group = choose_group(policy.groups, task.key_share.group);
  const ChildSa* child = transition.state.find_child(task.rekeyed_child_id);
  if (task.rekeyed_child_id == 0) {
    const auto next = std::next(std::ranges::find(policy.groups, group));
    group = next == policy.groups.end() ? policy.groups.front() : *next;
    if (response.retry_count + 1 < policy.groups.size()) {
      send_child_request(transition, sa, task.child_offer, nullptr, group,
                         response.retry_count + 1);
      return true;
    }
  } else if (child == nullptr || !child->lifecycle.is_established()) {
    return false;
  }
  if (!allows_kem(policy) || group == DhGroup::none) return false;
  transition.state.child_requests.omits_kem_proposal = true;
  if (child != nullptr && child->suite.kem != Kem::none) {
    transition.report_failure(
        Side::local, {{NotifyType::no_proposal_chosen},
                      "the peer refused to rekey a child with " + child->suite.to_string()});
  }
  send_child_request(transition, sa, task.child_offer, child, group, /*retry_count=*/0,
                     /*is_fallback=*/true);
  return true;
}

void handle_response_failure(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                             const Failure& failure) {
  if (!failure.is_fatal()) return handle_failure(transition, sa, task, failure);
  record_fatal_request(transition, sa, task, /*is_peer_alive=*/true);
  transition.reject_malformed_response(sa, failure);
}

// Deletes child if the peer's DELETE has overtaken its response. See record_early_deletion().
void apply_early_deletion(Transition& transition, ChildSa& child) {
  const auto records_deletion = [&](const ChildSa& other) {
    return other.lifecycle.phase == SaPhase::lingering && other.inbound_spi == child.inbound_spi &&
           other.outbound_spi == child.outbound_spi;
  };
  if (!child.lifecycle.is_established() ||
      std::ranges::none_of(transition.state.children, records_deletion)) {
    return;
  }
  transition.report_event(EventKind::child_deleted, Side::peer, "the peer deleted it", child.id);
  // The response to the peer's DELETE has not named the inbound SPI.
  child.lifecycle.phase = SaPhase::deleting;
  await_peer_replacement(transition);
  record_peer_deletion(transition, child);
}

// The peer has created the child. response is that of CREATE_CHILD_SA.
void complete_child_task(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                         const Payloads& response, SecretBytes kem_secret) {
  const auto child = accept_child_response(transition, sa, task, response, std::move(kem_secret));
  if (!child) {
    if (!child.error().is_fatal())
      delete_rejected_child(transition, sa.chain_id, task.child_offer.inbound_spi);
    return handle_response_failure(transition, sa, task, child.error());
  }
  if (task.rekeyed_child_id == 0) {
    complete_creation(transition, sa, task, **child);
  } else {
    complete_rekey(transition, sa, task, {task.key_share.nonce, response.nonce}, **child);
  }
  apply_early_deletion(transition, **child);
}

Negotiated<void> check_child_exchange_allowed(const IkeSa& sa) {
  if (sa.lifecycle.is_established() && sa.find_task<RekeyIkeTask>() == nullptr) return {};
  return make_failure(NotifyType::temporary_failure, "the IKE SA is being rekeyed or deleted");
}

// old_child is null for an additional child.
void add_requested_child(Transition& transition, IkeSa& sa, const ChildTerms& terms,
                         Spi inbound_spi, ChildSa* old_child, const KeyAgreement& agreement) {
  ChildSa& child = add_child(transition, sa, terms, inbound_spi, agreement);
  review_requested_child(sa, old_child, child);
  report_child(transition,
               old_child != nullptr ? EventKind::child_rekeyed : EventKind::child_created,
               Side::peer, child);
  if (old_child != nullptr) {
    transition.mark_replaced(old_child->lifecycle);
    old_child->successor_id = child.id;
  } else {
    await_peer_creations(transition);
    record_peer_creation(transition, child);
  }
  sa.last_response_child_id = child.id;
}

}  // namespace

void start_child_creation(Transition& transition, IkeSa& sa) {
  transition.effects.must_store = true;
  if (std::optional<ChildSelectors> selectors = take_child_request(transition)) {
    const auto room = check_child_limits(transition, {Role::initiator, sa.chain_id}, *selectors);
    if (room) {
      DhGroup group = transition.state.find_child_group(sa.chain_id);
      if (group == DhGroup::none) group = sa.keys.suite.group;
      return send_child_request(
          transition, sa, {allocate_inbound_spi(transition), std::move(*selectors)}, nullptr,
          choose_group(transition.policy.esp.groups, group), /*retry_count=*/0);
    }
    transition.report_failure(Side::local, room.error());
    record_child_refusal(transition, sa.chain_id, *selectors, room.error());
  }
  schedule_child_request(transition);
}

// The request has the negotiated selectors, because a peer that narrowed may refuse wider ones.
void start_child_rekey(Transition& transition, IkeSa& sa, ChildSa& child) {
  ChildSelectors selectors = get_rekey_selectors(transition.policy, child);
  if (selectors.is_empty()) {
    transition.begin_deletion(child, std::string(excluded_selectors_reason));
    return;
  }
  send_child_request(transition, sa, {allocate_inbound_spi(transition), std::move(selectors)},
                     &child, choose_group(transition.policy.esp.groups, child.suite.group),
                     /*retry_count=*/0);
}

Negotiated<Payloads> answer_child_request(Transition& transition, IkeSa& sa,
                                          const Payloads& request) {
  RETURN_IF_ERROR(check_child_exchange_allowed(sa));
  ASSIGN_OR_RETURN(ChildSa* const old_child, find_rekeyed_child(transition.state, sa, request));
  ChildConstraints constraints{Role::responder, sa.chain_id,
                               get_policy_selectors(transition.policy), request.key_exchange.group};
  if (old_child != nullptr) {
    constraints.allowed_selectors = get_rekey_selectors(transition.policy, *old_child);
    constraints.rekeyed_child_id = old_child->id;
  }
  ASSIGN_OR_RETURN(const ChildTerms terms, negotiate_child(transition, constraints, request));
  // It is no failure, so it gets no event.
  if (old_child == nullptr && take_overlapping_reopening(transition, sa, terms.selectors))
    return Payloads{.notifies = {{NotifyType::ts_unacceptable}}};
  KeyShare share = KeyShare::generate(terms.selection.suite.group, transition.context.random);
  auto* task = sa.find_task<CreateChildTask>();
  const bool is_collision =
      old_child != nullptr && task != nullptr && task->rekeyed_child_id == old_child->id;
  if (is_collision && task->follow_up) {
    return make_failure(NotifyType::temporary_failure, "the child's rekey awaits IKE_FOLLOWUP_KE");
  }
  // Libreswan abandons its own rekey in a collision, so that one must have the lowest nonce.
  constexpr std::size_t zero_prefix_size = 4;
  if (is_collision) share.nonce.insert(share.nonce.begin(), zero_prefix_size, 0);
  ASSIGN_OR_RETURN(const KeyAgreement agreement, agree_on_keys(share, Role::responder, request));
  if (is_collision) task->collision_nonce = agreement.nonces.get_lowest();

  const Spi inbound_spi = allocate_inbound_spi(transition);
  Payloads response;
  share.add_to_payloads(response);
  add_child_answer(terms, inbound_spi, response);
  if (terms.selection.suite.kem == Kem::none) {
    add_requested_child(transition, sa, terms, inbound_spi, old_child, agreement);
  } else {
    const AcceptedChild accepted{terms.selection.suite, inbound_spi,
                                 static_cast<Spi>(terms.selection.proposal.spi), terms.selectors,
                                 constraints.rekeyed_child_id};
    await_follow_up(transition, sa, {accepted, agreement}, response);
  }
  return response;
}

Negotiated<void> complete_incomplete_sa(Transition& transition, IkeSa& sa,
                                        const AcceptedChild& terms, const KeyAgreement& agreement) {
  RETURN_IF_ERROR(check_child_exchange_allowed(sa));
  ChildSa* old_child = transition.state.find_child(terms.rekeyed_child_id);
  if (terms.rekeyed_child_id != 0 &&
      (old_child == nullptr || !old_child->lifecycle.is_established())) {
    return make_failure(NotifyType::temporary_failure, "the rekeyed child is being deleted");
  }
  if (get_rekey_selectors(transition.policy, {.selectors = terms.selectors}).is_empty()) {
    return make_failure(NotifyType::ts_unacceptable, "{}", excluded_selectors_reason);
  }
  RETURN_IF_ERROR(check_child_limits(transition,
                                     {.local_role = Role::responder,
                                      .chain_id = sa.chain_id,
                                      .rekeyed_child_id = terms.rekeyed_child_id},
                                     terms.selectors));
  add_requested_child(transition, sa, {{terms.suite, {.spi = terms.outbound_spi}}, terms.selectors},
                      terms.inbound_spi, old_child, agreement);
  return {};
}

void finish_task(Transition& transition, IkeSa& sa, const CreateChildTask& task,
                 const Response& response) {
  // Deleting the IKE SA deletes whatever the request created.
  if (!sa.lifecycle.is_established()) return;
  if (task.follow_up) {
    auto secret = finish_kem_exchange(task.follow_up->kem_share, response.payloads);
    if (!secret) return handle_response_failure(transition, sa, task, secret.error());
    return complete_child_task(transition, sa, task, task.follow_up->first_response,
                               std::move(*secret));
  }
  if (retry_with_requested_group(transition, sa, task, response) ||
      retry_with_other_proposals(transition, sa, task, response)) {
    return;
  }
  if (const auto acceptance = check_child_refusal(transition.policy.esp, task.child_offer,
                                                  task.key_share.group, response.payloads);
      !acceptance) {
    handle_failure(transition, sa, task, acceptance.error());
    return;
  }
  const auto* peer_terms = sa.find_incomplete_terms<AcceptedChild>();
  if (peer_terms != nullptr && peer_terms->rekeyed_child_id == task.rekeyed_child_id) {
    discard_redundant_rekey(sa, task, response.payloads);
  }
  const auto selection =
      select_proposal(transition.policy.esp, response.payloads.proposals, task.key_share.group);
  if (!selection || selection->suite.kem == Kem::none) {
    return complete_child_task(transition, sa, task, response.payloads, {});
  }
  sa.requested_child_origin = transition.context.child_origin;  // This step chooses the KEM's key.
  const auto start = start_follow_up(transition, sa, task, selection->suite.kem, response.payloads);
  if (!start) handle_response_failure(transition, sa, task, start.error());
}

}  // namespace ipsecgw::ike
