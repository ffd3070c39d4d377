#include "control_plane/shard/remote_access/remote_sign_in.h"

#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/ike/encoding/configuration_payload.h"
#include "control_plane/shard/ike_datagrams.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"
#include "shared/crypto/hash.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw {
namespace {

// The gateway's name toward a client that names its endpoint only in its EAP identity.
constexpr const char* shared_gateway_id = "remote-access.ipsecgw.internal";

constexpr std::string_view no_address_event = "no_address";
constexpr std::string_view address_not_requested_event = "address_not_requested";

tl::unexpected<ike::SignInFailure> make_failure(std::string_view event_kind, std::string message) {
  return make_unexpected(ike::SignInFailure{event_kind, std::move(message)});
}

ike::NotifyType get_notify_type(std::string_view event_kind) {
  if (event_kind == no_address_event) return ike::NotifyType::internal_address_failure;
  if (event_kind == address_not_requested_event) return ike::NotifyType::failed_cp_required;
  return ike::NotifyType::authentication_failed;
}

SecretBytes derive_from_seed(const ReplicatedHandshake& handshake, std::string_view purpose) {
  return crypto::compute_hmac(crypto::HashAlgorithm::sha256, handshake.sign_in_seed,
                              {as_byte_span(purpose)});
}

std::uint64_t derive_integer(const ReplicatedHandshake& handshake, std::string_view purpose) {
  return read_big_endian<std::uint64_t>(derive_from_seed(handshake, purpose).data());
}

ike::SignIn start_exchange(const ReplicatedHandshake& handshake, const proto::IkeDatagram& datagram,
                           RandomSource& random) {
  const ByteSpan first_message = as_byte_span(
      handshake.sign_in_requests.empty() ? datagram.payload() : handshake.sign_in_requests.front());
  const SecretBytes challenge = derive_from_seed(handshake, "eap_challenge");
  return {handshake.half_open_sa, handshake.half_open_sa.read_auth_request(first_message).value(),
          first_message,
          Bytes(challenge.begin(), challenge.begin() + crypto::mschap_challenge_size), random};
}

// other_requests is a result of sa.list_alternative_requests().
ike::CertificateVerdict verify_certificate(const ike::TrustPolicy& trust, ike::HalfOpenSa sa,
                                           const std::vector<Bytes>& other_requests,
                                           const ike::Payloads& payloads, WallTime wall_time) {
  for (auto request = other_requests.begin();; ++request) {
    auto verdict = ike::verify_certificate_auth(trust, sa.get_keys(), sa.get_transcript(), payloads,
                                                wall_time);
    if (verdict || request == other_requests.end()) return verdict;
    sa.set_signed_request(*request);
  }
}

}  // namespace

bool SignInServices::is_sign_in(const ike::AuthRequest& request) const {
  return request.payloads.auth_body.empty() ||
         directory.find_endpoint(request.responder_id) != nullptr ||
         directory.find_endpoint_by_realm(request.initiator_id.to_string()) != nullptr;
}

void SignInServices::handle_password_failure(const proto::PasswordFailure& failure) {
  if (to_incarnation_id(failure.controller()) == context.transport.get_local_member().incarnation) {
    return;
  }
  throttle.record_failure(
      {failure.endpoint_uid(), failure.user_uid(), to_ip_address(failure.source_address())},
      /*is_local=*/false);
}

// The sign-in may be destroyed before the outcome arrives, because its IKE SA is then stored. The
// shard of a new session takes the handshake as a retransmission, and so sends the response.
void SignInServices::submit_sign_in(const proto::AdminRequest& request,
                                    std::function<void(const Error&)> handle_failure) {
  auto handle_outcome = [this, handle_failure = std::move(handle_failure),
                         message = request.open_session().handshake(),
                         sign_in_id = request.open_session().session().sign_in_id()](
                            const Expected<void>& outcome) mutable {
    if (!outcome) return handle_failure(outcome.error());
    const Stored<proto::TunnelRecord>* session = directory.find_admitted_session(sign_in_id);
    if (session == nullptr) {
      return handle_failure({ErrorCode::aborted, "", "the session was ended during the sign-in"});
    }
    message.set_tunnel_index(session->record.index());
    message.set_tunnel_uid(session->record.uid());
    message.set_min_tunnel_revision(session->mod_revision);
    *message.mutable_child_origin() = session->record.remote_session().child_origin();
    send_to_shard(message);
  };
  submit_request(request, scope.bind_callback(std::move(handle_outcome)));
}

