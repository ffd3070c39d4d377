#include "data_plane/node/packet_path.h"

#include "data_plane/rate_control/overload_feedback.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/prefetch.h"
#include "shared/packet/tcp_header.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// A packet takes about as long as a load from memory, and the keys of more packets than this would
// exceed the number of cache misses that a core keeps in flight.
constexpr std::size_t prefetch_distance = 2;

constexpr Duration egress_switch_timeout = 100ms;

void prefetch_lookups(const TunnelTable& tunnels, std::span<const ReceivedRecord> records) {
  for (const ReceivedRecord& record : records) {
    const std::optional<esp::Header> header = esp::parse_header(record.payload);
    const bool is_esp = record.type == LinkRecordType::esp_packet && header;
    tunnels.prefetch_lookup(is_esp ? get_tunnel_index(header->spi) : record.tunnel_index);
  }
}

void prefetch_sa(const HostedTunnel& tunnel, const ReceivedRecord& record) {
  if (tunnel.children.empty()) return;
  __builtin_prefetch(tunnel.meters.tenant.get());
  if (record.type == LinkRecordType::tenant_packet) {
    tunnel.children.front().sa->prefetch_outbound();
  } else if (const InstalledSa* sa =
                 tunnel.find_inbound_sa(esp::parse_header(record.payload)->spi)) {
    sa->prefetch_inbound();
  }
}

// Returns whether an inbound packet that is dropped for reason could be sent without the keys.
bool is_unauthenticated(DropReason reason) {
  return reason == DropReason::authentication_failed || reason == DropReason::replayed ||
         reason == DropReason::unknown_spi || reason == DropReason::malformed_esp;
}

// Returns whether an inbound packet that is dropped for reason has proved to be the peer's.
bool is_authenticated(DropReason reason) {
  return reason == DropReason::selector_mismatch || reason == DropReason::no_route ||
         reason == DropReason::dummy_packet || reason == DropReason::malformed_ip_packet ||
         reason == DropReason::above_tunnel_mtu || reason == DropReason::hop_limit_exceeded ||
         reason == DropReason::congestion_without_ecn;
}

// Whether routers may fragment the outer packet, which copies DF (RFC 4301, section 8.1). An IPv6
// host cannot be asked to send less than min_ipv6_mtu.
bool allows_outer_fragmentation(ByteSpan packet) {
  if (!is_ipv4_packet(packet)) return packet.size() <= min_ipv6_mtu;
  const auto fragment_field = read_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset]);
  return (fragment_field & ipv4_dont_fragment_flag) == 0;
}

}  // namespace

PacketPath::~PacketPath() {
  counters_.drops.count_drop(DropReason::owner_failed,
                             waiting_packet_count_ + delivery_queue_.get_record_count());
}

void PacketPath::process_packets(std::span<const ReceivedRecord> records, TimePoint current_time) {
  current_time_ = current_time;
  path_mtus_.advance_time(current_time);
  batch_.clear();
  prefetch_lookups(tunnels_, records);
  for (const ReceivedRecord& record : records) classify_packet(record);
  for (std::size_t index = 0; index < batch_.size() + prefetch_distance; ++index) {
    if (index < batch_.size()) prefetch_sa(*batch_[index].tunnel, *batch_[index].record);
    if (index < prefetch_distance) continue;
    const ClassifiedPacket& packet = batch_[index - prefetch_distance];
    process_packet(*packet.tunnel, *packet.record);
    if (unverified_count_ == max_unverified_count) finish_cbc_packets(/*charges_tunnels=*/true);
  }
  finish_cbc_packets(/*charges_tunnels=*/true);
  delivery_queue_.close_batch(ledger_.get_required_round());
}

void PacketPath::classify_packet(const ReceivedRecord& record) {
  TunnelIndex index = record.tunnel_index;
  if (record.type == LinkRecordType::esp_packet) {
    const std::optional<esp::Header> header = esp::parse_header(record.payload);
    if (!header) return counters_.drops.count_drop(DropReason::malformed_esp);
    index = get_tunnel_index(header->spi);
  } else if (record.type != LinkRecordType::tenant_packet) {
    if (record.type == LinkRecordType::probe_response) path_mtus_.add_reports(record.payload);
    return;
  }
  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel == nullptr) return counters_.drops.count_drop(DropReason::unknown_tunnel);
  prefetch_range(tunnel, &tunnel->drain);
  prefetch_range(&tunnel->meters, &tunnel->meters.classes);
  batch_.push_back({&record, tunnel});
}

