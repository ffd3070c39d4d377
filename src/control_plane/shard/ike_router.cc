#include "control_plane/shard/ike_router.h"

#include "control_plane/shard/ike_datagrams.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

IkeRouter::IkeRouter(ControllerContext& context, ShardTelemetry& telemetry,
                     LocalHandler local_handler, AdminSubmitter submit_request)
    : context_(context),
      telemetry_(telemetry),
      local_handler_(std::move(local_handler)),
      directory_(context.state, context.master_key),
      sign_in_services_{context,
                        telemetry,
                        replicator_,
                        claims_,
                        std::move(submit_request),
                        std::bind_front(&IkeRouter::send_to_shard, this),
                        [this] { return half_open_.get_cookie_rule(); }},
      half_open_(context, telemetry, replicator_,
                 std::bind_front(&IkeRouter::record_unimplemented_proposal, this)) {
  reassembly_timer_.start_periodic(HalfOpenTable::entry_lifetime, [this] {
    reassembler_.discard_expired_requests(context_.loop.get_time());
  });
}

void IkeRouter::handle_datagram(const proto::IkeDatagram& datagram) {
  const Expected<ike::Header> header = ike::parse_header(as_byte_span(datagram.payload()));
  if (!header) {
    if (auto message = ike::parse_ikev1_message(as_byte_span(datagram.payload()))) {
      return refuse_ikev1_message(datagram, std::move(*message));
    }
    unknown_spi_responder_.handle_unparsed_datagram(datagram);
    return telemetry_.count_refused_message("malformed");
  }
  if (header->is_sa_init_request()) {
    if (context_.is_mirror_outdated()) return telemetry_.count_refused_message("outdated_mirror");
    return half_open_.handle_sa_init(to_incarnation_id(datagram.frontend()), *header,
                                     to_ike_datagram(datagram));
  }
  const ike::IkeSpi spi = header->get_receiver_spi();
  if (route_datagram(spi, datagram)) return;
  // It is also deferred, because it may merely have overtaken the response to the rekey.
  if (const std::optional<TunnelReference> tunnel = directory_.find_by_proposed_spi(spi)) {
    std::ignore = forward_datagram(*tunnel, datagram, /*handshake=*/nullptr);
  }
  if (header->continues_handshake() && deferred_count_ < max_deferred_count) {
    // The front ends' choice of controller may have changed since IKE_SA_INIT, and then every
    // retransmission arrives here too.
    proto::ControlMessage message;
    *message.mutable_shard_message()->mutable_datagram() = datagram;
    context_.transport.send_to_controllers(message);
  }
  unknown_spi_responder_.handle_datagram(*header, datagram);
  defer_attempt([this, spi, datagram] { return route_datagram(spi, datagram); }, min_retry_delay);
}

// A message that gets no response may be a device's answer to the gateway's own IKE_SA_INIT.
void IkeRouter::refuse_ikev1_message(const proto::IkeDatagram& datagram,
                                     ike::Ikev1Message message) {
  const Endpoint peer = to_endpoint(datagram.peer());
  telemetry_.report_refused_handshake("ikev1", peer,
                                      "it uses IKEv1, and the gateway requires IKEv2");
  record_events(
      directory_.list_waiting_tunnels(peer.address, message.identity), "ikev1",
      "a device with the tunnel's address or peer_id uses IKEv1, and the gateway requires IKEv2");
  if (message.response)
    unknown_spi_responder_.send_response(datagram, std::move(*message.response));
}

void IkeRouter::record_unimplemented_proposal(const Endpoint& peer) {
  record_events(directory_.list_waiting_tunnels(peer.address), "negotiation_failed",
                "NO_PROPOSAL_CHOSEN: each IKE proposal of a device with the tunnel's address needs "
                "an algorithm that the gateway lacks, such as 3DES, MD5 or group 5");
}

void IkeRouter::record_events(const CandidateTunnels& tunnels, std::string_view kind,
                              std::string_view message) {
  for (const proto::TunnelRecord* tunnel : tunnels) {
    telemetry_.get_event_log().record_event(*tunnel, kind, message, /*is_authenticated=*/false);
  }
  telemetry_.get_event_log().widen_next_write(tunnels.size());
}