RemoteSignIn::RemoteSignIn(SignInServices& services, ReplicatedHandshake& handshake,
                           const proto::IkeDatagram& datagram, std::string frontend_group)
    : services_(services),
      handshake_(handshake),
      needs_replay_(!handshake.sign_in_requests.empty()),
      exchange_(start_exchange(handshake, datagram, services.context.random)),
      frontend_group_(std::move(frontend_group)),
      source_address_(handshake.half_open_sa.get_sa_init_path().remote.address) {
  // The origin and the backup send the same request, which the scheduler executes at most once.
  admission_request_.mutable_request_id()->set_high(derive_integer(handshake, "request_id_high"));
  admission_request_.mutable_request_id()->set_low(derive_integer(handshake, "request_id_low"));
  proto::OpenSessionRequest& opening = *admission_request_.mutable_open_session();
  opening.set_sa_init_revision(handshake.half_open_sa.get_store_revision());
  opening.set_is_initial_contact(exchange_.get_first_request().payloads.find_notify(
                                     ike::NotifyType::initial_contact) != nullptr);
  opening.mutable_session()->set_sign_in_id(derive_integer(handshake, "sign_in_id"));
  opening.mutable_session()->set_uses_password(exchange_.uses_eap());
  opening.mutable_session()->set_start_unix_milliseconds(
      services.context.loop.get_wall_time().time_since_epoch() / 1ms);
  exchange_.set_relay_selector(std::bind_front(&RemoteSignIn::start_relay, this));
}

void RemoteSignIn::handle_request(const proto::IkeDatagram& datagram) {
  if (needs_replay_) {
    latest_request_ = datagram;
    return continue_sign_in();
  }
  const auto is_valid = exchange_.handle_request(
      as_byte_span(datagram.payload()), std::bind_front(&RemoteSignIn::find_password, this),
      services_.get_cookie_rule());
  if (is_valid == false) return services_.telemetry.count_refused_message("invalid_auth_request");
  latest_request_ = datagram;
  if (!is_valid) {
    report_password_failure();
    report_failure(is_valid.error());
  }
  continue_sign_in();
}

void RemoteSignIn::continue_sign_in() {
  replicate_and_respond();
  if (synchronization_ == Progress::idle) return synchronize_mirror();
  if (exchange_.is_authenticated()) return refuse_on_failure(request_session());
  refuse_on_failure(send_radius_request());
}

Expected<void, ike::SignInFailure> RemoteSignIn::replay_requests() {
  for (const std::string& request : handshake_.sign_in_requests) {
    RETURN_IF_ERROR(exchange_.handle_request(as_byte_span(request),
                                             std::bind_front(&RemoteSignIn::find_password, this),
                                             services_.get_cookie_rule()));
    const std::vector<std::string>& replies = handshake_.radius_replies;
    if (!exchange_.get_relayed_packet().empty() && relay_->get_round_index() < replies.size()) {
      const std::string& reply = replies[relay_->get_round_index()];
      RETURN_IF_ERROR(apply_radius_reply({handshake_.radius_server, {reply.begin(), reply.end()}}));
    }
  }
  handle_request(proto::IkeDatagram(latest_request_));
  return send_radius_request();
}

