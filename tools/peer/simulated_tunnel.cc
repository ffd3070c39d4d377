#include "peer/simulated_tunnel.h"

#include <algorithm>

namespace ipsecgw::peer {
namespace {

// Precedes an IKE message on the NAT-T port, where an SPI would be (RFC 3948, section 2.2).
constexpr std::size_t non_esp_marker_size = 4;

// How long a packet may be in the gateway, and so be lost when its peer drops its keys.
constexpr Duration max_gateway_transit_time = 250ms;

IpAddress get_host_address(const IpPrefix& prefix) {
  return prefix.address.fill_host_bits(prefix.address.get_bit_count() - 1, true);
}

std::uint64_t get_rekey_sequence_number(const esp::Transform& transform) {
  return esp::get_max_sequence_number(transform.uses_esn()) / 8 * 7;
}

bool is_flood_packet(ByteSpan packet) {
  const auto info = parse_ip_packet(packet);
  return info && info->destination_port == flood_port;
}

}  // namespace

SimulatedTunnel::SimulatedTunnel(TunnelConfig config, const TunnelPorts& ports,
                                 Environment& environment)
    : config_(std::move(config)),
      environment_(environment),
      vtep_output_(*ports.vtep.output),
      sources_{TrafficSource(config_.shape), TrafficSource(config_.shape)},
      forgery_output_(*ports.peer.front().output),
      checker_({config_.id, environment.salt, get_host_address(config_.peer_prefix),
                config_.get_tenant_host_address(),
                /*is_single_flow=*/config_.shape.max_run_length > 1},
               config_.commitment, environment.findings),
      wan_(config_, ports.peer, environment.engine,
           [this](TimePoint time, const WanArrival& arrival) { handle_arrival(time, arrival); }),
      esp_(config_.profile.replay_window, checker_),
      ike_(config_, environment, esp_, checker_),
      bgp_(config_.kind == DeviceKind::bgp_router
               ? std::make_unique<BgpRouter>(config_, environment)
               : nullptr),
      capture_(config_.captures_packets ? std::make_unique<PacketCapture>() : nullptr) {
  if (config_.tenant_commitment)
    checker_.join_tenant(config_.tenant_id, *config_.tenant_commitment);
}

void SimulatedTunnel::open_tunnel(TimePoint time, const Credentials& credentials) {
  ike_.connect_to_gateway(time, credentials, wan_.get_mapped_port());
  finish_ike_step(time);
}

void SimulatedTunnel::close_tunnel(TimePoint time) {
  ike_.delete_all_sas(time);
  finish_ike_step(time);
}

void SimulatedTunnel::restart_peer(TimePoint time) {
  ike_.restart_daemon(time);
  finish_ike_step(time);
}

void SimulatedTunnel::rekey_child_sa(TimePoint time) {
  ike_.rekey_child_sa(time);
  finish_ike_step(time);
}

void SimulatedTunnel::rekey_ike_sa(TimePoint time) {
  ike_.rekey_ike_sa(time);
  finish_ike_step(time);
}

void SimulatedTunnel::replace_route(TimePoint time) {
  if (!bgp_) return;
  bgp_->replace_route(time);
  run_bgp_step(time);
}

void SimulatedTunnel::rebind_nat(TimePoint time) {
  wan_.rebind_port();
  record_fault(time);
  probe_after_fault(time, 0s);
}

void SimulatedTunnel::skip_sequence_numbers(std::uint64_t next_number) {
  EspEndpoint::ChildSa* const child = esp_.get_sending_child();
  if (child == nullptr) return;
  next_number = std::min(next_number, get_rekey_sequence_number(child->send_transform));
  child->sent_count = std::max(child->sent_count, next_number - 1);
}

void SimulatedTunnel::set_load_factor(TimePoint time, double factor) {
  load_factor_ = factor;
  checker_.record_demand_shift(time);
  restart_sources(time);
}

void SimulatedTunnel::set_packet_rates(TimePoint time,
                                       const PerDirection<double>& packets_per_second) {
  config_.packets_per_second = packets_per_second;
  set_load_factor(time, load_factor_);
}

void SimulatedTunnel::schedule_probes(TimePoint first_time, TimePoint proof_time) {
  if (!is_acknowledged_) return;
  next_probe_time_ = std::min(next_probe_time_, first_time);
  probe_proof_time_ = std::max(probe_proof_time_, proof_time);
}

void SimulatedTunnel::send_one_probe(TimePoint time) {
  for (const Direction direction : checker::all_directions) {
    send_packet(time, direction, checker::min_test_packet_size);
  }
}

void SimulatedTunnel::replay_packets() {
  IPSECGW_CHECK(capture_, "tunnel {} captures no packets", config_.id);
  for (const ByteSpan packet : capture_->get_delivered_packets()) {
    // A gateway that took the other port for the peer's new one would lose outbound packets.
    wan_.inject_datagram(environment_.gateway.nat_t, packet,
                         /*uses_mapped_port=*/environment_.engine() % 2 == 0);
    ++environment_.findings.replayed_packet_count;
  }
}

void SimulatedTunnel::forge_packets(TimePoint time, double factor, bool spoofs_peer) {
  forgery_address_ = spoofs_peer ? config_.peer_address : IpAddress::parse("127.16.0.1").value();
  forgery_source_.set_packet_rate(
      time, factor * static_cast<double>(config_.commitment.packets_per_second),
      environment_.engine);
}

void SimulatedTunnel::record_fault(TimePoint fault_time) {
  // The acknowledgement of a connecting tunnel may already have left the gateway.
  if (!is_acknowledged_ && !is_connecting()) return;
  checker_.record_fault(fault_time);
  if (capture_) capture_->record_fault();
}

void SimulatedTunnel::probe_after_fault(TimePoint fault_time, Duration delay) {
  const Duration phase = sample_duration(environment_.engine, checker::probe_interval);
  schedule_probes(fault_time + delay + phase, fault_time + checker::min_fault_observation_time);
}

void SimulatedTunnel::handle_peer_datagram(TimePoint time, TimePoint arrival_time,
                                           const ReceivedDatagram& datagram) {
  wan_.receive_datagram(time, arrival_time, datagram);
}

void SimulatedTunnel::handle_tenant_packet(TimePoint arrival_time, const IpAddress& vtep_address,
                                           const VxlanHeaders& headers, ByteSpan packet) {
  const TenantNetwork& network = config_.network;
  if (vtep_address != network.vtep_address ||
      headers != VxlanHeaders{network.vni, network.router_mac, network.gateway_mac}) {
    environment_.findings.misdeliveries.add_incident({arrival_time, config_.id});
  } else if (const auto index = checker_.verify_packet(Direction::inbound, packet, arrival_time)) {
    checker_.record_delivery(Direction::inbound, *index, arrival_time);
    if (capture_) capture_->record_delivery(*index);
  }
}

void SimulatedTunnel::handle_timeout(TimePoint time) {
  wan_.handle_timeout(time);
  if (ike_.get_next_deadline() <= time) {
    ike_.handle_timeout(time);
    finish_ike_step(time);
  }
  if (get_bgp_deadline() <= time) run_bgp_step(time);
  for (const Direction direction : checker::all_directions) send_arrival(time, direction);
  if (next_probe_time_ <= time) send_probes(time);
  if (forgery_source_.get_next_arrival_time() > time) return;
  for (unsigned count = forgery_source_.take_arrival(environment_.engine); count > 0; --count) {
    send_forged_packet();
  }
}

TimePoint SimulatedTunnel::get_next_deadline() const {
  return std::min({sources_.inbound.get_next_arrival_time(),
                   sources_.outbound.get_next_arrival_time(),
                   forgery_source_.get_next_arrival_time(), next_probe_time_,
                   wan_.get_next_deadline(), ike_.get_next_deadline(), get_bgp_deadline()});
}

TimePoint SimulatedTunnel::get_bgp_deadline() const {
  return bgp_ && ike_.is_acknowledged() ? bgp_->get_deadline() : TimePoint::max();
}

void SimulatedTunnel::finish_ike_step(TimePoint time) {
  for (const ike::Datagram& datagram : ike_.take_datagrams()) {
    const std::size_t marker_size = datagram.path.is_nat_t_port ? non_esp_marker_size : 0;
    const MutableByteSpan payload =
        wan_.reserve_datagram(time, datagram.path.remote, marker_size + datagram.payload.size())
            .payload;
    std::ranges::copy(datagram.payload, std::fill_n(payload.begin(), marker_size, 0));
  }
  if (EspEndpoint::ChildSa* child = esp_.take_unconfirmed_child();
      child != nullptr && is_acknowledged_ && config_.profile.sends_on_unconfirmed_child) {
    send_esp_packet(time, *child, config_.shape.sample_size(environment_.engine));
  }
  if (const auto& address = ike_.get_assigned_address()) config_.peer_prefix = {*address, 32};
  if (bgp_ && !ike_.is_acknowledged()) {
    bgp_->restart_speaker();
    cancel_probes();
  }
  update_acknowledgement(time);
  if (get_bgp_deadline() <= time) run_bgp_step(time);
}

void SimulatedTunnel::run_bgp_step(TimePoint time) {
  if (!ike_.is_acknowledged()) return;
  for (const Bytes& packet : bgp_->poll_packets(time)) {
    EspEndpoint::ChildSa* const child = esp_.get_sending_child();
    if (child == nullptr) break;
    const esp::Transform& transform = child->send_transform;
    const std::size_t size = transform.get_packet_size(packet.size());
    const std::uint64_t sequence_number = ++child->sent_count;
    transform.encrypt_packet(sequence_number, /*iv=*/sequence_number, packet,
                             wan_.reserve_datagram(time, environment_.gateway.nat_t, size).payload);
  }
  if (!is_acknowledged_ && !is_probing() && bgp_->get_convergence_time()) {
    next_probe_time_ = probe_proof_time_ = time;
  }
}

void SimulatedTunnel::update_acknowledgement(TimePoint time) {
  const bool has_routes =
      !bgp_ || is_acknowledged_ ||
      !checker_.find_silent_direction(bgp_->get_convergence_time().value_or(TimePoint::max()));
  if (is_acknowledged_ == (ike_.is_acknowledged() && has_routes)) return;

  is_acknowledged_ = !is_acknowledged_;
  restart_sources(time);
  if (is_acknowledged_) {
    schedule_probes(time, time);
  } else {
    cancel_probes();
    const Duration wan_delay = config_.wan ? config_.wan->get_max_delay() : 0s;
    checker_.exempt_packets_since(time - wan_delay - max_gateway_transit_time);
  }
}

void SimulatedTunnel::restart_sources(TimePoint time) {
  for (const Direction direction : checker::all_directions) {
    const double rate = is_acknowledged_ ? load_factor_ * config_.packets_per_second[direction] : 0;
    skip_arrivals(sources_[direction], time);
    sources_[direction].set_packet_rate(time, rate, environment_.engine);
  }
}

void SimulatedTunnel::skip_arrivals(TrafficSource& source, TimePoint end_time) {
  while (source.get_next_arrival_time() < end_time) {
    const unsigned packet_count = source.take_arrival(environment_.engine);
    environment_.statistics.planned_packet_count += packet_count;
    environment_.statistics.skipped_packet_count += packet_count;
  }
}

// Sends at most one arrival, so that a tunnel with a backlog takes turns with the others.
void SimulatedTunnel::send_arrival(TimePoint time, Direction direction) {
  TrafficSource& source = sources_[direction];
  if (source.get_next_arrival_time() > time) return;
  GeneratorStatistics& statistics = environment_.statistics;
  const Duration lag = time - source.get_next_arrival_time();
  statistics.max_lag = std::max(statistics.max_lag, lag);
  if (lag > max_send_lag) {
    skip_arrivals(source, time - max_send_lag / 2);
    return;
  }
  for (unsigned count = source.take_arrival(environment_.engine); count > 0; --count) {
    ++statistics.planned_packet_count;
    send_packet(time, direction, config_.shape.sample_size(environment_.engine));
  }
}

void SimulatedTunnel::send_probes(TimePoint time) {
  if (!checker_.find_silent_direction(probe_proof_time_)) {
    cancel_probes();
    if (bgp_) update_acknowledgement(time);
    return;
  }
  send_one_probe(time);
  if (!is_acknowledged_) checker_.exempt_packets_since(time);  // They wait for the BGP routes.
  // Keeping the phase keeps the probes of different tunnels spread out after a stall.
  next_probe_time_ =
      time + checker::probe_interval - (time - next_probe_time_) % checker::probe_interval;
}

void SimulatedTunnel::send_packet(TimePoint time, Direction direction, std::size_t size) {
  // The address that a laptop has lost may be another's by now.
  const bool is_undeliverable =
      direction == Direction::inbound
          ? esp_.get_sending_child() == nullptr
          : config_.kind == DeviceKind::laptop && !ike_.get_assigned_address();
  if (is_undeliverable) {
    // The gateway ended a tunnel that it had acknowledged, so the packet counts as lost.
    Bytes packet(size);
    checker_.offer_packet(direction, time, 0s, packet);
  } else if (direction == Direction::inbound) {
    send_esp_packet(time, *esp_.get_sending_child(), size);
  } else {
    send_vxlan_packet(time, size);
  }
}

void SimulatedTunnel::send_esp_packet(TimePoint time, EspEndpoint::ChildSa& child,
                                      std::size_t size) {
  const esp::Transform& transform = child.send_transform;
  const auto [payload, outcome] =
      wan_.reserve_datagram(time, environment_.gateway.nat_t, transform.get_packet_size(size));
  const MutableByteSpan packet = payload.subspan(transform.get_payload_offset(), size);
  const auto index = checker_.offer_packet(Direction::inbound, time, outcome.delay, packet);
  const std::uint64_t sequence_number = ++child.sent_count;
  transform.encrypt_packet(sequence_number, /*iv=*/sequence_number, packet, payload);
  if (outcome.is_lost) checker_.exempt_packet(index);
  if (capture_) capture_->record_sent_packet(index, payload);
  if (sequence_number == get_rekey_sequence_number(transform)) rekey_child_sa(time);
}

void SimulatedTunnel::send_forged_packet() {
  // A gateway that advanced its window to such a number would reject the peer's next packets.
  constexpr std::uint64_t sequence_number_lead = 1'000'000;
  const EspEndpoint::ChildSa* const child = esp_.get_sending_child();
  if (child == nullptr) return;
  const esp::Transform& transform = child->send_transform;
  const std::size_t size =
      transform.get_packet_size(config_.shape.sample_size(environment_.engine));
  const MutableByteSpan packet =
      forgery_output_.reserve_datagram(environment_.gateway.nat_t, size, forgery_address_);
  std::ranges::fill(packet, 0);
  write_big_endian(packet.data(), transform.get_spi());
  write_big_endian(&packet[sizeof(Spi)],
                   static_cast<std::uint32_t>(child->sent_count + sequence_number_lead));
  ++environment_.statistics.forged_packet_count;
}

void SimulatedTunnel::send_vxlan_packet(TimePoint time, std::size_t size) {
  const TenantNetwork& network = config_.network;
  const MutableByteSpan payload = vtep_output_.reserve_datagram(
      environment_.gateway.vxlan, vxlan_headers_size + size, network.vtep_address);
  write_vxlan_headers(payload, {network.vni, network.gateway_mac, network.router_mac});
  checker_.offer_packet(Direction::outbound, time, 0s, payload.subspan(vxlan_headers_size));
}

void SimulatedTunnel::handle_arrival(TimePoint time, const WanArrival& arrival) {
  const bool is_nat_t_port = arrival.source == environment_.gateway.nat_t;
  if (arrival.payload.size() < esp::Header::size) return;  // A NAT keepalive.
  if (is_nat_t_port && read_big_endian<Spi>(arrival.payload.data()) != 0) {
    handle_esp_packet(time, arrival);
  } else if (!arrival.outcome.is_lost && arrival.is_port_mapped) {
    const ByteSpan message = arrival.payload.subspan(is_nat_t_port ? non_esp_marker_size : 0);
    ike_.handle_message(time, is_nat_t_port, message);
    if (arrival.outcome.is_duplicated) ike_.handle_message(time, is_nat_t_port, message);
    finish_ike_step(time);
  }
}

void SimulatedTunnel::handle_esp_packet(TimePoint current_time, const WanArrival& arrival) {
  const TimePoint time = arrival.gateway_exit_time;
  const esp::Header header = esp::parse_header(arrival.payload).value();
  const checker::Incident incident{time, config_.id, Direction::outbound};
  EspEndpoint::ChildSa* const child = esp_.find_child(header.spi);
  if (child == nullptr) {
    if (get_tunnel_of_spi(header.spi) == config_.id) {
      ++environment_.statistics.uninstalled_spi_count;
    } else {
      environment_.findings.misdeliveries.add_incident(incident);
    }
    return;
  }
  const esp::Transform& transform = child->receive_transform;
  const std::uint64_t sequence_number =
      transform.uses_esn() ? child->replay_filter.infer_extended_number(header.low_sequence_number)
                           : header.low_sequence_number;
  const auto packet = transform.decrypt_in_place(sequence_number, arrival.payload);
  if (!packet && packet.error() != esp::DecryptError::dummy_packet) {
    if (!environment_.allows_unknown_keys)
      environment_.findings.misdeliveries.add_incident(incident);
    return;
  }
  // A CBC IV is a permutation of a counter, so it repeats exactly if the counter does. IVs that
  // were made otherwise may be predictable: they all map to zero, and so count as reused.
  const std::uint64_t iv = transform.recover_iv(arrival.payload).value_or(0);
  checker_.record_esp_packet(child->receive_key_id, sequence_number, iv, time);
  child->last_received_number = sequence_number;
  if (!packet) return;
  if (bgp_ && bgp_->is_addressed(packet->bytes)) {
    if (!arrival.outcome.is_lost && arrival.is_port_mapped && child->is_installed &&
        child->replay_filter.accept_number(sequence_number)) {
      bgp_->handle_packet(current_time, packet->bytes);
      run_bgp_step(current_time);
    }
    return;
  }
  if (expects_flood_ && is_flood_packet(packet->bytes)) {
    if (child->replay_filter.accept_number(sequence_number))
      ++environment_.statistics.delivered_flood_count;
    return;
  }
  if (const auto index = checker_.verify_packet(Direction::outbound, packet->bytes, time)) {
    filter_packet(arrival, *child, sequence_number, *index);
  }
}

// Decides whether the real device would have accepted a verified packet.
void SimulatedTunnel::filter_packet(const WanArrival& arrival, EspEndpoint::ChildSa& child,
                                    std::uint64_t sequence_number, std::uint64_t index) {
  if (arrival.outcome.is_lost || arrival.outcome.is_reordered) checker_.exempt_packet(index);
  if (arrival.outcome.is_lost) return;
  GeneratorStatistics& statistics = environment_.statistics;
  if (!arrival.is_port_mapped) {
    ++statistics.unmapped_port_count;
  } else if (!child.is_installed) {
    ++statistics.uninstalled_spi_count;
  } else if (child.replay_filter.accept_number(sequence_number)) {
    checker_.record_delivery(Direction::outbound, index, arrival.gateway_exit_time);
  } else if (!arrival.outcome.is_reordered) {
    ++statistics.window_rejection_count;
  }
}

}  // namespace ipsecgw::peer
