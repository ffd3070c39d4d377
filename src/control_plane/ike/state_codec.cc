// Serialized state is authenticated by the master key or by TLS, so the checks cover only what a
// later release may have written: its version and its algorithms.
#include "control_plane/ike/state_codec.h"

#include "control_plane/ike/session.h"
#include "proto/ike.pb.h"
#include "shared/common/message_validation.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::ike {
namespace {

namespace stored = proto::ike;
using StoredFragments = google::protobuf::RepeatedPtrField<std::string>;
using StoredSelectors = google::protobuf::RepeatedPtrField<proto::TrafficSelector>;

constexpr std::uint32_t state_version = 1;

Expected<void> check_suite(const auto& suite) {
  if (is_implemented(suite)) return {};
  return make_error(ErrorCode::invalid_argument, "the serialized state has the unknown suite {}",
                    suite.to_string());
}

// Assigns in place, because a temporary string would leave a secret in freed memory.
void encode_value(ByteSpan bytes, std::string* field) { field->assign(as_string_view(bytes)); }
Bytes decode_bytes(const std::string& field) { return {field.begin(), field.end()}; }
SecretBytes decode_secret(const std::string& field) { return {field.begin(), field.end()}; }
void encode_value(const std::vector<Bytes>& fragments, StoredFragments* field) {
  for (const Bytes& fragment : fragments) encode_value(fragment, field->Add());
}
std::vector<Bytes> decode_value(const StoredFragments& field) {
  std::vector<Bytes> fragments;
  for (const std::string& fragment : field) fragments.push_back(decode_bytes(fragment));
  return fragments;
}
void wipe_field(std::string* field) { explicit_bzero(field->data(), field->size()); }

std::int64_t encode_time(WallTime time) { return Duration(time.time_since_epoch()).count(); }
WallTime decode_time(std::int64_t nanoseconds) { return WallTime(Duration(nanoseconds)); }

std::uint8_t decode_kem_index(std::uint32_t index) {
  return index < Proposal().additional_key_exchanges.size() ? static_cast<std::uint8_t>(index) : 0;
}

void encode_value(const Path& path, stored::Path* message) {
  *message->mutable_local() = to_proto(path.local);
  *message->mutable_remote() = to_proto(path.remote);
  message->set_is_nat_t_port(path.is_nat_t_port);
}

Path decode_value(const stored::Path& message) {
  return {to_endpoint(message.local()), to_endpoint(message.remote()), message.is_nat_t_port()};
}

void encode_value(const SelectorList& selectors, StoredSelectors* messages) {
  for (const TrafficSelector& selector : selectors) {
    proto::TrafficSelector* message = messages->Add();
    message->set_first_address(to_proto(selector.first_address));
    message->set_last_address(to_proto(selector.last_address));
    message->set_ip_protocol(selector.ip_protocol);
    message->set_first_port(selector.first_port);
    message->set_last_port(selector.last_port);
  }
}

SelectorList decode_value(const StoredSelectors& messages) {
  SelectorList selectors;
  for (const proto::TrafficSelector& message : messages) {
    selectors.push_back({to_ip_address(message.first_address()),
                         to_ip_address(message.last_address()),
                         static_cast<std::uint8_t>(message.ip_protocol()),
                         static_cast<std::uint16_t>(message.first_port()),
                         static_cast<std::uint16_t>(message.last_port())});
  }
  return selectors;
}

void encode_stored_selectors(const ChildSelectors& selectors, auto* message) {
  encode_value(selectors.local, message->mutable_local_selectors());
  encode_value(selectors.remote, message->mutable_remote_selectors());
}

ChildSelectors decode_selectors(const auto& message) {
  return {decode_value(message.local_selectors()), decode_value(message.remote_selectors())};
}

void encode_value(const Lifecycle& lifecycle, stored::Lifecycle* message) {
  message->set_phase(static_cast<std::uint32_t>(lifecycle.phase));
  if (lifecycle.rekey_time) message->set_rekey_time(encode_time(*lifecycle.rekey_time));
  if (lifecycle.expiry_time) message->set_expiry_time(encode_time(*lifecycle.expiry_time));
  if (lifecycle.postponement_end_time)
    message->set_postponement_end_time(encode_time(*lifecycle.postponement_end_time));
  message->set_phase_end_time(encode_time(lifecycle.phase_end_time));
}

Lifecycle decode_value(const stored::Lifecycle& message) {
  Lifecycle lifecycle{.phase = static_cast<SaPhase>(message.phase()),
                      .phase_end_time = decode_time(message.phase_end_time())};
  if (message.has_rekey_time()) lifecycle.rekey_time = decode_time(message.rekey_time());
  if (message.has_expiry_time()) lifecycle.expiry_time = decode_time(message.expiry_time());
  if (message.has_postponement_end_time())
    lifecycle.postponement_end_time = decode_time(message.postponement_end_time());
  return lifecycle;
}

void encode_value(const IkeSaKeys& keys, stored::IkeSaKeys* message) {
  message->set_is_initiator(keys.is_initiator());
  message->set_initiator_spi(keys.initiator_spi);
  message->set_responder_spi(keys.responder_spi);
  message->set_cipher(static_cast<TransformCode>(keys.suite.cipher));
  message->set_prf(static_cast<TransformCode>(keys.suite.prf));
  message->set_integrity(static_cast<TransformCode>(keys.suite.integrity));
  message->set_group(static_cast<TransformCode>(keys.suite.group));
  message->set_kem(static_cast<TransformCode>(keys.suite.kem));
  message->set_kem_index(keys.suite.kem_index);
  message->set_has_ppk(keys.has_ppk);
  encode_value(keys.material, message->mutable_material());
  encode_value(keys.alternative_material, message->mutable_alternative_material());
}

IkeSaKeys decode_value(const stored::IkeSaKeys& message) {
  return {.local_role = message.is_initiator() ? Role::initiator : Role::responder,
          .initiator_spi = message.initiator_spi(),
          .responder_spi = message.responder_spi(),
          .suite = {Cipher{message.cipher()}, Prf{message.prf()}, Integrity{message.integrity()},
                    DhGroup{message.group()}, Kem{message.kem()},
                    decode_kem_index(message.kem_index())},
          .material = decode_secret(message.material()),
          .alternative_material = decode_secret(message.alternative_material()),
          .has_ppk = message.has_ppk()};
}

void encode_value(const Transcript& transcript, stored::Transcript* message) {
  encode_value(transcript.request, message->mutable_request());
  encode_value(transcript.response, message->mutable_response());
  encode_value(transcript.nonces.initiator, message->mutable_initiator_nonce());
  encode_value(transcript.nonces.responder, message->mutable_responder_nonce());
  encode_value(transcript.intermediate_auth, message->mutable_intermediate_auth());
}

Transcript decode_value(const stored::Transcript& message) {
  return {decode_bytes(message.request()),
          decode_bytes(message.response()),
          {decode_bytes(message.initiator_nonce()), decode_bytes(message.responder_nonce())},
          decode_bytes(message.intermediate_auth())};
}

void encode_value(const KeyShare& share, stored::KeyShare* message) {
  encode_value(share.nonce, message->mutable_nonce());
  message->set_group(static_cast<TransformCode>(share.group));
  encode_value(share.key_pair.private_key, message->mutable_private_key());
  encode_value(share.key_pair.public_value, message->mutable_public_value());
}

KeyShare decode_value(const stored::KeyShare& message) {
  return {decode_bytes(message.nonce()),
          DhGroup{message.group()},
          {decode_secret(message.private_key()), decode_bytes(message.public_value())}};
}

void encode_value(const ChildRequests& requests, stored::ChildRequests* message) {
  message->set_chain_id(requests.chain_id);
  if (requests.start_time) message->set_start_time(encode_time(*requests.start_time));
  message->set_hold_end_time(encode_time(requests.hold_end_time));
  for (const ChildSelectors& selectors : requests.refused_selectors)
    encode_stored_selectors(selectors, message->add_refused_selectors());
  message->set_next_round_time(encode_time(requests.next_round_time));
  message->set_round_count(requests.round_count);
  message->set_is_suspended(requests.is_suspended);
  for (const ChildSelectors& selectors : requests.known_selectors)
    encode_stored_selectors(selectors, message->add_known_selectors());
  message->set_uses_single_pairs(requests.uses_single_pairs);
  message->set_postponement_count(requests.postponement_count);
  message->set_response_time(encode_time(requests.response_time));
  message->set_lost_ike_sa_count(requests.lost_ike_sa_count);
  message->set_created_child_id(requests.created_child_id);
  message->set_lost_child_count(requests.lost_child_count);
  if (!requests.replaced_selectors.is_empty())
    encode_stored_selectors(requests.replaced_selectors, message->mutable_replaced_selectors());
  message->set_max_child_count(static_cast<std::uint32_t>(requests.max_child_count));
  message->set_omits_kem_proposal(requests.omits_kem_proposal);
  message->set_reopening_count(requests.reopening_count);
  message->set_reopening_end_time(encode_time(requests.reopening_end_time));
}

ChildRequests decode_value(const stored::ChildRequests& message) {
  ChildRequests requests{.chain_id = message.chain_id(),
                         .hold_end_time = decode_time(message.hold_end_time()),
                         .next_round_time = decode_time(message.next_round_time()),
                         .round_count = message.round_count(),
                         .uses_single_pairs = message.uses_single_pairs(),
                         .postponement_count = message.postponement_count(),
                         .response_time = decode_time(message.response_time()),
                         .lost_ike_sa_count = message.lost_ike_sa_count(),
                         .created_child_id = message.created_child_id(),
                         .lost_child_count = message.lost_child_count(),
                         .replaced_selectors = decode_selectors(message.replaced_selectors()),
                         .is_suspended = message.is_suspended(),
                         .max_child_count = message.max_child_count(),
                         .omits_kem_proposal = message.omits_kem_proposal(),
                         .reopening_count = message.reopening_count(),
                         .reopening_end_time = decode_time(message.reopening_end_time())};
  if (message.has_start_time()) requests.start_time = decode_time(message.start_time());
  for (const auto& selectors : message.refused_selectors())
    requests.refused_selectors.push_back(decode_selectors(selectors));
  for (const auto& selectors : message.known_selectors())
    requests.known_selectors.push_back(decode_selectors(selectors));
  return requests;
}

void encode_value(const ChildOffer& offer, stored::ChildOffer* message) {
  message->set_inbound_spi(offer.inbound_spi);
  encode_stored_selectors(offer.selectors, message);
}

ChildOffer decode_value(const stored::ChildOffer& message) {
  return {message.inbound_spi(), decode_selectors(message)};
}

void encode_kem_exchange(const KemShare& share, const PayloadChain& chain,
                         stored::KemExchange* message) {
  message->set_kem(static_cast<TransformCode>(share.kem));
  encode_value(share.private_key, message->mutable_private_key());
  message->set_first_payload_type(static_cast<std::uint32_t>(chain.first_type));
  encode_value(chain.bytes, message->mutable_payloads());
}

KemShare decode_kem_share(const stored::KemExchange& message) {
  return {Kem{message.kem()}, decode_secret(message.private_key())};
}

PayloadChain decode_chain(const stored::KemExchange& message) {
  return {static_cast<PayloadType>(message.first_payload_type()), decode_bytes(message.payloads())};
}

void encode_follow_up(const std::optional<FollowUp>& follow_up, stored::PendingRequest* message) {
  if (!follow_up) return;
  encode_kem_exchange(follow_up->kem_share,
                      encode_payloads(follow_up->first_response, ExchangeType::create_child_sa),
                      message->mutable_kem_exchange());
}

// The task fails on payloads that cannot be parsed, because they then have no proposal.
std::optional<FollowUp> decode_follow_up(const stored::PendingRequest& message) {
  if (!message.has_kem_exchange()) return std::nullopt;
  return FollowUp{decode_kem_share(message.kem_exchange()),
                  parse_payloads(decode_chain(message.kem_exchange())).value_or(Payloads())};
}

struct TaskEncoder {
  stored::PendingRequest* message;