void PacketPath::process_packet(HostedTunnel& tunnel, const ReceivedRecord& record) {
  const proto::TrafficClass traffic_class = get_traffic_class(record, tunnel.get_peer_address());
  if (enforcer_.is_overloaded()) [[unlikely]] {
    enforcer_.set_packet_path(tunnel.meters.classes[traffic_class], record.sender,
                              tunnel.egress.select_frontend().value_or(record.sender));
  }
  const auto admission =
      enforcer_.admit_packet(tunnel.meters, traffic_class, record.payload.size());
  if (!admission) return count_drop(tunnel, admission.error());
  charge_result(tunnel, record, traffic_class,
                has_backlog(tunnel)
                    ? enqueue_packet(tunnel, backlogs_[tunnel.index].packets, record)
                    : dispatch_packet(tunnel, record));
}

void PacketPath::finish_cbc_packets(bool charges_tunnels) {
  if (cbc_jobs_.empty()) return;
  CbcHmacKey::run_jobs(cbc_jobs_);
  cbc_jobs_.clear();
  for (const auto& [record, tunnel, egress, icv] :
       std::span(unverified_packets_).first(std::exchange(unverified_count_, 0))) {
    const proto::TrafficClass traffic_class = get_traffic_class(record, tunnel->get_peer_address());
    const Result result = decrypt_packet(*tunnel, record, egress, &icv);
    if (charges_tunnels) {
      charge_result(*tunnel, record, traffic_class, result);
    } else if (!result) {
      count_drop(*tunnel, result.error());
    }
  }
  // An ICMP error about one of those packets is plaintext until its own job has run.
  finish_cbc_packets(charges_tunnels);
}

void PacketPath::count_drop(HostedTunnel& tunnel, DropReason reason, std::size_t packet_count) {
  counters_.drops.count_drop(reason, packet_count);
  // A tenant must not see another tenant's packets in its totals.
  if (reason != DropReason::vni_mismatch) tunnel.drop_counts.count_drop(reason, packet_count);
}

inline void PacketPath::charge_result(HostedTunnel& tunnel, const ReceivedRecord& record,
                                      proto::TrafficClass traffic_class, const Result& result) {
  if (!result) [[unlikely]] {
    count_drop(tunnel, result.error());
    if (result.error() == DropReason::vni_mismatch) return;  // It is another tenant's packet.
    if (is_unauthenticated(result.error()))
      return enforcer_.charge_failure(tunnel.meters, traffic_class, record.payload.size());
    // A flood that the tunnel's own ends cause is charged although it is not delivered. ESP that
    // was dropped before its decryption is not known to be theirs.
    if (record.type == LinkRecordType::esp_packet && !is_authenticated(result.error())) return;
  }
  const std::size_t size = result.value_or(record.payload.size());
  if (size != 0) enforcer_.charge_packet(tunnel.meters, traffic_class, size);
}

PacketPath::Result PacketPath::dispatch_packet(HostedTunnel& tunnel, const ReceivedRecord& record) {
  const bool is_inbound = record.type == LinkRecordType::esp_packet;
  // A front end with a stale table may name the index of another tenant's tunnel.
  if (!is_inbound && record.vni != tunnel.vni) return make_unexpected(DropReason::vni_mismatch);
  if (!tunnel.is_forwarding()) [[unlikely]] {
    return tunnel.is_acquiring() ? buffer_packet(tunnel, record)
                                 : forward_late_packet(tunnel, record);
  }
  if (record.payload.size() > max_steered_packet_size) {
    return make_unexpected(DropReason::packet_too_large);
  }
  const std::optional<LinkMemberId> egress = tunnel.egress.select_frontend();
  if (!egress) return make_unexpected(DropReason::no_frontend);
  return is_inbound ? decrypt_packet(tunnel, record, *egress)
                    : encrypt_packet(tunnel, record, *egress);
}

