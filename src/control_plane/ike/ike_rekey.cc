// CREATE_CHILD_SA for IKE SAs, with the collision rules of RFC 7296, sections 2.8.2 and 2.25.
#include "control_plane/ike/exchanges.h"
#include "control_plane/ike/follow_up.h"
#include "control_plane/ike/kem_offers.h"
#include "control_plane/ike/limits.h"

namespace ipsecgw::ike {
namespace {

void send_rekey_request(Transition& transition, IkeSa& sa, DhGroup group, bool is_fallback,
                        unsigned retry_count) {
  RandomSource& random = transition.context.random;
  RekeyIkeTask task{.key_share = KeyShare::generate(group, random),
                    .new_local_spi = generate_nonzero_id(random),
                    .is_fallback = is_fallback};
  const IkePolicy policy = restrict_rekey_policy(transition.policy.ike, sa.keys.suite, is_fallback);
  Payloads request{.proposals = make_proposals(policy, task.new_local_spi, group)};
  prefer_cipher(sa.keys.suite.cipher, request.proposals);
  task.key_share.add_to_payloads(request);
  transition.send_encrypted_request(sa, ExchangeType::create_child_sa, request, std::move(task),
                                    retry_count);
}

Negotiated<Selection<IkeSuite>> select_rekey_proposal(const IkePolicy& policy,
                                                      const Payloads& peer_payloads,
                                                      DhGroup offered_group) {
  auto selection = select_proposal(policy, peer_payloads.proposals, offered_group);
  if (selection && selection->proposal.spi == 0) {
    return make_failure(NotifyType::invalid_syntax, "the IKE proposal has no 8-byte SPI");
  }
  return selection;
}

IkeSa& add_successor(Transition& transition, const IkeSa& old_sa, const AcceptedIkeRekey& terms,
                     const KeyAgreement& agreement) {
  IkeSaKeys keys{agreement.local_role, terms.local_spi, terms.peer_spi, terms.suite};
  if (!keys.is_initiator()) std::swap(keys.initiator_spi, keys.responder_spi);
  keys.derive_material(agreement.shared_secret, agreement.nonces, &old_sa.keys,
                       agreement.kem_secret);
  IkeSa& sa = transition.add_ike_sa(old_sa.chain_id, std::move(keys), old_sa.path,
                                    old_sa.uses_encapsulation);
  sa.unverified_path = old_sa.unverified_path;
  sa.announced_path = old_sa.announced_path;
  sa.announced_path_retry_count = old_sa.announced_path_retry_count;
  sa.followed_esp_source = old_sa.followed_esp_source;
  sa.uses_mobike = old_sa.uses_mobike;
  sa.max_message_size = old_sa.max_message_size;
  sa.peer_certificates = old_sa.peer_certificates;
  sa.reauthentication = old_sa.reauthentication;
  // The peer's request may be a replay, whose successor only the local end has.
  if (old_sa.awaits_recovery_answer()) sa.recovery_phase = RecoveryPhase::unconfirmed;
  return sa;
}

// As for children, the rekey with the lowest nonce is redundant and its initiator deletes it.
Negotiated<void> accept_rekey_response(Transition& transition, IkeSa& sa, const RekeyIkeTask& task,
                                       const Payloads& latest_response) {
  const IkePolicy& policy = transition.policy.ike;
  const Payloads& response = task.follow_up ? task.follow_up->first_response : latest_response;
  SecretBytes kem_secret;
  if (task.follow_up) {
    ASSIGN_OR_RETURN(kem_secret, finish_kem_exchange(task.follow_up->kem_share, latest_response));
  }
  RETURN_IF_ERROR(check_ike_refusal(policy, task.key_share.group, response));
  ASSIGN_OR_RETURN(const auto selection,
                   select_rekey_proposal(policy, response, task.key_share.group));
  discard_redundant_rekey(sa, task, response);
  if (selection.suite.kem != Kem::none && !task.follow_up) {
    if (!sa.lifecycle.is_usable()) return {};
    return start_follow_up(transition, sa, task, selection.suite.kem, response);
  }
  ASSIGN_OR_RETURN(KeyAgreement agreement,
                   agree_on_keys(task.key_share, Role::initiator, response));
  agreement.kem_secret = std::move(kem_secret);
  // It is sa itself while the peer's successor is incomplete.
  IkeSa* peer_sa = task.collision_nonce.empty()
                       ? nullptr
                       : transition.state.find_established_ike_sa(sa.chain_id);
  IkeSa& new_sa = add_successor(
      transition, sa, {selection.suite, task.new_local_spi, selection.proposal.spi}, agreement);
  if (!sa.lifecycle.is_usable() || (peer_sa != nullptr && has_lost_collision(task, response))) {
    new_sa.lifecycle.phase = SaPhase::deleting;
    return {};
  }
  if (peer_sa != nullptr) transition.mark_replaced(peer_sa->lifecycle);
  sa.lifecycle.phase = SaPhase::deleting;
  transition.report_event(EventKind::ike_sa_rekeyed, Side::local, selection.suite.to_string());
  return {};
}

Negotiated<void> check_ike_rekey_allowed(const IkeSa& sa) {
  if (!sa.lifecycle.is_established()) {
    return make_failure(NotifyType::temporary_failure, "the IKE SA is being deleted");
  }
  if (sa.find_task<CreateChildTask>() != nullptr || sa.find_task<DeleteChildrenTask>() != nullptr) {
    return make_failure(NotifyType::temporary_failure,
                        "a child of the IKE SA is being created, rekeyed or deleted");
  }
  if (const auto* task = sa.find_task<RekeyIkeTask>(); task != nullptr && task->follow_up) {
    return make_failure(NotifyType::temporary_failure, "the IKE SA's rekey awaits IKE_FOLLOWUP_KE");
  }
  return {};
}

}  // namespace

void start_ike_rekey(Transition& transition, IkeSa& sa) {
  send_rekey_request(transition, sa,
                     choose_group(transition.policy.ike.groups, sa.keys.suite.group),
                     /*is_fallback=*/false, /*retry_count=*/0);
}

Negotiated<Payloads> answer_ike_rekey(Transition& transition, IkeSa& sa, const Payloads& request) {
  RETURN_IF_ERROR(check_ike_rekey_allowed(sa));
  RandomSource& random = transition.context.random;
  ASSIGN_OR_RETURN(const auto selection, select_rekey_proposal(transition.policy.ike, request,
                                                               request.key_exchange.group));
  const KeyShare share = KeyShare::generate(selection.suite.group, random);
  ASSIGN_OR_RETURN(const KeyAgreement agreement, agree_on_keys(share, Role::responder, request));

  if (auto* task = sa.find_task<RekeyIkeTask>()) {
    task->collision_nonce = agreement.nonces.get_lowest();
  }
  const AcceptedIkeRekey terms{selection.suite, generate_nonzero_id(random),
                               selection.proposal.spi};
  Payloads response{.proposals = {selection.proposal}};
  response.proposals.front().spi = terms.local_spi;
  share.add_to_payloads(response);
  if (terms.suite.kem == Kem::none) {
    RETURN_IF_ERROR(complete_incomplete_sa(transition, sa, terms, agreement));
  } else {
    await_follow_up(transition, sa, {terms, agreement}, response);
  }
  return response;
}

Negotiated<void> complete_incomplete_sa(Transition& transition, IkeSa& sa,
                                        const AcceptedIkeRekey& terms,
                                        const KeyAgreement& agreement) {
  RETURN_IF_ERROR(check_ike_rekey_allowed(sa));
  add_successor(transition, sa, terms, agreement);
  transition.mark_replaced(sa.lifecycle);
  transition.report_event(EventKind::ike_sa_rekeyed, Side::peer, terms.suite.to_string());
  return {};
}

void finish_task(Transition& transition, IkeSa& sa, const RekeyIkeTask& task,
                 const Response& response) {
  const auto result = accept_rekey_response(transition, sa, task, response.payloads);
  // If the peer has rekeyed the SA meanwhile, a failure is expected.
  if (result || !sa.lifecycle.is_established()) return;
  if (result.error().is_fatal()) {
    transition.reject_malformed_response(sa, result.error());
    return;
  }
  const auto group = find_requested_group(response.payloads, transition.policy.ike.groups);
  if (group && !task.follow_up && response.retry_count < max_retry_count) {
    send_rekey_request(transition, sa, *group, task.is_fallback, response.retry_count + 1);
    return;
  }
  transition.report_failure(Side::local, result.error());
  // A peer may have ML-KEM only in handshakes. The new keys still derive from the old ones.
  if (!task.is_fallback && result.error().notify.type == NotifyType::no_proposal_chosen &&
      allows_kem(restrict_rekey_policy(transition.policy.ike, sa.keys.suite, task.is_fallback))) {
    return send_rekey_request(transition, sa, task.key_share.group, /*is_fallback=*/true,
                              /*retry_count=*/0);
  }
  if (!transition.reschedule_rekey(sa.lifecycle, result.error())) {
    transition.begin_deletion(sa, "its lifetime ended and the peer refused to rekey it");
  }
}

}  // namespace ipsecgw::ike