// The sign-in then sees every password, user and revocation list that the API has confirmed.
void RemoteSignIn::synchronize_mirror() {
  synchronization_ = Progress::running;
  services_.context.store.synchronize_watch(scope_.bind_callback([this](bool is_synchronized) {
    const bool can_start = is_synchronized && !services_.signature_pool.is_full() &&
                           services_.context.state.gateway_authority.find_record("") != nullptr;
    synchronization_ = can_start ? Progress::finished : Progress::idle;
    if (can_start) refuse_on_failure(start_first_round());
  }));
}

Expected<void, ike::SignInFailure> RemoteSignIn::start_first_round() {
  const ike::AuthRequest& request = exchange_.get_first_request();
  const std::string identity = request.initiator_id.to_string();
  if (const auto* endpoint = services_.directory.find_endpoint(request.responder_id)) {
    RETURN_IF_ERROR(select_endpoint(endpoint, identity));
  } else if (!exchange_.uses_eap()) {
    RETURN_IF_ERROR(
        select_endpoint(services_.directory.find_endpoint_by_realm(identity), identity));
  }
  // Without a tenant, it selects the built-in certificate, which every client's profile trusts.
  auto selector = services_.credentials.create_selector(
      /*tenant_name=*/"", endpoint_ ? endpoint_->gateway_id() : shared_gateway_id, frontend_group_);
  if (!selector) return make_failure("gateway_error", selector.error().message);
  ike::Policy policy{.select_credential = std::move(*selector)};
  std::vector<Bytes> other_requests;
  if (!exchange_.uses_eap()) {
    policy.trust = services_.credentials.share_trust_policy(endpoint_->tenant());
    other_requests =
        exchange_.get_half_open_sa().list_alternative_requests(services_.get_cookie_rule());
  }
  const auto round = std::make_shared<FirstRound>();
  services_.signature_pool.post_task(
      [round, policy = std::move(policy), sa = exchange_.get_half_open_sa(),
       other_requests = std::move(other_requests), payloads = request.payloads,
       wall_time = services_.context.loop.get_wall_time()] {
        if (policy.trust) {
          round->verdict =
              verify_certificate(*policy.trust, sa, other_requests, payloads, wall_time);
        }
        if (!round->verdict) return;
        ike::add_local_authentication(policy, sa.get_keys(), sa.get_transcript(), &payloads,
                                      round->local_authentication);
      },
      scope_.bind_callback(
          [this, round] { refuse_on_failure(finish_first_round(std::move(*round))); }));
  return {};
}

Expected<void, ike::SignInFailure> RemoteSignIn::finish_first_round(FirstRound round) {
  if (!round.verdict) {
    return make_failure(round.verdict.error().event_kind, round.verdict.error().message);
  }
  if (exchange_.uses_eap()) {
    exchange_.start_eap(std::move(round.local_authentication));
    if (std::exchange(needs_replay_, false)) return replay_requests();
  } else {
    const ike::Identity& identity = exchange_.get_first_request().initiator_id;
    RETURN_IF_ERROR(select_user(services_.directory.find_user_by_certificate(*endpoint_, identity),
                                "the certificate_id " + identity.to_string()));
    exchange_.accept_certificate(round.local_authentication, std::move(*round.verdict));
  }
  continue_sign_in();
  return {};
}

Expected<void, ike::SignInFailure> RemoteSignIn::select_endpoint(
    const proto::RemoteEndpointRecord* endpoint, std::string_view claimed_name) {
  if (endpoint == nullptr) {
    return make_failure("unknown_endpoint",
                        fmt::format("neither the responder's identity nor the realm of {} is the "
                                    "gateway_id of an endpoint",
                                    quote_text(claimed_name)));
  }
  endpoint_ = *endpoint;
  proto::OpenSessionRequest& opening = *admission_request_.mutable_open_session();
  opening.set_tenant(endpoint->tenant());
  opening.set_endpoint(endpoint->name());
  opening.set_endpoint_uid(endpoint->uid());
  const std::string& expected_group =
      services_.context.state.networks.find_record(endpoint->vni())->frontend_group();
  if (expected_group == frontend_group_) return {};
  return make_failure("wrong_gateway_address",
                      fmt::format("the endpoint belongs to front-end group '{}', but the client "
                                  "reached '{}'",
                                  expected_group, frontend_group_));
}