void IkeRouter::handle_shard_message(const proto::ShardMessage& message) {
  if (message.has_password_failure()) {
    return sign_in_services_.handle_password_failure(message.password_failure());
  }
  if (message.has_handshake_copy()) return half_open_.handle_copy(message.handshake_copy());
  if (message.has_handshake_release()) {
    const proto::HandshakeRelease& release = message.handshake_release();
    return release.has_backup() ? claims_.handle_release_answer(release)
                                : half_open_.handle_release(release);
  }
  if (message.acknowledged_copy_id() != 0) {
    return replicator_.handle_acknowledgement(message.acknowledged_copy_id());
  }
  // A message without a tunnel is a handshake's request whose half-open SA the sender lacks.
  if (message.tunnel_index() == 0) return continue_handshake(message.datagram());
  if (local_handler_(message)) return;
  defer_attempt([this, message] { return local_handler_(message); }, min_retry_delay);
}

void IkeRouter::continue_handshake(const proto::IkeDatagram& datagram) {
  const Expected<ike::Header> header = ike::parse_header(as_byte_span(datagram.payload()));
  if (!header || directory_.find_by_spi(header->get_receiver_spi())) return;
  if (Handshake* handshake = half_open_.find_handshake(header->get_receiver_spi())) {
    std::ignore =
        route_handshake_request(*handshake, datagram);  // On failure, the peer retransmits.
  }
}

bool IkeRouter::route_datagram(ike::IkeSpi local_spi, const proto::IkeDatagram& datagram) {
  if (const std::optional<TunnelReference> tunnel = directory_.find_by_spi(local_spi)) {
    return forward_datagram(*tunnel, datagram, /*handshake=*/nullptr);
  }
  Handshake* handshake = half_open_.find_handshake(local_spi);
  return handshake != nullptr && route_handshake_request(*handshake, datagram);
}

bool IkeRouter::route_handshake_request(Handshake& handshake, const proto::IkeDatagram& datagram) {
  const ike::Header header = ike::parse_header(as_byte_span(datagram.payload())).value();
  if (header.exchange_type != ike::ExchangeType::ike_intermediate) {
    return route_auth_request(handshake, datagram);
  }
  handle_intermediate_request(handshake, datagram);
  return true;
}

// The encapsulation runs on the event loop. It follows a Diffie-Hellman exchange, at most once.
void IkeRouter::handle_intermediate_request(Handshake& handshake,
                                            const proto::IkeDatagram& datagram) {
  ike::HalfOpenSa& sa = handshake.half_open_sa;
  const ike::Datagram request = to_ike_datagram(datagram);
  const auto bind_response = [&] {
    return [this, frontend = to_incarnation_id(datagram.frontend()), path = request.path,
            response = sa.get_intermediate_response()] {
      for (const Bytes& payload : response)
        send_ike_datagram(context_.transport, frontend, {path, payload});
    };
  };
  if (!sa.awaits_intermediate()) {
    if (sa.is_retransmitted_intermediate(request.payload)) bind_response()();
    return;
  }
  if (ike::find_fragment_position(request.payload)) return handle_fragment(handshake, datagram);
  if (const auto result = sa.answer_intermediate(request.payload, context_.random); !result) {
    telemetry_.report_refused_handshake("invalid_public_value", request.path.remote,
                                        result.error().to_string());
  }
  // The peer's next request is under the new keys, so the backup gets them first.
  if (!sa.awaits_intermediate()) replicator_.send_copy(handshake, bind_response());
}

