#include "data_plane/node/packet_path/fast_decryption.h"

#include "shared/packet/copy_bytes.h"

namespace ipsecgw {

void FastDecryption::find_sas(PacketVector entries) {
  for (auto& [packet, newest_sa] : entries) {
    const std::optional<esp::Header> header = esp::parse_header(packet->bytes);
    newest_sa = header ? records_.find_newest_sa(get_tunnel_index(header->spi)) : nullptr;
    if (newest_sa == nullptr) [[unlikely]]
      continue;
    newest_sa->prefetch_inbound_record(header->low_sequence_number);
  }
}

void FastDecryption::update_records(PacketVector entries) {
  for (const auto& [packet, newest_sa] : entries) {
    if (newest_sa == nullptr || !records_.update_inbound_record(*newest_sa)) [[unlikely]]
      continue;
    const HostedTunnel& tunnel = *newest_sa->inbound_record.tunnel;
    tunnel.prefetch_counters();
    __builtin_prefetch(newest_sa->inbound_record.tenant);
    if (context_.frame_port == nullptr) tunnel.prefetch_state();
    newest_sa->prefetch_ledger_entry(context_.ledger);
  }
}

inline InstalledSa* FastDecryption::select_sa(const VectorEntry& entry) {
  InstalledSa* sa = entry.newest_sa;
  const Packet& packet = *entry.packet;
  if (sa == nullptr || !records_.is_current(sa->inbound_record) ||
      !is_of_network(packet, sa->inbound_record.network_uid, /*vni=*/0)) [[unlikely]] {
    return nullptr;
  }
  const auto spi = read_big_endian<Spi>(packet.bytes.data());
  if (spi != sa->get_inbound_transform().get_spi()) [[unlikely]] {
    sa = sa->inbound_record.tunnel->sas.find_inbound_sa(spi);
    if (sa == nullptr || !records_.update_inbound_record(*sa)) return nullptr;
  }
  const bool has_valid_size = packet.bytes.size() <= max_worker_packet_size &&
                              sa->get_inbound_transform().has_valid_size(packet.bytes);
  return has_valid_size ? sa : nullptr;
}

std::span<const FastDecryption::AdmittedPacket> FastDecryption::admit_packets(
    PacketVector entries, std::size_t begin_index, std::size_t end_index,
    std::vector<Packet*>& exceptions) {
  const bool is_delivery_full = delivery_.is_full();
  const bool can_hold_buffers = delivery_.can_hold_buffers(end_index - begin_index);
  std::size_t count = 0;
  for (std::size_t index = begin_index; index < end_index; ++index) {
    const VectorEntry& entry = entries[index];
    Packet& packet = *entry.packet;
    InstalledSa* sa = is_delivery_full ? nullptr : select_sa(entry);
    if (sa == nullptr) [[unlikely]] {
      if (entry.newest_sa != nullptr) entry.newest_sa->inbound_record.generation = 0;
      exceptions.push_back(&packet);
      continue;
    }
    HostedTunnel& tunnel = *sa->inbound_record.tunnel;
    if (!accounting_.admit_packet(tunnel, packet)) continue;
    const esp::SequenceNumber number = sa->infer_number(*esp::parse_header(packet.bytes));
    if (sa->is_replay(number)) [[unlikely]] {
      accounting_.charge_result(tunnel, packet, make_unexpected(DropReason::replayed));
      continue;
    }
    AdmittedPacket& admitted = admitted_packets_[count++];
    admitted.packet = &packet;
    admitted.sa = sa;
    admitted.number = number;
    const esp::Transform& transform = sa->get_inbound_transform();
    std::uint8_t* output = nullptr;
    if (packet.buffer_handle != nullptr && can_hold_buffers) {
      admitted.memory = Memory::own_buffer;
      output = get_writable_bytes(packet) + transform.get_payload_offset();
    } else if (packet.buffer_handle == nullptr && is_in_run(entries, index)) {
      admitted.memory = Memory::run;
      continue;
    } else {
      admitted.memory = Memory::allocation;
      output = delivery_.allocate_packet(packet.bytes.size()).data();
    }
    admitted.job = &jobs_.add_job();
    transform.prepare_decryption(number, packet.bytes, output, *admitted.job);
  }
  return std::span(admitted_packets_).first(count);
}

[[gnu::always_inline]] inline bool FastDecryption::deliver_frame(
    const AdmittedPacket& admitted, const FrameTemplate& frame_template, MutableByteSpan packet,
    std::uint16_t flow_hash) {
  const MutableByteSpan datagram(packet.data() - vxlan_headers_size,
                                 vxlan_headers_size + packet.size());
  if (admitted.memory == Memory::run || !frame_template.can_carry(datagram.size())) return false;
  FrameBuffer* buffer = admitted.memory == Memory::own_buffer
                            ? std::exchange(*admitted.packet->buffer_handle, nullptr)
                            : nullptr;
  frame_template.write_frame(
      datagram, {.ds_field = get_underlay_ds_field(packet), .source_port_bits = flow_hash},
      delivery_.add_frame(buffer));
  return true;
}

[[gnu::always_inline]] inline void FastDecryption::finish_packet(const AdmittedPacket& admitted,
                                                                 const esp::AeadJob& job) {
  Packet& packet = *admitted.packet;
  InstalledSa& sa = *admitted.sa;
  const InboundRecord& record = sa.inbound_record;
  HostedTunnel& tunnel = *record.tunnel;
  accounting_.resume_packet(packet);
  if (!job.is_authentic || !sa.accept_packet(admitted.number, packet.bytes.size(), packet.source,
                                             context_.ledger)) [[unlikely]] {
    const DropReason reason =
        sa.is_replay(admitted.number) ? DropReason::replayed : DropReason::authentication_failed;
    return accounting_.charge_result(tunnel, packet, make_unexpected(reason));
  }
  const MutableByteSpan plaintext(job.output, job.size);
  const auto plain = PlainIpv4Packet::parse(esp::find_ipv4_payload(plaintext));
  if (!plain || !record.covers_packet(*plain) || plain->get_size() > record.max_inner_size ||
      !can_decrement_hop_limit(plaintext) || can_change_inner_ecn(packet.outer_ds_field & ecn_mask))
      [[unlikely]] {
    return finish_uncovered_packet(admitted, plaintext);
  }
  const MutableByteSpan bytes = plaintext.first(plain->get_size());
  sa.set_received_flag();
  if (const auto result = stage_.check_peak_rates(tunnel, packet, bytes); !result) [[unlikely]] {
    return accounting_.charge_result(tunnel, packet, make_unexpected(result.error()));
  }
  const std::uint16_t flow_hash =
      hash_inner_flow(plain->get_source(), plain->get_destination(), plain->get_ports());
  decrement_hop_limit(bytes);
  std::memcpy(bytes.data() - vxlan_headers_size, record.vxlan_headers.data(), vxlan_headers_size);
  if (!deliver_frame(admitted, record.frame_template, bytes, flow_hash)) {
    deliver_datagram(admitted, {record.next_hop, flow_hash}, bytes);
  }
  stage_.count_packet(tunnel, bytes.size());
  accounting_.charge_packet(tunnel, packet, bytes.size());
}

[[gnu::noinline]] void FastDecryption::finish_run_packet(const AdmittedPacket& admitted) {
  const ByteSpan bytes = admitted.packet->bytes;
  const esp::Transform& transform = admitted.sa->get_inbound_transform();
  esp::AeadJob job;
  transform.prepare_decryption(
      admitted.number, bytes,
      delivery_.reserve_packet(*admitted.sa->inbound_record.tunnel, bytes.size()).data(), job);
  transform.run_decryption(job);
  finish_packet(admitted, job);
}

[[gnu::noinline]] void FastDecryption::finish_uncovered_packet(const AdmittedPacket& admitted,
                                                               MutableByteSpan plaintext) {
  HostedTunnel& tunnel = *admitted.sa->inbound_record.tunnel;
  const auto deliver_packet = [&](const esp::InnerPacket& inner,
                                  const DeliveryStage::Route& route) {
    write_vxlan_headers(
        {inner.bytes.data() - vxlan_headers_size, vxlan_headers_size},
        make_vxlan_headers(tunnel, *route.next_hop, inner.info.source.get_family()));
    if (route.is_transit || context_.frame_port == nullptr ||
        !deliver_frame(admitted, records_.get_vtep_template(tunnel, *route.next_hop), inner.bytes,
                       route.flow_hash)) {
      deliver_datagram(admitted, route, inner.bytes);
    }
  };
  accounting_.charge_result(
      tunnel, *admitted.packet,
      stage_.forward_packet(tunnel, *admitted.sa, *admitted.packet,
                            admitted.sa->check_inner_packet(esp::extract_inner_packet(plaintext)),
                            deliver_packet));
}

[[gnu::noinline]] void FastDecryption::deliver_datagram(const AdmittedPacket& admitted,
                                                        const DeliveryStage::Route& route,
                                                        MutableByteSpan packet) {
  const HostedTunnel& tunnel = *admitted.sa->inbound_record.tunnel;
  if (admitted.memory == Memory::allocation) return delivery_.add_datagram(tunnel, route, packet);
  if (admitted.memory == Memory::own_buffer) {
    copy_bytes(packet, delivery_.reserve_packet(tunnel, packet.size()));
  }
  delivery_.commit_packet(tunnel, route, packet.size());
}

[[gnu::flatten]] void FastDecryption::decrypt_packets(std::span<const AdmittedPacket> packets) {
  jobs_.decrypt_packets();
  for (const AdmittedPacket& admitted : packets) {
    if (admitted.memory != Memory::run) {
      finish_packet(admitted, *admitted.job);
      continue;
    }
    if (&admitted != &packets.back()) {
      prefetch_bytes((&admitted + 1)->packet->bytes, max_packet_prefetch_size);
    }
    finish_run_packet(admitted);
  }
}

void FastDecryption::process_packets(PacketVector entries, std::vector<Packet*>& exceptions) {
  find_sas(entries);
  update_records(entries);
  if (!context_.enforcer.is_overloaded()) [[likely]] {
    return decrypt_packets(admit_packets(entries, 0, entries.size(), exceptions));
  }
  // Each packet is charged before the next is admitted, or a flood would pass a whole vector on the
  // credit for one packet.
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (index + 1 < entries.size() && entries[index + 1].newest_sa != nullptr) {
      entries[index + 1].newest_sa->get_inbound_transform().prefetch_key();
      prefetch_bytes(entries[index + 1].packet->bytes, max_packet_prefetch_size);
    }
    decrypt_packets(admit_packets(entries, index, index + 1, exceptions));
  }
}

}  // namespace ipsecgw