Expected<void, ike::SignInFailure> RemoteSignIn::select_user(const proto::UserRecord* user,
                                                             std::string_view claimed_name) {
  if (user == nullptr) {
    return make_failure("unknown_user", fmt::format("no user has {}", claimed_name));
  }
  if (const Expected<void> access = check_user_access(*user, *endpoint_); !access) {
    return make_failure("access_denied", access.error().message);
  }
  proto::OpenSessionRequest& opening = *admission_request_.mutable_open_session();
  opening.set_user_uid(user->uid());
  opening.mutable_session()->set_user(user->name());
  return {};
}

Expected<SecretBytes, ike::SignInFailure> RemoteSignIn::find_password(const std::string& identity) {
  if (!endpoint_) {
    RETURN_IF_ERROR(
        select_endpoint(services_.directory.find_endpoint_by_realm(identity), identity));
  }
  const proto::UserRecord* user = services_.directory.find_user_by_name(*endpoint_, identity);
  RETURN_IF_ERROR(check_throttle(identity, user != nullptr ? user->uid() : 0));
  RETURN_IF_ERROR(select_user(user, "the name " + quote_text(identity)));
  if (user->encrypted_password_hash().empty()) {
    return make_failure("access_denied", fmt::format("user '{}' has no password", user->name()));
  }
  return services_.context.master_key
      .decrypt_secret(get_password_context(*user), user->encrypted_password_hash())
      .map_error([](const Error& error) {
        return Failure{"gateway_error", error.message};
      });
}

Expected<void, ike::SignInFailure> RemoteSignIn::check_throttle(const std::string& identity,
                                                                std::uint64_t user_uid) {
  const PasswordAttempt attempt{endpoint_->uid(), user_uid, source_address_};
  if (!services_.throttle.is_allowed(attempt)) {
    return make_failure("too_many_failures",
                        fmt::format("the password of {} was not checked", quote_text(identity)));
  }
  password_attempt_ = attempt;
  return {};
}

// If the identity selects no endpoint, find_password() refuses it like a wrong password.
bool RemoteSignIn::start_relay(const std::string& identity) {
  const proto::RemoteEndpointRecord* endpoint =
      endpoint_ ? &*endpoint_ : services_.directory.find_endpoint_by_realm(identity);
  if (endpoint == nullptr || endpoint->radius_servers().empty()) return false;
  if (!endpoint_ && !select_endpoint(endpoint, identity)) {
    endpoint_.reset();
    return false;
  }
  relay_.emplace(*endpoint_, handshake_.sign_in_seed, identity, source_address_);
  return true;
}

Expected<void, ike::SignInFailure> RemoteSignIn::send_radius_request() {
  if (exchange_.get_relayed_packet().empty() || awaits_radius_reply_) return {};
  RETURN_IF_ERROR(check_throttle(relay_->get_identity(), /*user_uid=*/0));
  awaits_radius_reply_ = services_.radius.get_client().start_request(
      endpoint_->tenant(), relay_->make_request(exchange_.get_relayed_packet()),
      scope_.bind_callback(std::bind_front(&RemoteSignIn::handle_radius_reply, this)));
  if (awaits_radius_reply_) return {};
  // The client's retransmission tries again.
  services_.telemetry.count_refused_message("radius_limit");
  services_.telemetry.get_endpoint_event_log().record_event(
      endpoint_->vni(), endpoint_->uid(), "radius_busy",
      fmt::format("a sign-in is delayed, because {} of the tenant wait for a RADIUS server",
                  radius::Client::max_access_request_count),
      /*is_authenticated=*/false);
  return {};
}