  void operator()(const LivenessTask& task) const {
    message->set_task_kind(stored::PendingRequest::LIVENESS);
    encode_value(task.cookie, message->mutable_cookie());
  }
  void operator()(const SaInitTask& task) const {
    message->set_task_kind(stored::PendingRequest::SA_INIT);
    encode_value(task.key_share, message->mutable_key_share());
    encode_value(task.cookie, message->mutable_cookie());
    encode_value(task.nat_t_path, message->mutable_nat_t_path());
    message->set_sa_init_offer(static_cast<std::uint32_t>(task.offer));
    encode_value(task.classical_exchange, message->mutable_transcript());
  }
  void operator()(const IntermediateTask& task) const {
    message->set_task_kind(stored::PendingRequest::INTERMEDIATE);
    encode_value(task.transcript, message->mutable_transcript());
    encode_kem_exchange(task.kem_share, task.request, message->mutable_kem_exchange());
  }
  void operator()(const AuthTask& task) const {
    message->set_task_kind(stored::PendingRequest::AUTH);
    encode_value(task.transcript, message->mutable_transcript());
    encode_value(task.child_offer, message->mutable_child_offer());
  }
  void operator()(const CreateChildTask& task) const {
    message->set_task_kind(stored::PendingRequest::CREATE_CHILD);
    encode_value(task.key_share, message->mutable_key_share());
    encode_value(task.child_offer, message->mutable_child_offer());
    message->set_rekeyed_child_id(task.rekeyed_child_id);
    message->set_is_fallback(task.is_fallback);
    encode_follow_up(task.follow_up, message);
    encode_value(task.collision_nonce, message->mutable_collision_nonce());
  }
  void operator()(const RekeyIkeTask& task) const {
    message->set_task_kind(stored::PendingRequest::REKEY_IKE);
    encode_value(task.key_share, message->mutable_key_share());
    message->set_new_local_spi(task.new_local_spi);
    message->set_is_fallback(task.is_fallback);
    encode_follow_up(task.follow_up, message);
    encode_value(task.collision_nonce, message->mutable_collision_nonce());
  }
  void operator()(const DeleteChildrenTask& task) const {
    message->set_task_kind(stored::PendingRequest::DELETE_CHILDREN);
    for (const SaId child_id : task.child_ids) message->add_child_ids(child_id);
  }
  void operator()(const DeleteIkeTask& /*task*/) const {
    message->set_task_kind(stored::PendingRequest::DELETE_IKE);
  }
};

Task decode_task(const stored::PendingRequest& message) {
  switch (message.task_kind()) {
    case stored::PendingRequest::SA_INIT:
      return SaInitTask{decode_value(message.key_share()), decode_bytes(message.cookie()),
                        decode_value(message.nat_t_path()),
                        static_cast<SaInitOffer>(message.sa_init_offer()),
                        decode_value(message.transcript())};
    case stored::PendingRequest::INTERMEDIATE:
      return IntermediateTask{decode_value(message.transcript()),
                              decode_kem_share(message.kem_exchange()),
                              decode_chain(message.kem_exchange())};
    case stored::PendingRequest::AUTH:
      return AuthTask{decode_value(message.transcript()), decode_value(message.child_offer())};
    case stored::PendingRequest::CREATE_CHILD:
      return CreateChildTask{
          decode_value(message.key_share()), decode_value(message.child_offer()),
          message.rekeyed_child_id(),        decode_bytes(message.collision_nonce()),
          decode_follow_up(message),         message.is_fallback()};
    case stored::PendingRequest::REKEY_IKE:
      return RekeyIkeTask{decode_value(message.key_share()), message.new_local_spi(),
                          decode_bytes(message.collision_nonce()), decode_follow_up(message),
                          message.is_fallback()};
    case stored::PendingRequest::DELETE_CHILDREN:
      return DeleteChildrenTask{{message.child_ids().begin(), message.child_ids().end()}};
    case stored::PendingRequest::DELETE_IKE:
      return DeleteIkeTask{};
    default:
      return LivenessTask{decode_bytes(message.cookie())};
  }
}

void encode_value(const SaOrigin& origin, proto::SaOrigin* message) {
  message->set_lineage(origin.lineage);
  message->set_serial_number(origin.serial_number);
}

SaOrigin decode_value(const proto::SaOrigin& message) {
  return {message.lineage(), message.serial_number()};
}

void encode_value(const ChildSa& child, stored::ChildSa* message) {
  encode_child_parameters(child, child.selectors, *message->mutable_parameters());
  message->set_chain_id(child.chain_id);
  encode_value(child.lifecycle, message->mutable_lifecycle());
  message->set_cipher(static_cast<TransformCode>(child.suite.cipher));
  message->set_group(static_cast<TransformCode>(child.suite.group));
  message->set_integrity(static_cast<TransformCode>(child.suite.integrity));
  message->set_kem(static_cast<TransformCode>(child.suite.kem));
  message->set_kem_index(child.suite.kem_index);
  message->set_successor_id(child.successor_id);
  message->set_awaits_confirmation(child.awaits_confirmation);
}

ChildSa decode_value(const stored::ChildSa& message) {
  const proto::ChildSaParameters& parameters = message.parameters();
  return {
      .id = parameters.sa_id(),
      .chain_id = message.chain_id(),
      .lifecycle = decode_value(message.lifecycle()),
      .inbound_spi = parameters.inbound_spi(),
      .outbound_spi = parameters.outbound_spi(),
      .suite = {Cipher{message.cipher()}, parameters.uses_esn() ? Esn::enabled : Esn::disabled,
                DhGroup{message.group()}, Integrity{message.integrity()}, Kem{message.kem()},
                decode_kem_index(message.kem_index())},
      .keys = {decode_secret(parameters.inbound_key()), decode_secret(parameters.outbound_key())},
      .selectors = decode_selectors(parameters),
      .successor_id = message.successor_id(),
      .awaits_confirmation = message.awaits_confirmation(),
      .origin = decode_value(parameters.origin())};
}

void encode_value(const IncompleteSa& incomplete_sa, stored::IncompleteSa* message) {
  if (const auto* child = std::get_if<AcceptedChild>(&incomplete_sa.terms)) {
    encode_value(ChildSa{.inbound_spi = child->inbound_spi,
                         .outbound_spi = child->outbound_spi,
                         .suite = child->suite,
                         .selectors = child->selectors},
                 message->mutable_child());
    message->set_rekeyed_child_id(child->rekeyed_child_id);
  } else {
    const auto& rekey = std::get<AcceptedIkeRekey>(incomplete_sa.terms);
    encode_value(IkeSaKeys{Role::responder, rekey.peer_spi, rekey.local_spi, rekey.suite},
                 message->mutable_ike_rekey());
  }
  const KeyAgreement& agreement = incomplete_sa.agreement;
  encode_value(agreement.nonces.initiator, message->mutable_initiator_nonce());
  encode_value(agreement.nonces.responder, message->mutable_responder_nonce());
  encode_value(agreement.shared_secret, message->mutable_shared_secret());
  message->set_expiry_time(encode_time(incomplete_sa.expiry_time));
}

IncompleteSa decode_value(const stored::IncompleteSa& message) {
  IncompleteSa incomplete_sa{.agreement = {Role::responder,
                                           {decode_bytes(message.initiator_nonce()),
                                            decode_bytes(message.responder_nonce())},
                                           decode_secret(message.shared_secret())},
                             .expiry_time = decode_time(message.expiry_time())};
  if (message.has_child()) {
    const ChildSa child = decode_value(message.child());
    incomplete_sa.terms = AcceptedChild{child.suite, child.inbound_spi, child.outbound_spi,
                                        child.selectors, message.rekeyed_child_id()};
  } else {
    const IkeSaKeys keys = decode_value(message.ike_rekey());
    incomplete_sa.terms = AcceptedIkeRekey{keys.suite, keys.responder_spi, keys.initiator_spi};
  }
  return incomplete_sa;
}

void encode_value(const IkeSa& sa, stored::IkeSa* message) {
  encode_value(sa.requested_child_origin, message->mutable_requested_child_origin());
  message->set_chain_id(sa.chain_id);
  encode_value(sa.lifecycle, message->mutable_lifecycle());
  encode_value(sa.keys, message->mutable_keys());
  encode_value(sa.path, message->mutable_path());
  if (sa.unverified_path) encode_value(*sa.unverified_path, message->mutable_unverified_path());
  if (sa.announced_path) encode_value(*sa.announced_path, message->mutable_announced_path());
  message->set_announced_path_retry_count(sa.announced_path_retry_count);
  message->set_path_check_phase(static_cast<std::uint32_t>(sa.path_check_phase));
  message->set_uses_encapsulation(sa.uses_encapsulation);
  if (sa.liveness_check_time) {
    message->set_liveness_check_time(encode_time(*sa.liveness_check_time));
  }
  message->set_is_liveness_unconfirmed(sa.is_liveness_unconfirmed);
  message->set_recovery_phase(static_cast<std::uint32_t>(sa.recovery_phase));
  message->set_reauthentication_phase(static_cast<std::uint32_t>(sa.reauthentication.phase));
  if (sa.reauthentication.time) {
    message->set_reauthentication_time(encode_time(*sa.reauthentication.time));
  }
  if (sa.reauthentication.lifetime) {
    message->set_authentication_lifetime_nanoseconds(sa.reauthentication.lifetime->count());
  }
  message->set_lifetime_change_count(sa.reauthentication.lifetime_change_count);
  if (sa.reauthentication.notice_time) {
    message->set_reauthentication_notice_time(encode_time(*sa.reauthentication.notice_time));
  }
  message->set_next_local_message_id(sa.next_local_message_id);
  if (sa.request) {
    stored::PendingRequest* request = message->mutable_request();
    std::visit(TaskEncoder{request}, sa.request->task);
    encode_value(sa.request->message, request->mutable_message());
    encode_value(sa.request->later_fragments, request->mutable_later_fragments());
    encode_value(sa.request->alternative_datagrams, request->mutable_alternative_datagrams());
    request->set_retry_count(sa.request->retry_count);
    request->set_route(static_cast<std::uint32_t>(sa.request->route));
  }
  message->set_next_peer_message_id(sa.next_peer_message_id);
  encode_value(sa.last_response, message->mutable_last_response());
  message->set_is_last_response_for_liveness(sa.is_last_response_for_liveness);
  message->set_last_response_child_id(sa.last_response_child_id);
  encode_value(sa.later_response_fragments, message->mutable_later_response_fragments());
  if (sa.incomplete_sa) encode_value(*sa.incomplete_sa, message->mutable_incomplete_sa());
  message->set_uses_mobike(sa.uses_mobike);
  message->set_max_message_size(static_cast<std::uint32_t>(sa.max_message_size));
  if (sa.peer_certificates) *message->mutable_peer_certificates() = *sa.peer_certificates;
}

IkeSa decode_value(const stored::IkeSa& message) {
  IkeSa sa{.chain_id = message.chain_id(),
           .lifecycle = decode_value(message.lifecycle()),
           .keys = decode_value(message.keys()),
           .path = decode_value(message.path()),
           .uses_encapsulation = message.uses_encapsulation(),
           .next_local_message_id = message.next_local_message_id(),
           .next_peer_message_id = message.next_peer_message_id(),
           .last_response = decode_bytes(message.last_response()),
           .later_response_fragments = decode_value(message.later_response_fragments()),
           .is_last_response_for_liveness = message.is_last_response_for_liveness(),
           .last_response_child_id = message.last_response_child_id()};
  sa.requested_child_origin = decode_value(message.requested_child_origin());
  if (message.has_incomplete_sa()) sa.incomplete_sa = decode_value(message.incomplete_sa());
  sa.uses_mobike = message.uses_mobike();
  sa.max_message_size = message.max_message_size();
  if (message.has_peer_certificates()) {
    sa.peer_certificates = std::make_shared<proto::CertificatePath>(message.peer_certificates());
  }
  if (message.has_unverified_path()) sa.unverified_path = decode_value(message.unverified_path());
  if (message.has_announced_path()) sa.announced_path = decode_value(message.announced_path());
  sa.announced_path_retry_count = message.announced_path_retry_count();
  sa.path_check_phase = static_cast<PathCheckPhase>(message.path_check_phase());
  if (message.has_liveness_check_time()) {
    sa.liveness_check_time = decode_time(message.liveness_check_time());
  }
  sa.is_liveness_unconfirmed = message.is_liveness_unconfirmed();
  sa.recovery_phase = static_cast<RecoveryPhase>(message.recovery_phase());
  sa.reauthentication.phase = static_cast<ReauthenticationPhase>(message.reauthentication_phase());
  if (message.has_reauthentication_time()) {
    sa.reauthentication.time = decode_time(message.reauthentication_time());
  }
  if (message.has_authentication_lifetime_nanoseconds()) {
    sa.reauthentication.lifetime = Duration(message.authentication_lifetime_nanoseconds());
  }
  sa.reauthentication.lifetime_change_count = message.lifetime_change_count();
  if (message.has_reauthentication_notice_time()) {
    sa.reauthentication.notice_time = decode_time(message.reauthentication_notice_time());
  }
  if (message.has_request()) {
    const stored::PendingRequest& request = message.request();
    sa.request = {decode_task(request),
                  decode_bytes(request.message()),
                  request.retry_count(),
                  decode_value(request.later_fragments()),
                  static_cast<RequestRoute>(request.route()),
                  decode_value(request.alternative_datagrams())};
  }
  return sa;
}

void wipe_secrets(stored::HalfOpenSa& message) {
  wipe_field(message.mutable_keys()->mutable_material());
  wipe_field(message.mutable_intermediate_material());
}

void wipe_secrets(stored::Session& message) {
  for (stored::IkeSa& sa : *message.mutable_ike_sas()) {
    wipe_field(sa.mutable_keys()->mutable_material());
    wipe_field(sa.mutable_keys()->mutable_alternative_material());
    if (sa.request().has_key_share()) {
      wipe_field(sa.mutable_request()->mutable_key_share()->mutable_private_key());
    }
    if (sa.request().has_kem_exchange()) {
      wipe_field(sa.mutable_request()->mutable_kem_exchange()->mutable_private_key());
    }
    if (sa.has_incomplete_sa()) wipe_field(sa.mutable_incomplete_sa()->mutable_shared_secret());
  }
  for (stored::ChildSa& child : *message.mutable_children()) {
    wipe_field(child.mutable_parameters()->mutable_inbound_key());
    wipe_field(child.mutable_parameters()->mutable_outbound_key());
  }
}

// A versioned message whose secrets are wiped with it.
template <typename Message>
struct StoredState {
  Message message;