bool IkeRouter::route_auth_request(Handshake& handshake, const proto::IkeDatagram& datagram) {
  const IncarnationId frontend_id = to_incarnation_id(datagram.frontend());
  const proto::FrontendRecord* frontend = context_.state.find_frontend(frontend_id);
  if (frontend == nullptr || context_.is_mirror_outdated()) return false;
  if (ike::find_fragment_position(as_byte_span(datagram.payload()))) {
    handle_fragment(handshake, datagram);
    return true;
  }
  const auto continue_sign_in = [&] {
    if (!handshake.sign_in) {
      handshake.sign_in = std::make_shared<RemoteSignIn>(sign_in_services_, handshake, datagram,
                                                         frontend->group().name());
    }
    handshake.sign_in->handle_request(datagram);
    return true;
  };
  if (handshake.sign_in || !handshake.sign_in_requests.empty()) return continue_sign_in();
  if (!handshake.tunnel && refuse_invalid_request(handshake, datagram)) return true;
  const auto request = handshake.half_open_sa.read_auth_request(as_byte_span(datagram.payload()));
  if (!request) {
    telemetry_.report_refused_handshake("invalid_auth_request", to_endpoint(datagram.peer()),
                                        request.error().to_string());
    return true;
  }
  if (!handshake.tunnel && !handshake.failure_response) {
    if (directory_.find_by_gateway_id(*request) == nullptr &&
        sign_in_services_.is_sign_in(*request)) {
      return continue_sign_in();
    }
    authenticate_request(handshake, *request, datagram, frontend->group().name());
  }
  if (handshake.tunnel) {
    const auto retry = [this, datagram] { continue_handshake(datagram); };
    if (!claims_.poll_claim(handshake, handshake.tunnel->uid, retry)) return true;
    return forward_datagram(*handshake.tunnel, datagram, &handshake);
  }
  if (handshake.failure_response) {
    send_ike_datagram(context_.transport, frontend_id,
                      {to_ike_datagram(datagram).path, *handshake.failure_response});
  }
  return true;
}

void IkeRouter::authenticate_request(Handshake& handshake, const ike::AuthRequest& request,
                                     const proto::IkeDatagram& datagram,
                                     const std::string& frontend_group) {
  const auto verdicts = credential_checker_.poll_verdicts(
      handshake.half_open_sa, request,
      directory_.list_candidates(request).value_or(CandidateTunnels()),
      [this, datagram] { handle_datagram(datagram); });
  if (!verdicts) return;
  const auto tunnel = directory_.authenticate_peer(request, *verdicts, frontend_group);
  if (!tunnel) {
    // Each controller reports its revision, so none has a change that this mirror lacks.
    if (!context_.is_store_reachable && !is_any_controller_absent()) {
      handshake.mirror_check = Handshake::MirrorCheck::finished;
    }
    // Another controller may have asked for a cookie, in answer to an earlier transmission.
    if (handshake.mirror_check == Handshake::MirrorCheck::finished &&
        !verdicts->has_valid_credential() && select_alternative_request(handshake)) {
      return authenticate_request(handshake, request, datagram, frontend_group);
    }
    return handle_authentication_failure(
        handshake, datagram, tunnel.error().message,
        directory_.list_tenant_failures(request, *verdicts, frontend_group,
                                        to_endpoint(datagram.peer()).address));
  }
  handshake.tunnel = *tunnel;
}

bool IkeRouter::select_alternative_request(Handshake& handshake) {
  auto& requests = handshake.untried_requests;
  if (!requests) {
    requests = handshake.half_open_sa.list_alternative_requests(half_open_.get_cookie_rule());
  }
  if (requests->empty()) return false;
  handshake.half_open_sa.set_signed_request(std::move(requests->front()));
  requests->erase(requests->begin());
  return true;
}

bool IkeRouter::refuse_invalid_request(Handshake& handshake, const proto::IkeDatagram& datagram) {
  const ike::Datagram request = to_ike_datagram(datagram);
  const std::optional<ike::Failure> failure = handshake.half_open_sa.find_request_error(request);
  if (!failure) return false;
  if (!handshake.failure_response) {
    telemetry_.report_refused_handshake("invalid_auth_request", request.path.remote,
                                        failure->to_string());
    handshake.failure_response =
        handshake.half_open_sa.make_auth_failure(context_.random, failure->notify);
  }
  send_ike_datagram(context_.transport, to_incarnation_id(datagram.frontend()),
                    {request.path, *handshake.failure_response});
  return true;
}

void IkeRouter::handle_fragment(Handshake& handshake, proto::IkeDatagram datagram) {
  const auto request =
      reassembler_.add_fragment(handshake.half_open_sa, as_byte_span(datagram.payload()),
                                context_.loop.get_time(), context_.random);
  if (!request) {
    return telemetry_.report_refused_handshake("invalid_fragment", to_endpoint(datagram.peer()),
                                               request.error().to_string());
  }
  if (!*request) return;
  datagram.set_payload(copy_to_string(**request));
  handle_datagram(datagram);
}

