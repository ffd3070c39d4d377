// IKE_SA_INIT, IKE_INTERMEDIATE and IKE_AUTH. The responder's first two are in half_open_sa.cc.
#include "control_plane/ike/authentication.h"
#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/child_requests.h"
#include "control_plane/ike/credentials.h"
#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/exchanges.h"
#include "control_plane/ike/initiator_authenticator.h"
#include "control_plane/ike/intermediate.h"
#include "control_plane/ike/kem_offers.h"
#include "control_plane/ike/limits.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/mobike.h"
#include "control_plane/ike/nat_detection.h"
#include "control_plane/ike/path_check.h"
#include "control_plane/ike/policy_enforcement.h"
#include "control_plane/ike/ppk.h"
#include "control_plane/ike/recovery.h"
#include "control_plane/ike/signature_auth.h"

namespace ipsecgw::ike {
namespace {

Bytes make_certificate_request(const TrustPolicy& trust) {
  WireWriter writer;
  for (const std::string& hash : trust.ca_bundle.key_hashes()) {
    writer.write_bytes(as_byte_span(hash));
  }
  return writer.take_output();
}

void report_rejected_credential(Transition& transition, Side initiator,
                                const CertificateFailure& failure) {
  transition.effects.events.push_back({.kind = EventKind::authentication_failed,
                                       .initiator = initiator,
                                       .reason = failure.message,
                                       .cause = failure.event_kind});
}

void report_establishment(Transition& transition, const IkeSa& sa, ByteSpan peer_id_body) {
  transition.report_event(
      EventKind::ike_sa_established, sa.keys.is_initiator() ? Side::local : Side::peer,
      fmt::format("{} at {}, {}{}", decode_identity(peer_id_body).to_typed_string(),
                  sa.path.remote.to_string(), sa.keys.suite.to_string(),
                  sa.keys.has_ppk ? ", with the ppk" : ""));
}

void add_first_child(Transition& transition, const IkeSa& sa, const ChildTerms& terms,
                     Spi inbound_spi, const Nonces& nonces) {
  ChildSa& child = add_child(transition, sa, terms, inbound_spi, {sa.keys.local_role, nonces});
  report_child(transition, EventKind::child_created,
               sa.keys.is_initiator() ? Side::local : Side::peer, child);
  // The peer's PFS setting is unknown until the first rekey. Its IKE group is the best estimate.
  child.suite.group = sa.keys.suite.group;
}

void send_sa_init(Transition& transition, IkeSa& sa, SaInitTask task, unsigned retry_count) {
  const IkePolicy policy = restrict_sa_init_policy(transition.policy.ike, task.offer);
  const Header header = make_header(sa.keys, ExchangeType::ike_sa_init, 0, /*is_response=*/false);
  Payloads request{.proposals = make_proposals(policy, 0, task.key_share.group),
                   .notifies = make_nat_notifies(header, sa.path, policy.forces_encapsulation)};
  task.key_share.add_to_payloads(request);
  request.notifies.push_back({NotifyType::fragmentation_supported});
  request.notifies.push_back(make_signature_hash_notify());
  if (allows_kem(policy)) {
    request.notifies.push_back({NotifyType::intermediate_exchange_supported});
  }
  if (policy.announces_ppk) request.notifies.push_back({NotifyType::use_ppk});
  if (!task.cookie.empty()) request.notifies.push_back({NotifyType::cookie, task.cookie});
  sa.request.reset();
  transition.send_request(sa,
                          {std::move(task), encode_plain_message(header, request), retry_count});
}

// The SPI changes, so that a late response to the former offer matches no request.
void restart_sa_init(Transition& transition, IkeSa& sa, SaInitOffer offer,
                     Transcript classical_exchange = {}) {
  SaInitTask task = *sa.find_task<SaInitTask>();
  task.offer = offer;
  task.classical_exchange = std::move(classical_exchange);
  task.cookie.clear();
  sa.chain_id = sa.keys.initiator_spi = generate_nonzero_id(transition.context.random);
  send_sa_init(transition, sa, std::move(task), /*retry_count=*/0);
}

// Returns false if response asks for neither a cookie nor an allowed group. A response that asks
// for what the pending request has is a duplicate of an earlier one.
bool retry_sa_init(Transition& transition, IkeSa& sa, const Payloads& response) {
  constexpr std::size_t max_cookie_size = 64;
  SaInitTask task = *sa.find_task<SaInitTask>();
  const Notify* cookie = response.find_notify(NotifyType::cookie);
  if (cookie != nullptr && cookie->data.size() <= max_cookie_size) {
    if (cookie->data == task.cookie) return true;
    task.cookie = cookie->data;
  } else if (const auto group = find_requested_group(response, transition.policy.ike.groups)) {
    if (*group == task.key_share.group) return true;
    KeyShare share = KeyShare::generate(*group, transition.context.random);
    share.nonce = task.key_share.nonce;  // The cookie depends on it.
    task.key_share = std::move(share);
    task.classical_exchange = {};
  } else {
    return false;
  }
  if (sa.request->retry_count == max_retry_count) return false;
  send_sa_init(transition, sa, std::move(task), sa.request->retry_count + 1);
  return true;
}

Negotiated<void> start_auth(Transition& transition, IkeSa& sa, Transcript transcript) {
  const Policy& policy = transition.policy;
  Payloads request;
  // remote_id may list the attributes of a distinguished name in another order than the peer does.
  if (policy.remote_id.type != IdentityType::distinguished_name) {
    request.responder_id_body = encode_identity(policy.remote_id);
  }
  if (policy.authenticator != nullptr) {
    request.initiator_id_body = encode_identity(policy.local_id);
    policy.authenticator->start_authentication(request);
  } else {
    RETURN_IF_ERROR(add_initiator_ppk(policy, transcript, sa.keys, request));
    add_local_authentication(policy, sa.keys, transcript, /*request=*/nullptr, request);
  }
  if (policy.trust) request.certificate_request = make_certificate_request(*policy.trust);
  if (policy.sends_initial_contact && !has_shared_ike_sa(transition.state)) {
    request.notifies.push_back({NotifyType::initial_contact});
  }
  AuthTask task{std::move(transcript),
                {allocate_inbound_spi(transition), get_first_child_selectors(policy)}};
  add_child_offer(policy.esp, task.child_offer, std::nullopt, request);
  sa.request.reset();
  transition.send_encrypted_request(sa, ExchangeType::ike_auth, request, std::move(task));
  return {};
}

Negotiated<void> start_intermediate(Transition& transition, IkeSa& sa, Transcript transcript) {
  constexpr ExchangeType exchange_type = ExchangeType::ike_intermediate;
  Payloads request;
  ASSIGN_OR_RETURN(KemShare share,
                   start_kem_exchange(sa.keys.suite.kem, transition.context.random, request));
  sa.request.reset();
  transition.send_encrypted_request(sa, exchange_type, request,
                                    IntermediateTask{std::move(transcript), std::move(share),
                                                     encode_payloads(request, exchange_type)});
  return {};
}

// The peer has no authenticated state, so it needs no DELETE.
void abort_handshake(Transition& transition, IkeSa& sa, const Failure& failure) {
  transition.report_failure(Side::local, failure);
  sa.lifecycle.phase = SaPhase::closed;
  transition.effects.must_store = true;
}

Negotiated<void> accept_sa_init_response(Transition& transition, IkeSa& sa, const Header& header,
                                         const Datagram& datagram, const Payloads& response) {
  const IkePolicy& policy = transition.policy.ike;
  const SaInitTask& task = *sa.find_task<SaInitTask>();
  const DhGroup group = task.key_share.group;
  RETURN_IF_ERROR(check_ike_refusal(policy, group, response));
  if (header.responder_spi == 0) {
    return make_failure(NotifyType::invalid_syntax, "the responder's SPI is zero");
  }
  ASSIGN_OR_RETURN(const auto selection, select_sa_init_proposal(policy, response, group));
  ASSIGN_OR_RETURN(sa.uses_encapsulation, negotiate_encapsulation(header, datagram.path, response,
                                                                  policy.forces_encapsulation));
  ASSIGN_OR_RETURN(const KeyAgreement agreement,
                   agree_on_keys(task.key_share, Role::initiator, response));
  sa.keys.responder_spi = header.responder_spi;
  sa.keys.suite = selection.suite;
  sa.keys.derive_material(agreement.shared_secret, agreement.nonces, nullptr);
  sa.max_message_size = negotiate_max_message_size(response);
  if (sa.uses_encapsulation) sa.path = task.nat_t_path;
  Transcript transcript{sa.request->message, datagram.payload, agreement.nonces};
  return selection.suite.kem == Kem::none
             ? start_auth(transition, sa, std::move(transcript))
             : start_intermediate(transition, sa, std::move(transcript));
}

void resume_classical_exchange(Transition& transition, IkeSa& sa, const Path& path) {
  const Transcript exchange = sa.find_task<SaInitTask>()->classical_exchange;
  const auto header = parse_header(exchange.response);
  const auto response = parse_plain_message(exchange.response);
  if (!header || !response) return restart_sa_init(transition, sa, SaInitOffer::whole_policy_again);
  sa.chain_id = sa.keys.initiator_spi = header->initiator_spi;
  sa.request->message = exchange.request;
  const auto result =
      accept_sa_init_response(transition, sa, *header, {path, exchange.response}, *response);
  if (!result) abort_handshake(transition, sa, result.error());
}

Negotiated<void> accept_first_child(Transition& transition, const IkeSa& sa, const AuthTask& task,
                                    const Payloads& response) {
  const ChildOffer& offer = task.child_offer;
  RETURN_IF_ERROR(check_child_refusal(transition.policy.esp, offer, std::nullopt, response));
  const auto terms =
      negotiate_child(transition, {Role::initiator, sa.chain_id, offer.selectors}, response);
  if (!terms) {
    delete_rejected_child(transition, sa.chain_id, offer.inbound_spi);
    return make_unexpected(terms.error());
  }
  add_first_child(transition, sa, *terms, offer.inbound_spi, task.transcript.nonces);
  return {};
}

void complete_handshake(Transition& transition, IkeSa& sa, const AuthTask& task,
                        const Payloads& response, ByteSpan peer_id_body) {
  sa.lifecycle = transition.start_lifecycle(transition.policy.ike_lifetime);
  close_unanswered_sas(transition);
  review_established_sa(transition, sa);
  report_establishment(transition, sa, peer_id_body);
  if (const auto child = accept_first_child(transition, sa, task, response); !child) {
    transition.report_failure(Side::local, child.error());
  }
}

void continue_authentication(Transition& transition, IkeSa& sa, const AuthTask& task,
                             const Payloads& response) {
  const Policy& policy = transition.policy;
  const auto request = policy.authenticator->handle_response(sa.keys, task.transcript, response);
  if (!request) {
    transition.report_event(EventKind::authentication_failed, Side::local, request.error().message);
    sa.lifecycle.phase = SaPhase::closed;
  } else if (*request) {
    transition.send_encrypted_request(sa, ExchangeType::ike_auth, **request, task);
  } else {
    complete_handshake(transition, sa, task, response, encode_identity(policy.remote_id));
  }
}

Negotiated<void> answer_first_child(Transition& transition, IkeSa& sa, const Nonces& nonces,
                                    const Payloads& request, Payloads& response) {
  if (request.proposals.empty() && !request.initiator_selectors && !request.responder_selectors) {
    return {};  // A childless IKE SA (RFC 6023).
  }
  const ChildConstraints constraints{Role::responder, sa.chain_id,
                                     get_policy_selectors(transition.policy)};
  ASSIGN_OR_RETURN(const ChildTerms terms, negotiate_child(transition, constraints, request));
  const Spi inbound_spi = allocate_inbound_spi(transition);
  add_first_child(transition, sa, terms, inbound_spi, nonces);
  sa.last_response_child_id = transition.state.children.back().id;
  add_child_answer(terms, inbound_spi, response);
  return {};
}

// A peer does not reopen an IKE SA that has no child.
Negotiated<void> refuse_reopened_sa(Transition& transition, IkeSa& sa) {
  transition.begin_deletion(sa, "its child was refused");
  return make_failure(NotifyType::no_additional_sas,
                      "the device reopens each IKE SA that the limit of {} deletes",
                      max_established_ike_sa_count);
}

// Without INITIAL_CONTACT, only a liveness check tells a restart from a reauthentication.
void review_older_sas(Transition& transition, bool is_initial_contact) {
  for (IkeSa& sa : transition.state.ike_sas) {
    if (sa.lifecycle.phase == SaPhase::connecting) continue;
    if (is_initial_contact) {
      close_ike_sa(transition, sa, "the peer restarted and sent INITIAL_CONTACT");
      sa.lifecycle.phase = SaPhase::closed;
    } else {
      sa.liveness_check_time = immediate_time;
    }
  }
}

HandshakeHistory::Entry get_history_entry(const HalfOpenSa& half_open_sa) {
  return {half_open_sa.get_store_revision(), half_open_sa.get_local_spi()};
}

// Returns nullopt, and reports why, if the handshake is to be dropped.
std::optional<AuthRequest> read_new_handshake(Transition& transition,
                                              const HalfOpenSa& half_open_sa, ByteSpan message) {
  const auto drop_handshake = [&](std::string reason) {
    transition.report_event(EventKind::message_dropped, Side::peer, std::move(reason));
    return std::nullopt;
  };
  if (transition.state.handshake_history.may_contain(get_history_entry(half_open_sa))) {
    return drop_handshake("the handshake was accepted before, or is too old");
  }
  if (transition.policy.may_be_abandoned && transition.state.is_at_ike_sa_limit()) {
    return drop_handshake("the handshake overlaps with too many others");
  }
  auto request = half_open_sa.read_auth_request(message);
  if (!request) return drop_handshake(request.error().to_string());
  return std::move(*request);
}

// keys are those of half_open_sa, with the PPK if there is one.
void accept_auth_request(Transition& transition, const HalfOpenSa& half_open_sa, IkeSaKeys keys,
                         const AuthRequest& request, const Datagram& last_request,
                         AuthVerdict verdict) {
  const Path& path = last_request.path;
  if (half_open_sa.uses_encapsulation() && !path.is_nat_t_port) {
    transition.report_event(EventKind::negotiation_failed, Side::peer,
                            "the peer did not move to the NAT traversal port for IKE_AUTH");
    return;
  }
  transition.state.handshake_history.add_entry(get_history_entry(half_open_sa));
  const Transcript& transcript = half_open_sa.get_transcript();
  const bool may_be_abandoned = transition.policy.may_be_abandoned;
  review_older_sas(transition, !may_be_abandoned && request.payloads.find_notify(
                                                        NotifyType::initial_contact) != nullptr);
  const bool is_reopened =
      transition.state.is_at_ike_sa_limit() &&
      transition.state.eviction_history.is_looping(transition.context.current_time);
  IkeSa& sa = transition.add_ike_sa(half_open_sa.get_local_spi(), std::move(keys), path,
                                    half_open_sa.uses_encapsulation());
  // The keys prove only that the peer receives at the address of its IKE_SA_INIT.
  if (const Path& proven_path = half_open_sa.get_sa_init_path();
      proven_path.remote.address != path.remote.address) {
    sa.path.local.address = proven_path.local.address;
    sa.path.remote.address = proven_path.remote.address;
    probe_path(transition, sa, path);
  }
  sa.max_message_size = half_open_sa.get_max_message_size();
  sa.peer_certificates = std::move(verdict.peer_certificates);
  if (may_be_abandoned) sa.liveness_check_time = immediate_time;
  review_established_sa(transition, sa);
  report_establishment(transition, sa, request.payloads.initiator_id_body);

  Payloads& response = verdict.response;
  negotiate_mobike(sa, request.payloads, response);
  // The IKE SA is established even if its child is refused (section 2.21.2).
  const auto child = is_reopened ? refuse_reopened_sa(transition, sa)
                                 : answer_first_child(transition, sa, transcript.nonces,
                                                      request.payloads, response);
  if (!child) {
    transition.report_failure(Side::peer, child.error());
    response.notifies.push_back(child.error().notify);
  }
  transition.send_response(sa, ExchangeType::ike_auth,
                           parse_header(last_request.payload).value().message_id, response, path);
  transition.effects.must_store = true;
}

}  // namespace

void start_sa_init(Transition& transition, const Path& ike_path, const Path& nat_t_path) {
  RandomSource& random = transition.context.random;
  IkeSa& sa = transition.state.ike_sas.emplace_back();
  sa.lifecycle.phase = SaPhase::connecting;
  sa.keys.initiator_spi = generate_nonzero_id(random);
  sa.chain_id = sa.keys.initiator_spi;
  sa.path = ike_path;
  sa.next_local_message_id = 1;
  sa.requested_child_origin = transition.context.child_origin;
  send_sa_init(transition, sa,
               {.key_share = KeyShare::generate(transition.policy.ike.groups.front(), random),
                .nat_t_path = nat_t_path},
               /*retry_count=*/0);
}

bool replace_unanswered_sa_init(Transition& transition, IkeSa& sa) {
  const auto* task = sa.find_task<SaInitTask>();
  constexpr unsigned kem_transmission_count = 3;  // These time out after 7 s by default.
  if (task == nullptr || task->offer != SaInitOffer::only_kem ||
      sa.request->transmission_count <
          std::min(kem_transmission_count, transition.policy.max_transmission_count)) {
    return false;
  }
  // A peer at its limit of half-open SAs ignores every new offer until the answered ones complete.
  resume_classical_exchange(transition, sa, Path(sa.path));
  return true;
}

void handle_sa_init_response(Transition& transition, IkeSa& sa, const Header& header,
                             const Datagram& datagram) {
  const auto response = parse_plain_message(datagram.payload);
  if (!response) {
    transition.report_event(EventKind::message_dropped, Side::local, response.error().reason);
    return;
  }
  if (retry_sa_init(transition, sa, *response)) return;
  const SaInitTask& task = *sa.find_task<SaInitTask>();
  if (const auto offer = find_next_offer(transition.policy.ike, task.offer, *response)) {
    if (*offer == SaInitOffer::only_kem)
      return restart_sa_init(transition, sa, *offer, {sa.request->message, datagram.payload});
    if (task.classical_exchange.response.empty()) return restart_sa_init(transition, sa, *offer);
    return resume_classical_exchange(transition, sa, datagram.path);
  }
  if (const auto result = accept_sa_init_response(transition, sa, header, datagram, *response);
      !result) {
    abort_handshake(transition, sa, result.error());
  }
}

void finish_task(Transition& transition, IkeSa& sa, const IntermediateTask& task,
                 const Response& response) {
  const auto result = finish_kem_exchange(task.kem_share, response.payloads)
                          .and_then([&](const SecretBytes& secret) {
                            Transcript transcript = task.transcript;
                            complete_intermediate_exchange(task.request, response.chain, secret,
                                                           sa.keys, transcript);
                            return start_auth(transition, sa, std::move(transcript));
                          });
  if (!result) abort_handshake(transition, sa, result.error());
}

void answer_auth(Transition& transition, const HalfOpenSa& half_open_sa, const Datagram& datagram) {
  auto request = read_new_handshake(transition, half_open_sa, datagram.payload);
  if (!request) return;
  IkeSaKeys keys = half_open_sa.get_keys();
  const auto authentication =
      apply_responder_ppk(transition.policy.ppk, keys, request->payloads).and_then([&] {
        return authenticate_peer(transition.policy, keys, half_open_sa.get_transcript(),
                                 request->payloads, transition.context.system_time);
      });
  const auto suite_check = half_open_sa.check_policy(transition.policy.ike);
  if (!authentication || !suite_check) {
    if (authentication) {
      transition.report_failure(Side::peer, suite_check.error());
    } else {
      report_rejected_credential(transition, Side::peer, authentication.error());
    }
    transition.effects.datagrams.push_back(
        {datagram.path, half_open_sa.make_auth_failure(transition.context.random)});
    return;
  }
  AuthVerdict verdict{.peer_certificates = *authentication};
  if (keys.has_ppk) verdict.response.notifies.push_back({NotifyType::ppk_identity});
  add_local_authentication(transition.policy, keys, half_open_sa.get_transcript(),
                           &request->payloads, verdict.response);
  accept_auth_request(transition, half_open_sa, std::move(keys), *request, datagram,
                      std::move(verdict));
}

void answer_sign_in(Transition& transition, const HalfOpenSa& half_open_sa, ByteSpan first_request,
                    const Datagram& last_request, const AuthVerdict& verdict) {
  if (const auto request = read_new_handshake(transition, half_open_sa, first_request)) {
    accept_auth_request(transition, half_open_sa, half_open_sa.get_keys(), *request, last_request,
                        verdict);
  }
}

void finish_task(Transition& transition, IkeSa& sa, const AuthTask& task,
                 const Response& response) {
  const Payloads& payloads = response.payloads;
  if (transition.policy.authenticator != nullptr) {
    return continue_authentication(transition, sa, task, payloads);
  }
  if (payloads.responder_id_body.empty()) {
    const Notify* error = payloads.find_error();
    transition.report_event(
        EventKind::authentication_failed, Side::local,
        fmt::format("the peer answered IKE_AUTH for {} with {}",
                    transition.policy.local_id.to_typed_string(),
                    error != nullptr ? to_string(error->type) : "no IDr payload"));
    sa.lifecycle.phase = SaPhase::closed;
    return;
  }
  const auto authentication = check_ppk_use(sa.keys.has_ppk, payloads).and_then([&] {
    return authenticate_peer(transition.policy, sa.keys, task.transcript, payloads,
                             transition.context.system_time);
  });
  if (!authentication) {
    report_rejected_credential(transition, Side::local, authentication.error());
    sa.lifecycle.phase = SaPhase::deleting;
    return;
  }
  sa.peer_certificates = *authentication;
  complete_handshake(transition, sa, task, payloads, payloads.responder_id_body);
}

}  // namespace ipsecgw::ike
