#include "data_plane/node/packet_path/packet_path.h"

#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace {

// A packet takes about as long as a load from memory, and the keys of more packets than this would
// exceed the number of cache misses that a core keeps in flight.
constexpr std::size_t prefetch_distance = 2;

bool is_same_run(const Packet& previous_packet, const Packet& packet) {
  return packet.tunnel_index == previous_packet.tunnel_index &&
         packet.is_esp == previous_packet.is_esp;
}

void prefetch_sa(const HostedTunnel& tunnel, const Packet& packet) {
  if (tunnel.sas.is_empty()) return;
  __builtin_prefetch(tunnel.meters.tenant.get());
  if (!packet.is_esp) {
    tunnel.sas.get_children().front().sa->prefetch_outbound();
  } else if (const InstalledSa* sa =
                 tunnel.sas.find_inbound_sa(esp::parse_header(packet.bytes)->spi)) {
    sa->prefetch_inbound();
  }
}

}  // namespace

PacketPath::~PacketPath() {
  context_.counters.drops.count_drop(
      DropReason::owner_failed, context_.queues.get_packet_count() + delivery_.get_packet_count());
}

void PacketPath::process_packets(std::span<Packet> packets, TimePoint current_time) {
  context_.current_time = current_time;
  context_.path_mtus.advance_time(current_time);
  records_.update_generation();
  while (!packets.empty()) {
    const std::span vector = packets.first(std::min(packets.size(), max_vector_size));
    packets = packets.subspan(vector.size());
    if (uses_fast_path_) {
      run_fast_path(vector);
    } else {
      for (Packet& packet : vector) {
        packet.arrival_time = enforcer_.take_arrival_time();
        exceptions_.push_back(&packet);
      }
    }
    run_stages();
    finish_cbc_packets();
  }
}

void PacketPath::run_fast_path(std::span<Packet> packets) {
  std::array<VectorEntry, max_vector_size> inbound;
  std::array<VectorEntry, max_vector_size> outbound;
  std::size_t inbound_count = 0;
  std::size_t outbound_count = 0;
  // The direction is unpredictable, so this loop has no branch.
  for (Packet& packet : packets) {
    const auto is_esp = static_cast<std::size_t>(packet.is_esp);
    packet.arrival_time = enforcer_.take_arrival_time();
    tunnels_.prefetch_cached_sa(packet.tunnel_index);
    inbound[inbound_count].packet = outbound[outbound_count].packet = &packet;
    inbound_count += is_esp;
    outbound_count += 1 - is_esp;
  }
  fast_decryption_.process_packets(std::span(inbound).first(inbound_count), exceptions_);
  run_stages();
  fast_encryption_.process_packets(std::span(outbound).first(outbound_count), exceptions_);
}

void PacketPath::run_stages() {
  if (exceptions_.empty()) return;
  classify_packets();
  exceptions_.clear();
  // Each step loads one packet's tunnel, an earlier one's SA, and processes a still earlier one.
  for (std::size_t step = 0; step < batch_.size() + 2 * prefetch_distance; ++step) {
    if (step < batch_.size() && batch_[step].starts_run) batch_[step].tunnel->prefetch_state();
    if (const std::size_t index = step - prefetch_distance; index < batch_.size()) {
      prefetch_bytes(batch_[index].packet->bytes, max_packet_prefetch_size);
      if (batch_[index].starts_run) prefetch_sa(*batch_[index].tunnel, *batch_[index].packet);
    }
    if (step < 2 * prefetch_distance) continue;
    const auto [packet, tunnel, starts_run] = batch_[step - 2 * prefetch_distance];
    admit_packet(*tunnel, *packet);
    if (decryption_.is_full()) finish_cbc_packets();
  }
}