// Devices do not retry after AUTHENTICATION_FAILED, so it must not be sent merely because this
// mirror lacks a tunnel whose creation the API has confirmed.
void IkeRouter::handle_authentication_failure(
    Handshake& handshake, const proto::IkeDatagram& datagram, const std::string& message,
    const std::vector<AuthenticationFailure>& tenant_failures) {
  using MirrorCheck = Handshake::MirrorCheck;
  if (handshake.mirror_check == MirrorCheck::finished) {
    record_authentication_failure(handshake, datagram, message, tenant_failures);
    handshake.failure_response = handshake.half_open_sa.make_auth_failure(context_.random);
    return;
  }
  if (!context_.is_store_reachable)
    record_authentication_failure(handshake, datagram, message, tenant_failures);
  if (std::exchange(handshake.mirror_check, MirrorCheck::running) == MirrorCheck::running) return;
  const ike::IkeSpi spi = handshake.half_open_sa.get_local_spi();
  context_.store.synchronize_watch(
      scope_.bind_callback([this, spi, datagram](bool is_synchronized) {
        Handshake* pending = half_open_.find_handshake(spi);
        if (pending == nullptr || pending->mirror_check == MirrorCheck::finished) return;
        pending->mirror_check = is_synchronized ? MirrorCheck::finished : MirrorCheck::none;
        if (is_synchronized) handle_datagram(datagram);
      }));
}

void IkeRouter::record_authentication_failure(
    Handshake& handshake, const proto::IkeDatagram& datagram, const std::string& message,
    const std::vector<AuthenticationFailure>& tenant_failures) {
  if (std::exchange(handshake.has_recorded_failure, true)) return;
  telemetry_.report_refused_handshake("authentication_failed", to_endpoint(datagram.peer()),
                                      message);
  for (const AuthenticationFailure& failure : tenant_failures) {
    const std::string peer_address = to_endpoint(datagram.peer()).address.to_string();
    const std::string source = failure.may_show_peer ? " (from " + peer_address + ")" : "";
    telemetry_.get_event_log().record_event(*failure.tunnel, failure.event_kind,
                                            failure.event_message + source,
                                            /*is_authenticated=*/false);
  }
  telemetry_.get_event_log().widen_next_write(tenant_failures.size());
}

bool IkeRouter::is_any_controller_absent() const {
  const proto::ControllerRosterRecord* roster = context_.state.controller_roster.find_record("");
  return roster == nullptr ||
         !std::ranges::all_of(roster->controllers(), [this](const auto& controller) {
           return context_.state.shard_holders.is_in_service(to_incarnation_id(controller));
         });
}

bool IkeRouter::forward_datagram(const TunnelReference& tunnel, const proto::IkeDatagram& datagram,
                                 Handshake* handshake) {
  proto::ShardMessage body;
  body.set_tunnel_index(tunnel.index);
  body.set_tunnel_uid(tunnel.uid);
  *body.mutable_datagram() = datagram;
  if (handshake != nullptr) {
    body.set_half_open_sa(copy_to_string(handshake->half_open_sa.serialize_state()));
    *body.mutable_child_origin() = handshake->select_child_origin(context_.state, tunnel.index);
    body.set_preceding_handshake_revision(
        half_open_.find_preceding_revision(*handshake, tunnel.index));
  } else if (local_handler_(body)) {
    return true;
  }
  return send_to_shard(std::move(body));
}

bool IkeRouter::send_to_shard(proto::ShardMessage body) {
  const IncarnationId holder =
      context_.state.shard_holders.get_holder(get_shard_index(body.tunnel_index()));
  if (holder.is_zero()) return false;
  proto::ControlMessage message;
  *message.mutable_shard_message() = std::move(body);
  context_.transport.send_message(holder, std::move(message));
  return true;
}

void IkeRouter::defer_attempt(std::function<bool()> attempt, Duration delay) {
  if (delay > max_retry_delay || deferred_count_ == max_deferred_count) {
    return telemetry_.count_refused_message("no_session");
  }
  ++deferred_count_;
  const auto repeat_attempt = [this, attempt = std::move(attempt), delay] {
    --deferred_count_;
    if (!attempt()) defer_attempt(attempt, 2 * delay);
  };
  context_.loop.post_delayed_task(delay, scope_.bind_callback(repeat_attempt));
}

}  // namespace ipsecgw