PacketPath::Result PacketPath::decrypt_packet(HostedTunnel& tunnel, const ReceivedRecord& record,
                                              LinkMemberId egress, const esp::ExpectedIcv* icv) {
  const esp::Header header = *esp::parse_header(record.payload);
  InstalledSa* sa = tunnel.find_inbound_sa(header.spi);
  if (sa == nullptr) {
    const bool is_pending = std::ranges::count(tunnel.pending_inbound_spis, header.spi) != 0;
    return is_pending ? buffer_packet(tunnel, record) : make_unexpected(DropReason::unknown_spi);
  }
  if (delivery_queue_.is_full()) return make_unexpected(DropReason::ledger_backlog_full);
  if (sa->uses_cbc() && icv == nullptr) [[unlikely]] {
    UnverifiedPacket& packet = unverified_packets_.at(unverified_count_);
    if (sa->queue_icv(header, record.payload, packet.icv, cbc_jobs_)) {
      packet.record = record;
      packet.tunnel = &tunnel;
      packet.egress = egress;
      ++unverified_count_;
      return {};
    }
  }

  PacketBuffer& held_records = delivery_queue_.get_open_batch();
  const MutableByteSpan datagram =
      held_records.reserve_payload(vxlan_headers_size + record.payload.size());
  ASSIGN_OR_RETURN(const esp::InnerPacket inner_packet,
                   sa->decrypt_packet(header, record.payload, record.endpoint,
                                      datagram.subspan(vxlan_headers_size), icv, ledger_));
  tunnel.has_received = true;
  const auto& [packet, info] = inner_packet;
  if (!tunnel.routes.is_source_allowed(info.source, get_tunnel_index(header.spi))) {
    return make_unexpected(DropReason::selector_mismatch);
  }
  RETURN_IF_ERROR(decapsulate_ecn(packet, record.ds_field));
  if (is_tcp_syn(packet, info)) [[unlikely]] {
    clamp_tcp_mss(packet, info, path_mtus_.get_tcp_mtu(tunnel, *sa));
  }
  if (get_hop_limit(packet) <= 1 || packet.size() > tunnel.mtu.configured_mtu) [[unlikely]] {
    if (const auto result = enforce_inbound_limits(tunnel, inner_packet, egress)) return *result;
  }
  decrement_hop_limit(packet);
  RETURN_IF_ERROR(commit_delivery(tunnel, datagram.first(vxlan_headers_size + packet.size()),
                                  info.destination, egress));
  counters_.inbound.count_packet(packet.size());
  tunnel.inbound_count.count_packet(packet.size());
  return packet.size();
}

Expected<void, DropReason> PacketPath::commit_delivery(const HostedTunnel& tunnel,
                                                       MutableByteSpan datagram,
                                                       const IpAddress& destination,
                                                       LinkMemberId egress) {
  const NextHop* next_hop = tunnel.routes.find_next_hop(destination);
  if (next_hop == nullptr) return make_unexpected(DropReason::no_route);
  write_vxlan_headers(datagram, {.vni = tunnel.vni,
                                 .destination_mac = next_hop->router_mac,
                                 .source_mac = tunnel.gateway_mac,
                                 .ether_type = get_ether_type(destination.get_family())});
  const ByteSpan packet = datagram.subspan(vxlan_headers_size);
  // A tenant's DSCP must not select a class of the provider's network.
  const auto ecn = static_cast<std::uint8_t>(get_ds_field(packet) & ecn_mask);
  delivery_queue_.get_open_batch().commit_record(
      egress,
      {.type = LinkRecordType::vtep_datagram,
       .endpoint = next_hop->vtep,
       .ds_field = ecn,
       .allows_fragmentation = allows_outer_fragmentation(packet)},
      datagram.size());
  return {};
}