void PacketPath::classify_packets() {
  for (std::optional<TunnelIndex> previous_index; Packet* const exception : exceptions_) {
    Packet& packet = *exception;
    const std::optional<esp::Header> header = esp::parse_header(packet.bytes);
    if (packet.is_esp && header) packet.tunnel_index = get_tunnel_index(header->spi);
    if (std::exchange(previous_index, packet.tunnel_index) != packet.tunnel_index) {
      tunnels_.prefetch_lookup(packet.tunnel_index);
    }
  }
  batch_.clear();
  for (Packet* const exception : exceptions_) {
    Packet& packet = *exception;
    if (packet.is_esp && packet.bytes.size() < esp::Header::size) {
      context_.counters.drops.count_drop(DropReason::malformed_esp);
    } else if (!batch_.empty() && is_same_run(*batch_.back().packet, packet)) {
      batch_.push_back({&packet, batch_.back().tunnel, /*starts_run=*/false});
    } else if (HostedTunnel* tunnel = tunnels_.find_tunnel(packet.tunnel_index)) {
      batch_.push_back({&packet, tunnel, /*starts_run=*/true});
    } else {
      context_.counters.drops.count_drop(DropReason::unknown_tunnel);
    }
  }
}

void PacketPath::admit_packet(HostedTunnel& tunnel, Packet& packet) {
  if (!is_of_network(packet, tunnel.settings.network_uid, tunnel.settings.vni)) {
    return context_.counters.drops.count_drop(DropReason::vni_mismatch);
  }
  if (!packet.is_esp && !is_from_vtep(tunnel, packet)) {
    return context_.counters.drops.count_drop(DropReason::unknown_vtep);
  }
  if (!accounting_.admit_packet(tunnel, packet)) return;
  if (context_.queues.has_backlog(tunnel.index)) [[unlikely]] {
    context_.queues.append_to_backlog(tunnel.index, packet);
    return accounting_.charge_result(tunnel, packet, StageContext::get_waiting_result(packet));
  }
  accounting_.charge_result(tunnel, packet, dispatch_packet(tunnel, packet));
}

// A tenant packet was charged when it arrived. ESP is charged now that it can be authenticated.
void PacketPath::readmit_packets(TunnelIndex index, std::span<const Packet> packets) {
  HostedTunnel& tunnel = *tunnels_.find_tunnel(index);
  for (Packet packet : packets) {
    const PacketResult result = dispatch_packet(tunnel, packet);
    if (packet.is_esp) {
      accounting_.charge_result(tunnel, packet, result);
    } else if (!result) {
      context_.count_drop(tunnel, result.error());
    }
    if (decryption_.is_full()) finish_cbc_packets();
  }
  finish_cbc_packets();
}

PacketResult PacketPath::dispatch_packet(HostedTunnel& tunnel, Packet& packet) {
  if (packet.bytes.size() > max_worker_packet_size) {
    return make_unexpected(DropReason::packet_too_large);
  }
  if (!tunnel.is_forwarding()) [[unlikely]] {
    return tunnel.is_acquiring() ? pause_packet(tunnel, packet)
                                 : return_late_packet(tunnel, packet);
  }
  if (!tunnel.egress.select_frontend()) return make_unexpected(DropReason::no_frontend);
  return packet.is_esp ? decryption_.decrypt_packet(tunnel, packet)
                       : encryption_.encrypt_packet(tunnel, packet);
}

PacketResult PacketPath::pause_packet(HostedTunnel& tunnel, const Packet& packet) {
  const bool is_first = !packet.is_generated && !context_.queues.has_frontend_packets(tunnel.index);
  const PacketResult result = context_.hold_packet(tunnel, packet);
  if (result && is_first) paused_tunnels_.push_back(tunnel.index);
  return result;
}

PacketResult PacketPath::return_late_packet(const HostedTunnel& tunnel, const Packet& packet) {
  if (packet.is_forwarded) return make_unexpected(DropReason::tunnel_released);
  // If every end marker was lost, the ingress has probably switched since it sent this packet.
  const std::span<const FrontendId> switched_frontends = tunnel.drain.get_switched_frontends();
  RETURN_IF_ERROR(context_.output.return_packet(
      switched_frontends.empty() ? packet.ingress : switched_frontends[0], packet));
  context_.counters.forwarded_packets.increment();
  return 0;
}