  ~StoredState() { wipe_secrets(message); }

  [[nodiscard]] SecretBytes serialize_message() {
    message.set_version(state_version);
    SecretBytes serialized(message.ByteSizeLong());
    message.SerializeWithCachedSizesToArray(serialized.data());
    return serialized;
  }

  [[nodiscard]] Expected<void> parse_message(ByteSpan serialized) {
    if (!message.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())) ||
        !has_valid_addresses(message)) {
      return make_error(ErrorCode::invalid_argument, "the serialized IKE state is malformed");
    }
    if (message.version() != state_version) {
      return make_error(ErrorCode::failed_precondition,
                        "the serialized IKE state has version {}, expected {}", message.version(),
                        state_version);
    }
    return {};
  }
};

}  // namespace

void encode_child_parameters(const ChildSa& child, const ChildSelectors& selectors,
                             proto::ChildSaParameters& message) {
  message.set_sa_id(child.id);
  encode_value(child.origin, message.mutable_origin());
  message.set_inbound_spi(child.inbound_spi);
  message.set_outbound_spi(child.outbound_spi);
  message.set_cipher(child.suite.get_esp_cipher());
  message.set_uses_esn(child.suite.esn == Esn::enabled);
  encode_value(child.keys.inbound, message.mutable_inbound_key());
  encode_value(child.keys.outbound, message.mutable_outbound_key());
  encode_stored_selectors(selectors, &message);
}