PacketPath::Result PacketPath::encrypt_packet(HostedTunnel& tunnel, const ReceivedRecord& record,
                                              LinkMemberId egress) {
  if (is_switching_egress(tunnel)) return buffer_packet(tunnel, record);
  ASSIGN_OR_RETURN(const IpPacketInfo info, parse_ip_packet(record.payload));
  InstalledSa* sa = tunnel.find_outbound_sa(info);
  if (sa == nullptr) [[unlikely]] {
    const auto reply = parse_reversed_quote(record.payload, info);
    if (reply) sa = tunnel.find_outbound_sa(*reply);
  }
  if (sa == nullptr) {
    return make_unexpected(tunnel.children.empty() ? DropReason::tunnel_down
                                                   : DropReason::selector_mismatch);
  }
  const MutableByteSpan packet = record.payload.first(info.total_size);
  if (get_hop_limit(packet) <= 1 || packet.size() > path_mtus_.get_outbound_mtu(tunnel, *sa))
      [[unlikely]] {
    if (const auto result = enforce_outbound_limits(tunnel, *sa, record, info, egress)) {
      return *result;
    }
  }
  switch (sa->prepare_outbound(ledger_)) {
    case OutboundState::ready:
      break;
    case OutboundState::awaiting_commit:
      reservation_waiters_.add_waiter(sa->get_reservation_round(), tunnel.index);
      return buffer_packet(tunnel, record);
    case OutboundState::exhausted:
      return make_unexpected(DropReason::sequence_range_exhausted);
  }

  // A packet that waits is processed again, so it changes only from here on.
  decrement_hop_limit(packet);
  if (is_tcp_syn(packet, info)) [[unlikely]] {
    clamp_tcp_mss(packet, info, path_mtus_.get_tcp_mtu(tunnel, *sa));
  }
  const std::size_t esp_size = sa->get_esp_size(info.total_size);
  // Without a controller and the store nothing can verify a new address, so its limit is suspended.
  const bool can_verify_peer = tunnel.unanswered_report_count <= 1;
  const LinkRecord datagram{
      .type = LinkRecordType::peer_datagram,
      .endpoint = can_verify_peer ? sa->select_destination(esp_size) : sa->get_peer(),
      .ds_field = get_ds_field(packet),
      .allows_fragmentation = allows_outer_fragmentation(packet)};
  sa->encrypt_packet(packet, link_.reserve_record(egress, datagram, esp_size), cbc_jobs_);
  tunnel.has_sent = true;
  counters_.outbound.count_packet(info.total_size);
  tunnel.outbound_count.count_packet(info.total_size);
  return info.total_size;
}

PacketPath::Result PacketPath::forward_late_packet(const HostedTunnel& tunnel,
                                                   const ReceivedRecord& record) {
  if (record.is_forwarded) return make_unexpected(DropReason::tunnel_released);
  // If every end marker was lost, the sender has probably switched since it sent this packet.
  const std::span<const LinkMemberId> switched_frontends = tunnel.drain.get_switched_frontends();
  const LinkMemberId frontend = switched_frontends.empty() ? record.sender : switched_frontends[0];
  if (!link_.has_member(frontend)) return make_unexpected(DropReason::no_frontend);
  LinkRecord late_record = record;
  late_record.is_forwarded = true;
  link_.write_record(frontend, late_record, record.payload);
  counters_.forwarded_packets.increment();
  return {};
}

bool PacketPath::is_switching_egress(HostedTunnel& tunnel) {
  const std::optional<LinkMemberId> previous = tunnel.egress.take_previous_frontend();
  if (previous && link_.has_member(*previous)) [[unlikely]] {
    link_.write_record(*previous, {.type = LinkRecordType::echo_request,
                                   .tunnel_index = tunnel.index,
                                   .epoch = egress_switch_epoch});
    switching_tunnels_.insert(tunnel.index);
  }
  return !switching_tunnels_.empty() && switching_tunnels_.contains(tunnel.index);
}

void PacketPath::finish_egress_switch(TunnelIndex index) {
  if (switching_tunnels_.erase(index) == 0) return;
  switch_deadline_ = TimePoint::max();  // The timeout restarts for the others.
  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel != nullptr && tunnel->is_forwarding()) resume_packets(*tunnel);
}

TimePoint PacketPath::expire_egress_switches(TimePoint current_time) {
  if (current_time >= switch_deadline_) {
    while (!switching_tunnels_.empty()) finish_egress_switch(*switching_tunnels_.begin());
  } else if (!switching_tunnels_.empty()) {
    switch_deadline_ = std::min(switch_deadline_, current_time + egress_switch_timeout);
  }
  return switch_deadline_;
}

void PacketPath::handle_commit() {
  while (const auto index = reservation_waiters_.pop_waiter(ledger_.get_committed_round())) {
    HostedTunnel* tunnel = tunnels_.find_tunnel(*index);
    if (tunnel != nullptr && !tunnel->is_acquiring()) resume_packets(*tunnel);
  }
  delivery_queue_.deliver_records(ledger_.get_committed_round(), link_, counters_.drops);
}

void PacketPath::send_echo_request(HostedTunnel& tunnel) {
  const std::optional<LinkMemberId> egress = tunnel.egress.select_frontend();
  if (!egress) return;
  const LinkRecord request{.type = LinkRecordType::echo_request,
                           .tunnel_index = tunnel.index,
                           .epoch = tunnel.ownership.get_acquired_epoch()};
  delivery_queue_.get_open_batch().commit_record(*egress, request, /*payload_size=*/0);
  delivery_queue_.close_batch(ledger_.get_required_round());
  ledger_.expedite_round();
}

}  // namespace ipsecgw
