#include "control_plane/shard/remote_sign_in.h"

#include <absl/algorithm/container.h>
#include <google/protobuf/util/message_differencer.h>

#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/ike/encoding/configuration_payload.h"
#include "control_plane/shard/ike_datagrams.h"
#include "control_plane/shard/remote_session.h"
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

bool has_template_settings(const proto::TunnelRecord& session,
                           const proto::RemoteEndpointRecord& endpoint) {
  return google::protobuf::util::MessageDifferencer::Equivalent(
      session, apply_tunnel_template(session, endpoint));
}

bool has_leases_in_pools(const proto::TunnelRecord& session,
                         const proto::RemoteEndpointRecord& endpoint) {
  return absl::c_all_of(session.remote_prefixes(), [&](const proto::IpPrefix& lease) {
    return absl::c_any_of(endpoint.address_pools(), [&](const proto::IpPrefix& pool) {
      return to_ip_prefix(pool).contains(to_ip_address(lease.address()));
    });
  });
}

// Whether each lease of session is in a pool, and each requested family with a pool has a lease.
bool has_current_leases(const proto::TunnelRecord& session,
                        const proto::RemoteEndpointRecord& endpoint,
                        const proto::OpenSessionRequest& opening) {
  const auto lacks_lease = [&](const std::string& address) {
    const auto has_family = [&](const proto::IpPrefix& prefix) {
      return prefix.address().size() == address.size();
    };
    return absl::c_any_of(endpoint.address_pools(), has_family) &&
           absl::c_none_of(session.remote_prefixes(), has_family);
  };
  return has_leases_in_pools(session, endpoint) &&
         absl::c_none_of(opening.requested_addresses(), lacks_lease);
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

RemoteSignIn::RemoteSignIn(SignInServices& services, ReplicatedHandshake& handshake,
                           const proto::IkeDatagram& datagram, std::string frontend_group)
    : services_(services),
      handshake_(handshake),
      needs_replay_(!handshake.sign_in_requests.empty()),
      exchange_(start_exchange(handshake, datagram, services.context.random)),
      frontend_group_(std::move(frontend_group)),
      source_address_(handshake.half_open_sa.get_sa_init_path().remote.address) {
  admission_request_.mutable_request_id()->set_high(derive_integer(handshake, "request_id_high"));
  admission_request_.mutable_request_id()->set_low(derive_integer(handshake, "request_id_low"));
  proto::OpenSessionRequest& opening = *admission_request_.mutable_open_session();
  // The origin and the backup find one tunnel by its name. If the backup creates it again after its
  // deletion, it has another uid, which the handshake's claim does not cover.
  opening.set_name(fmt::format("session-{:016x}", derive_integer(handshake, "tunnel_name")));
  opening.set_tunnel_uid(services.context.random.generate_integer<std::uint64_t>());
  opening.mutable_session()->set_uses_password(exchange_.uses_eap());
  opening.mutable_session()->set_start_unix_milliseconds(
      services.context.loop.get_wall_time().time_since_epoch() / 1ms);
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
  if (!exchange_.is_authenticated()) return;
  if (admission_ == Progress::idle) refuse_on_failure(request_tunnel());
  if (admission_ == Progress::finished) hand_over_to_shard();
}

Expected<void, ike::SignInFailure> RemoteSignIn::replay_requests() {
  for (const std::string& request : handshake_.sign_in_requests) {
    RETURN_IF_ERROR(exchange_.handle_request(as_byte_span(request),
                                             std::bind_front(&RemoteSignIn::find_password, this),
                                             services_.get_cookie_rule()));
  }
  handle_request(proto::IkeDatagram(latest_request_));
  return {};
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
  opening.set_tenant(endpoint_->tenant());
  opening.set_endpoint(endpoint_->name());
  opening.set_endpoint_uid(endpoint_->uid());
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
  const PasswordAttempt attempt{endpoint_->uid(), user != nullptr ? user->uid() : 0,
                                source_address_};
  if (!services_.throttle.is_allowed(attempt)) {
    return make_failure("too_many_failures",
                        fmt::format("the password of {} was not checked", quote_text(identity)));
  }
  password_attempt_ = attempt;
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

Expected<void, ike::SignInFailure> RemoteSignIn::request_tunnel() {
  services_.throttle.record_success(admission_request_.open_session().user_uid(), source_address_);
  const auto suite_check =
      exchange_.get_half_open_sa().check_policy(ike::make_ike_policy(endpoint_->tunnel_template()));
  if (!suite_check) return make_failure("negotiation_failed", suite_check.error().to_string());
  const auto addresses =
      ike::parse_requested_addresses(exchange_.get_first_request().payloads.configuration_body);
  if (!addresses || addresses->empty()) {
    return make_failure(address_not_requested_event,
                        "the client sent no valid configuration request for an address");
  }
  proto::AdminRequest request = admission_request_;
  for (const IpAddress& address : *addresses) {
    request.mutable_open_session()->add_requested_addresses(to_proto(address));
  }
  const proto::TunnelRecord* session = services_.directory.find_device_session(
      request.open_session(), endpoint_->vni(), to_endpoint(latest_request_.peer()));
  const ClusterState& state = services_.context.state;
  // The new IKE SA joins the session, which keeps its address, its reservation and its traffic.
  if (session != nullptr && (state.tunnels.get_condition(session->index()).mod_revision >
                                 state.endpoints.get_condition(endpoint_->vni()).mod_revision ||
                             (has_template_settings(*session, *endpoint_) &&
                              has_current_leases(*session, *endpoint_, request.open_session())))) {
    admission_request_.mutable_open_session()->set_name(session->name());
    admission_ = Progress::finished;
    return {};
  }
  // The scheduler first renews outdated settings. It replaces a session whose address must change.
  if (session != nullptr && has_leases_in_pools(*session, *endpoint_)) {
    admission_request_.mutable_open_session()->set_name(session->name());
    request.mutable_open_session()->set_name(session->name());
    renews_session_ = true;
  }
  request.mutable_open_session()->set_is_new_device(session == nullptr);
  admission_ = Progress::running;
  services_.submit_request(std::move(request), scope_.bind_callback(std::bind_front(
                                                   &RemoteSignIn::handle_admission, this)));
  return {};
}

void RemoteSignIn::handle_admission(const Expected<void>& outcome) {
  if (outcome || outcome.error().code == ErrorCode::unavailable) {
    admission_ = outcome ? Progress::finished : Progress::idle;
    if (!outcome) has_admission_timed_out_ = true;
    has_new_session_ = !has_admission_timed_out_ && !renews_session_;
    if (outcome || !renews_session_) hand_over_to_shard();
    return;
  }
  const Error& error = outcome.error();
  if (error.field == "address_pools") {
    return refuse_on_failure(make_failure(no_address_event, error.message));
  }
  // The reason for a shortage describes the provider's nodes, which a tenant may not see.
  const bool is_shortage =
      error.code == ErrorCode::resource_exhausted && !error.message.starts_with("tenant '");
  refuse_on_failure(make_failure(
      "session_refused",
      is_shortage ? "the gateway has no capacity for the committed_rate" : error.message));
}

bool RemoteSignIn::has_live_session() const {
  const proto::OpenSessionRequest& opening = admission_request_.open_session();
  const ClusterState& state = services_.context.state;
  const auto tunnel = state.get_tunnels_by_name().find({opening.tenant(), opening.name()});
  return tunnel != state.get_tunnels_by_name().end() &&
         !state.tunnels.find_record(tunnel->second)->is_deleted();
}

// Without a refusal, the client would time out, sign in again and so end a newer session.
void RemoteSignIn::refuse_if_session_ended() {
  services_.context.store.synchronize_watch(scope_.bind_callback([this](bool is_synchronized) {
    if (!is_synchronized || !exchange_.is_authenticated()) return;
    if (has_live_session()) return hand_over_to_shard();
    const WallTime wall_time = services_.context.loop.get_wall_time();
    if (may_have_timed_out(admission_request_.open_session().session(), wall_time)) return;
    refuse_on_failure(make_failure("session_refused", "the session was ended during the sign-in"));
  }));
}

void RemoteSignIn::hand_over_to_shard() {
  const proto::OpenSessionRequest& opening = admission_request_.open_session();
  const auto& tunnels = services_.context.state.get_tunnels_by_name();
  const auto tunnel = tunnels.find({opening.tenant(), opening.name()});
  const bool has_waited = std::exchange(awaits_predecessor_, false);
  if (has_new_session_ && !has_live_session()) return refuse_if_session_ended();
  if (tunnel == tunnels.end()) {
    if (!has_waited) return;
    return refuse_on_failure(
        make_failure("session_refused", "the session was ended while it waited for its address"));
  }
  admission_ = Progress::finished;  // A later request could create the same uid again.
  const proto::TunnelRecord& session = *services_.context.state.tunnels.find_record(tunnel->second);
  if (services_.directory.has_predecessor(session)) {
    constexpr Duration poll_interval = 20ms;
    awaits_predecessor_ = true;
    predecessor_timer_.start_once(poll_interval, [this] { hand_over_to_shard(); });
    return;
  }
  const std::uint64_t uid = session.uid();
  const Task retry = scope_.bind_callback([this] { hand_over_to_shard(); });
  if (!services_.claims.poll_claim(handshake_, uid, retry)) return;
  proto::ShardMessage message;
  message.set_tunnel_index(tunnel->second);
  message.set_tunnel_uid(uid);
  *message.mutable_datagram() = latest_request_;
  message.set_half_open_sa(copy_to_string(exchange_.get_half_open_sa().serialize_state()));
  proto::ike::CompletedSignIn result = exchange_.get_result();
  if (renews_session_) {
    result.set_tunnel_revision(
        services_.context.state.tunnels.get_condition(tunnel->second).mod_revision);
  }
  message.set_completed_sign_in(result.SerializeAsString());
  services_.send_to_shard(std::move(message));
}

void RemoteSignIn::report_failure(const Failure& failure) {
  ShardTelemetry& telemetry = services_.telemetry;
  telemetry.report_refused_handshake("sign_in_failed", to_endpoint(latest_request_.peer()),
                                     failure.message);
  if (!endpoint_) return;
  const bool is_authenticated = exchange_.is_authenticated();
  const std::string& user = admission_request_.open_session().session().user();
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
  // The message IDs of IKE_AUTH start at 1.
  if (!exchange_.is_running_eap() || exchange_.get_message_id() != requests.size() + 1 ||
      total_size > ReplicatedHandshake::max_sign_in_size) {
    return send_response();
  }
  requests.push_back(latest_request_.payload());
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