void RemoteSignIn::handle_radius_reply(const Expected<radius::Reply>& reply) {
  awaits_radius_reply_ = false;
  if (!reply) {
    const bool is_timeout = reply.error().code == ErrorCode::unavailable;
    return refuse_on_failure(
        make_failure(is_timeout ? radius::timeout_event : "eap_failed", reply.error().message));
  }
  if (const Expected<void, Failure> status = apply_radius_reply(*reply); !status) {
    report_password_failure();
    return refuse_on_failure(status);
  }
  if (!handshake_.add_radius_reply(relay_->get_round_index() - 1, *reply)) return send_response();
  services_.replicator.send_copy(handshake_, scope_.bind_callback([this] { send_response(); }));
}

Expected<void, ike::SignInFailure> RemoteSignIn::apply_radius_reply(const radius::Reply& reply) {
  // The client has verified the reply with the current secret.
  const proto::RemoteEndpointRecord* endpoint =
      services_.context.state.endpoints.find_record(endpoint_->vni());
  const Expected<SecretBytes> secret = decrypt_radius_secret(
      services_.context.master_key, endpoint != nullptr ? *endpoint : *endpoint_);
  if (!secret) return make_failure("gateway_error", secret.error().message);
  ASSIGN_OR_RETURN(radius::AccessReply access, relay_->read_reply(reply, *secret));
  if (access.code == radius::Code::access_accept) {
    RETURN_IF_ERROR(relay_->apply_acceptance(access, *admission_request_.mutable_open_session()));
  }
  exchange_.answer_relayed_packet(std::move(access.eap_packet),
                                  std::move(access.master_session_key));
  return {};
}

void RemoteSignIn::report_password_failure() {
  if (!password_attempt_) return;
  ControllerContext& context = services_.context;
  services_.throttle.record_failure(*password_attempt_, /*is_local=*/true);
  proto::ControlMessage message;
  proto::PasswordFailure& failure = *message.mutable_shard_message()->mutable_password_failure();
  *failure.mutable_controller() = to_proto(context.transport.get_local_member().incarnation);
  failure.set_endpoint_uid(password_attempt_->endpoint_uid);
  failure.set_user_uid(password_attempt_->user_uid);
  failure.set_source_address(to_proto(password_attempt_->source));
  context.transport.send_to_controllers(message);
}

Expected<void, ike::SignInFailure> RemoteSignIn::request_session() {
  if (!relay_) {
    services_.throttle.record_success(admission_request_.open_session().user_uid(),
                                      source_address_);
  }
  const auto suite_check =
      exchange_.get_half_open_sa().check_policy(ike::make_ike_policy(endpoint_->tunnel_template()));
  if (!suite_check) {
    const std::string_view cause = suite_check.error().cause;
    return make_failure(cause.empty() ? "negotiation_failed" : cause,
                        suite_check.error().to_string());
  }
  const auto addresses =
      ike::parse_requested_addresses(exchange_.get_first_request().payloads.configuration_body);
  if (!addresses || addresses->empty()) {
    return make_failure(address_not_requested_event,
                        "the client sent no valid configuration request for an address");
  }
  const Task retry = scope_.bind_callback([this] { continue_sign_in(); });
  const std::uint64_t sign_in_id = admission_request_.open_session().session().sign_in_id();
  if (!services_.claims.poll_claim(handshake_, sign_in_id, retry)) {
    // No holder sends the request before the claim is stored, so it has no response yet. The
    // scheduler may have overwritten the responses since IKE_SA_INIT, and would then never answer.
    admission_request_.mutable_open_session()->set_sa_init_revision(
        services_.context.state.get_revision());
    return {};
  }
  // Once set, child_origin says that no further scheduler may be named. A backup starts with it.
  const auto* lease = services_.context.state.leases.find_record(scheduler_lease_index);
  if (lease != nullptr && !std::exchange(handshake_.child_origin, proto::SaOrigin{})) {
    *admission_request_.mutable_open_session()->mutable_origin_selector() = *lease;
  }
  proto::AdminRequest request = admission_request_;
  proto::OpenSessionRequest& opening = *request.mutable_open_session();
  for (const IpAddress& address : *addresses) opening.add_requested_addresses(to_proto(address));
  proto::ShardMessage& handshake = *opening.mutable_handshake();
  *handshake.mutable_datagram() = latest_request_;
  handshake.set_half_open_sa(copy_to_string(exchange_.get_half_open_sa().serialize_state()));
  handshake.set_completed_sign_in(exchange_.get_result().SerializeAsString());
  services_.submit_sign_in(
      request, scope_.bind_callback(std::bind_front(&RemoteSignIn::handle_refusal, this)));
  return {};
}