SecretBytes Session::serialize_state() const {
  StoredState<stored::Session> stored_state;
  stored::Session& message = stored_state.message;
  for (const IkeSa& sa : state_.ike_sas) encode_value(sa, message.add_ike_sas());
  for (const ChildSa& child : state_.children) encode_value(child, message.add_children());
  encode_value(state_.child_requests, message.mutable_child_requests());
  for (const HandshakeHistory::Entry& entry : state_.handshake_history.entries) {
    stored::AcceptedHandshake* element = message.add_accepted_handshakes();
    element->set_store_revision(entry.store_revision);
    element->set_local_spi(entry.local_spi);
  }
  message.set_min_store_revision(state_.handshake_history.min_store_revision);
  encode_value(state_.policy_selectors.local, message.mutable_local_policy_selectors());
  encode_value(state_.policy_selectors.remote, message.mutable_remote_policy_selectors());
  message.set_last_inbound_spi(state_.last_inbound_spi);
  message.set_last_step_time(encode_time(state_.last_step_time));
  return stored_state.serialize_message();
}

Expected<Session> Session::restore_state(ByteSpan serialized) {
  StoredState<stored::Session> stored_state;
  RETURN_IF_ERROR(stored_state.parse_message(serialized));
  const stored::Session& message = stored_state.message;
  Session session;
  SessionState& state = session.state_;
  for (const auto& sa : message.ike_sas()) state.ike_sas.push_back(decode_value(sa));
  for (const auto& child : message.children()) state.children.push_back(decode_value(child));
  for (const IkeSa& sa : state.ike_sas) {
    RETURN_IF_ERROR(check_suite(sa.keys.suite));
    if (!sa.incomplete_sa) continue;
    RETURN_IF_ERROR(std::visit([](const auto& terms) { return check_suite(terms.suite); },
                               sa.incomplete_sa->terms));
  }
  for (const ChildSa& child : state.children) RETURN_IF_ERROR(check_suite(child.suite));
  state.child_requests = decode_value(message.child_requests());
  for (const auto& entry : message.accepted_handshakes()) {
    state.handshake_history.entries.push_back({entry.store_revision(), entry.local_spi()});
  }
  state.handshake_history.min_store_revision = message.min_store_revision();
  state.policy_selectors = {decode_value(message.local_policy_selectors()),
                            decode_value(message.remote_policy_selectors())};
  state.last_inbound_spi = message.last_inbound_spi();
  state.last_step_time = decode_time(message.last_step_time());
  return session;
}

