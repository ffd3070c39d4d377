#include "peer/ike_endpoint.h"

#include "shared/common/log.h"

namespace ipsecgw::peer {
namespace {

constexpr Duration reconnect_delay = 1s;

// Each handshake takes the next range, so a restarted peer reuses no SPI of a child that
// EspEndpoint remembers.
constexpr std::uint32_t spis_per_tunnel = 4096;
constexpr std::uint32_t spis_per_handshake = 512;

ike::Identity make_fqdn_identity(const std::string& name) {
  return {ike::IdentityType::fqdn, Bytes(name.begin(), name.end())};
}

ike::Policy make_policy(const TunnelConfig& config) {
  const PeerProfile& profile = config.profile;
  const bool starts_rekeys = profile.rekey_initiator != RekeyInitiator::gateway;
  ike::Policy policy{
      .local_id = make_fqdn_identity(config.peer_id),
      .local_prefixes = {config.peer_prefix},
      .remote_prefixes = {config.network.prefix},
      .ike = {.ciphers = {profile.ike_cipher},
              .groups = {profile.dh_group},
              .forces_encapsulation = false,
              .kems = {profile.kem}},
      .esp = {.ciphers = {profile.esp_cipher},
              .integrity_algorithms = {profile.esp_hash},
              .esn_modes = {profile.uses_esn ? ike::Esn::enabled : ike::Esn::disabled},
              .groups = {profile.uses_pfs ? profile.dh_group : ike::DhGroup::none}},
      .child_lifetime = starts_rekeys ? std::optional(profile.lifetimes.child) : std::nullopt,
      .ike_lifetime = starts_rekeys ? std::optional(profile.lifetimes.ike) : std::nullopt,
      .liveness_interval = profile.liveness_interval};
  if (config.kind == DeviceKind::bgp_router) {
    policy.local_prefixes = policy.remote_prefixes = {IpPrefix()};
  }
  if (profile.kem != ike::Kem::none) policy.esp.kems = {profile.kem, ike::Kem::none};
  if (profile.retransmission == Retransmission::strongswan) {
    policy.retransmission_timeout = 4s;
    policy.set_request_timeout(165s);
  }
  return policy;
}

// A peer compares wall times only with each other, so its wall clock can be the monotonic one.
WallTime to_wall_time(TimePoint time) { return WallTime(time.time_since_epoch()); }

}  // namespace

TunnelId get_tunnel_of_spi(Spi spi) { return spi / spis_per_tunnel - 1; }

IkeEndpoint::IkeEndpoint(const TunnelConfig& config, Environment& environment, EspEndpoint& esp,
                         checker::TunnelChecker& checker)
    : config_(config),
      environment_(environment),
      esp_(esp),
      checker_(checker),
      policy_(make_policy(config)) {}

void IkeEndpoint::connect_to_gateway(TimePoint time, const Credentials& credentials,
                                     std::uint16_t local_port) {
  if (state_ != State::closed) return;
  policy_.remote_id = make_fqdn_identity(credentials.gateway_id);
  if (config_.kind == DeviceKind::laptop) {
    authenticator_ = std::make_unique<PasswordAuthenticator>(config_.peer_id, credentials.psk,
                                                             environment_.key_random);
    policy_.authenticator = authenticator_.get();
  } else {
    policy_.psk = copy_to_secret(as_byte_span(credentials.psk));
  }
  // Behind a NAT, the device knows only an address on its own network.
  const Endpoint local{
      config_.profile.is_behind_nat ? config_.peer_prefix.address : config_.peer_address,
      local_port};
  ike_path_ = {local, environment_.gateway.ike, /*is_nat_t_port=*/false};
  nat_t_path_ = {local, environment_.gateway.nat_t, /*is_nat_t_port=*/true};
  state_ = State::connecting;
  start_handshake(time);
}

void IkeEndpoint::delete_all_sas(TimePoint time) {
  state_ = State::closed;
  reconnect_time_ = ike_expiry_time_ = TimePoint::max();
  apply_effects(time, session_.delete_all_sas(make_context(time)));
}

void IkeEndpoint::restart_daemon(TimePoint time) {
  if (state_ == State::closed) return;
  state_ = State::connecting;
  start_handshake(time);
}

void IkeEndpoint::rekey_child_sa(TimePoint time) {
  if (const EspEndpoint::ChildSa* child = esp_.get_sending_child()) {
    apply_effects(time, session_.rekey_child(make_context(time), child->id));
  }
}

void IkeEndpoint::rekey_ike_sa(TimePoint time) {
  apply_effects(time, session_.rekey_ike_sa(make_context(time)));
}

void IkeEndpoint::handle_message(TimePoint time, bool is_nat_t_port, ByteSpan message) {
  const ike::Datagram datagram{is_nat_t_port ? nat_t_path_ : ike_path_,
                               Bytes(message.begin(), message.end())};
  apply_effects(time, session_.handle_datagram(make_context(time), datagram));
}

void IkeEndpoint::handle_timeout(TimePoint time) {
  if (expiry_time_ <= time) drop_expired_sas(time);
  if (reconnect_time_ <= time) {
    if (state_ == State::established) {
      state_ = State::reconnecting;
      checker_.record_negotiation({}, time);
    }
    start_handshake(time);
  } else if (session_deadline_ <= time) {
    apply_effects(time, session_.handle_timeout(make_context(time)));
  }
}

ike::StepContext IkeEndpoint::make_context(TimePoint time) {
  return {policy_, time, to_wall_time(time), environment_.key_random, environment_.iv_allocator};
}

void IkeEndpoint::start_handshake(TimePoint time) {
  policy_.inbound_spis = {.first = (config_.id + 1) * spis_per_tunnel +
                                   handshake_count_++ * spis_per_handshake % spis_per_tunnel,
                          .count = spis_per_handshake};
  reconnect_time_ = TimePoint::max();
  ike_expiry_time_ = TimePoint::max();
  handshake_start_time_ = time;
  handshake_end_time_ = TimePoint::max();
  has_first_child_ = true;
  assigned_address_.reset();
  if (authenticator_) policy_.local_prefixes = {IpPrefix()};  // The gateway narrows it.
  checker_.record_handshake();
  session_ = {};
  esp_.install_children({});
  apply_effects(time, session_.start_handshake(make_context(time), ike_path_, nat_t_path_));
}

void IkeEndpoint::drop_expired_sas(TimePoint time) {
  const bool has_ike_sa_expired = ike_expiry_time_ <= time;
  if (has_ike_sa_expired) ike_expiry_time_ = TimePoint::max();
  apply_effects(time,
                session_.discard_children(make_context(time), esp_.take_expired_children(time)));
  if (state_ != State::established || (!has_ike_sa_expired && session_.is_established())) return;
  log_warning("peer {}: its {} SA expired without a rekey", config_.peer_id,
              has_ike_sa_expired ? "IKE" : "child");
  reconnect_time_ = time;
}

void IkeEndpoint::apply_effects(TimePoint time, ike::Effects effects) {
  for (const ike::Event& event : effects.events) handle_event(time, event);
  if (effects.must_store) {
    const PeerProfile& profile = config_.profile;
    esp_.install_children(session_.get_children(),
                          time + profile.get_hard_lifetime(profile.lifetimes.child));
  }
  expiry_time_ = std::min(ike_expiry_time_, esp_.get_next_expiry_time());
  for (ike::Datagram& datagram : effects.datagrams) {
    record_request(time, datagram);
    outbox_.push_back(std::move(datagram));
  }
  session_deadline_ =
      session_.get_next_deadline(time, to_wall_time(time)).value_or(TimePoint::max());

  if (state_ == State::closed) return;
  if (session_.is_established()) {
    state_ = State::established;
    reconnect_time_ = TimePoint::max();
  } else if (state_ == State::established || session_.is_empty() || session_.get_path()) {
    // The child is gone, or the handshake ended without one.
    reconnect_time_ = std::min(reconnect_time_, time + reconnect_delay);
  }
}

void IkeEndpoint::handle_event(TimePoint time, const ike::Event& event) {
  if (event.kind == ike::EventKind::ike_sa_established ||
      event.kind == ike::EventKind::ike_sa_rekeyed) {
    ike_expiry_time_ = time + config_.profile.get_hard_lifetime(config_.profile.lifetimes.ike);
  }
  switch (event.kind) {
    case ike::EventKind::ike_sa_established:
      ike_creation_time_ = creation_request_time_;
      handshake_end_time_ = time;
      if (authenticator_) {
        assigned_address_ = authenticator_->get_assigned_address();
        policy_.local_prefixes = {{*assigned_address_, 32}};
        checker_.set_peer_host(*assigned_address_);
      }
      break;
    case ike::EventKind::child_created:
      child_creation_time_ = event.initiator == ike::Side::local ? creation_request_time_ : time;
      if (state_ == State::established) checker_.record_negotiation({}, time);
      break;
    case ike::EventKind::ike_sa_rekeyed:
    case ike::EventKind::child_rekeyed:
      record_rekey(time, event);
      break;
    case ike::EventKind::authentication_failed:
    case ike::EventKind::negotiation_failed:
    case ike::EventKind::peer_unresponsive:
      log_warning("peer {}: {}: {}", config_.peer_id, to_string(event.kind), event.reason);
      return;
    default:
      break;
  }
  log_debug("peer {}: {}: {}", config_.peer_id, to_string(event.kind), event.reason);
}

void IkeEndpoint::record_rekey(TimePoint time, const ike::Event& event) {
  const bool is_child = event.kind == ike::EventKind::child_rekeyed;
  const bool is_local = event.initiator == ike::Side::local;
  const SaLifetimes lifetimes = config_.profile.get_gateway_lifetimes();
  TimePoint& creation_time = is_child ? child_creation_time_ : ike_creation_time_;
  const checker::ReplacedSa replaced_sa{
      .age = time - creation_time,
      .lifetime = is_child ? lifetimes.child : lifetimes.ike,
      .sequence_space_used = is_child ? esp_.get_sequence_space_used() : 0};
  // The peer starts a rekey only when its profile or an event says so.
  checker::Negotiation negotiation{.is_scripted = is_local, .replaced_sa = replaced_sa};
  if (is_child && std::exchange(has_first_child_, false) && authenticator_) {
    negotiation.sign_in_period = {handshake_start_time_, handshake_end_time_};
  }
  checker_.record_negotiation(negotiation, time);
  creation_time = is_local ? creation_request_time_ : time;
}

void IkeEndpoint::record_request(TimePoint time, const ike::Datagram& datagram) {
  const ike::Header header = ike::parse_header(datagram.payload).value();
  if (header.is_response || !header.may_need_key_exchange()) return;
  const std::pair request_id(header.initiator_spi, header.message_id);
  if (std::exchange(creation_request_id_, request_id) != request_id) creation_request_time_ = time;
}

}  // namespace ipsecgw::peer