void RemoteSignIn::handle_refusal(const Error& error) {
  // The client's retransmission repeats an undecided request.
  if (error.code == ErrorCode::unavailable || !exchange_.is_authenticated()) return;
  if (error.field == address_pools_field) {
    return refuse_on_failure(make_failure(no_address_event, error.message));
  }
  if (error.field == max_sessions_field) {
    return refuse_on_failure(make_failure("too_many_sessions", error.message));
  }
  if (error.field == groups_field) {
    return refuse_on_failure(make_failure("no_group", error.message));
  }
  if (error.field == is_revoked_field) {
    return refuse_on_failure(make_failure("access_denied", error.message));
  }
  // The reason for a shortage describes the provider's nodes, which a tenant may not see.
  refuse_on_failure(
      make_failure("session_refused", error.code == ErrorCode::resource_exhausted
                                          ? "the gateway has no capacity for the committed_rate"
                                          : error.message));
}

void RemoteSignIn::report_failure(const Failure& failure) {
  ShardTelemetry& telemetry = services_.telemetry;
  telemetry.report_refused_handshake("sign_in_failed", to_endpoint(latest_request_.peer()),
                                     failure.message);
  if (!endpoint_) return;
  const bool is_authenticated = exchange_.is_authenticated();
  const std::string& user = admission_request_.open_session().session().user();
  // It has no text of the client's, so that all sign-ins of an outage count in one event.
  if (failure.event_kind == radius::timeout_event) {
    return telemetry.get_endpoint_event_log().record_event(endpoint_->vni(), endpoint_->uid(),
                                                           failure.event_kind, failure.message,
                                                           /*is_authenticated=*/true);
  }
  telemetry.get_endpoint_event_log().record_event(
      endpoint_->vni(), endpoint_->uid(), failure.event_kind,
      fmt::format("{} ({}from {})", failure.message, is_authenticated ? "user " + user + " " : "",
                  source_address_.to_string()),
      is_authenticated);
}

void RemoteSignIn::refuse_on_failure(const Expected<void, Failure>& status) {
  if (status) return;
  report_failure(status.error());
  exchange_.refuse_request(get_notify_type(status.error().event_kind));
  send_response();
}

void RemoteSignIn::replicate_and_respond() {
  std::vector<std::string>& requests = handshake_.sign_in_requests;
  std::size_t total_size = latest_request_.payload().size();
  for (const std::string& request : requests) total_size += request.size();
  const ike::MessageId first_message_id = handshake_.half_open_sa.get_keys().get_auth_message_id();
  if (!exchange_.is_running_eap() ||
      exchange_.get_message_id() != first_message_id + requests.size() ||
      total_size > ReplicatedHandshake::max_sign_in_size) {
    return send_response();
  }
  requests.push_back(latest_request_.payload());
  if (!exchange_.get_relayed_packet().empty())
    return services_.replicator.send_copy(handshake_, [] {});
  services_.replicator.send_copy(handshake_, scope_.bind_callback([this] { send_response(); }));
}

void RemoteSignIn::send_response() {
  const ike::Path path = to_ike_datagram(latest_request_).path;
  for (const Bytes& payload : exchange_.get_response()) {
    send_ike_datagram(services_.context.transport, to_incarnation_id(latest_request_.frontend()),
                      {path, payload});
  }
}

}  // namespace ipsecgw