SecretBytes HalfOpenSa::serialize_state() const {
  StoredState<stored::HalfOpenSa> stored_state;
  stored::HalfOpenSa& message = stored_state.message;
  encode_value(keys_, message.mutable_keys());
  encode_value(transcript_, message.mutable_transcript());
  encode_value(sa_init_path_, message.mutable_sa_init_path());
  encode_value(intermediate_response_, message.mutable_intermediate_response());
  encode_value(intermediate_material_, message.mutable_intermediate_material());
  message.set_store_revision(store_revision_);
  message.set_uses_encapsulation(uses_encapsulation_);
  message.set_max_message_size(static_cast<std::uint32_t>(max_message_size_));
  return stored_state.serialize_message();
}

Expected<HalfOpenSa> HalfOpenSa::restore_state(ByteSpan serialized) {
  StoredState<stored::HalfOpenSa> stored_state;
  RETURN_IF_ERROR(stored_state.parse_message(serialized));
  const stored::HalfOpenSa& message = stored_state.message;
  HalfOpenSa sa;
  sa.keys_ = decode_value(message.keys());
  RETURN_IF_ERROR(check_suite(sa.keys_.suite));
  sa.transcript_ = decode_value(message.transcript());
  sa.sa_init_path_ = decode_value(message.sa_init_path());
  sa.intermediate_response_ = decode_value(message.intermediate_response());
  sa.intermediate_material_ = decode_secret(message.intermediate_material());
  sa.store_revision_ = message.store_revision();
  sa.uses_encapsulation_ = message.uses_encapsulation();
  sa.max_message_size_ = message.max_message_size();
  return sa;
}

}  // namespace ipsecgw::ike