PacketOutput::FlushResult PacketPath::flush_output() {
  PacketOutput::FlushResult result = delivery_.flush_output();
  fast_encryption_.free_copies();
  return result;
}

void PacketPath::finish_cbc_packets() {
  if (context_.cbc_jobs.empty()) return;
  CbcHmacKey::run_jobs(context_.cbc_jobs);
  context_.cbc_jobs.clear();
  decryption_.finish_deferred_packets(
      std::bind_front(&PacketAccounting::charge_result, &accounting_));
}

void PacketPath::resume_packets(TunnelIndex index) {
  context_.queues.resume_queue(index, std::bind_front(&PacketPath::readmit_packets, this));
}

void PacketPath::resume_unless_acquiring(TunnelIndex index) {
  const HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel != nullptr && !tunnel->is_acquiring()) resume_packets(index);
}

void PacketPath::handle_commit() {
  while (const auto index = encryption_.pop_unblocked_tunnel()) resume_unless_acquiring(*index);
  while (const auto reply = decryption_.pop_committed_reply()) {
    HostedTunnel* tunnel = tunnels_.find_tunnel(reply->tunnel_index);
    if (tunnel == nullptr || tunnel->ownership.get_acquired_epoch() != reply->epoch) continue;
    if (reply->kind == ReplyKind::shard) {
      proto::HostPacket& packet = host_packets_.emplace_back();
      packet.set_tunnel_index(tunnel->index);
      packet.set_tunnel_uid(tunnel->uid);
      packet.set_ip_packet(copy_to_string(reply->bytes));
      packet.set_controller_unix_milliseconds(
          tunnel->bgp_responder.get_controller_unix_milliseconds());
    } else {
      send_generated_packet(*tunnel, reply->bytes, reply->kind == ReplyKind::bgp_echo);
    }
  }
}

void PacketPath::send_host_packet(const proto::HostPacket& packet, TimePoint current_time) {
  HostedTunnel* tunnel = tunnels_.find_tunnel(packet.tunnel_index());
  if (tunnel == nullptr || tunnel->uid != packet.tunnel_uid()) {
    return context_.counters.drops.count_drop(DropReason::unknown_tunnel);
  }
  context_.current_time = current_time;
  tunnel->bgp_responder.record_controller_packet(packet.controller_unix_milliseconds());
  send_generated_packet(*tunnel, as_byte_span(packet.ip_packet()), /*is_bgp=*/true);
}

void PacketPath::send_generated_packet(HostedTunnel& tunnel, ByteSpan bytes, bool is_bgp) {
  if (!tunnel.egress.select_frontend()) return context_.count_drop(tunnel, DropReason::no_frontend);
  Packet packet = make_generated_packet(tunnel, bytes);
  packet.is_bgp = is_bgp;
  readmit_packets(tunnel.index, {&packet, 1});
}

void PacketPath::finish_egress_switch(TunnelIndex index) {
  if (egress_switches_.finish_switch(index)) resume_unless_acquiring(index);
}

void PacketPath::run_timers(TimePoint current_time) {
  context_.queues.drain_backlogs(current_time, std::bind_front(&PacketPath::readmit_packets, this));
  for (const TunnelIndex index : egress_switches_.take_expired_switches(current_time)) {
    resume_unless_acquiring(index);
  }
}

void PacketPath::drop_waiting_packets(HostedTunnel& tunnel) {
  context_.count_drop(tunnel, DropReason::tunnel_released,
                      context_.queues.erase_queue(tunnel.index));
  std::erase(paused_tunnels_, tunnel.index);
}

void PacketPath::write_barrier(HostedTunnel& tunnel) {
  if (!tunnel.egress.select_frontend()) return;
  delivery_.add_barrier(
      tunnel.egress.get_egress(),
      {tunnel.index, tunnel.ownership.get_acquired_epoch(), tunnel.settings.allows_transit});
  context_.ledger.expedite_round();
}

}  // namespace ipsecgw
