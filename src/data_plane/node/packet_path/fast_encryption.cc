#include "data_plane/node/packet_path/fast_encryption.h"

#include "shared/packet/copy_bytes.h"

namespace ipsecgw {
namespace {

constexpr std::size_t copy_prefetch_distance = 2;

}  // namespace

void FastEncryption::find_sas(PacketVector entries) {
  for (auto& [packet, newest_sa] : entries) {
    newest_sa = records_.find_newest_sa(packet->tunnel_index);
    if (newest_sa != nullptr) newest_sa->prefetch_outbound_record();
  }
}

void FastEncryption::update_records(PacketVector entries) {
  for (const auto& [packet, newest_sa] : entries) {
    if (newest_sa == nullptr || !records_.update_outbound_record(*newest_sa)) [[unlikely]]
      continue;
    const HostedTunnel& tunnel = *newest_sa->outbound_record.tunnel;
    tunnel.prefetch_counters();
    __builtin_prefetch(newest_sa->outbound_record.tenant);
    newest_sa->outbound_record.frame_template.prefetch_packet_id();
    if (context_.frame_port == nullptr) tunnel.prefetch_state();
    if (packet->buffer_handle != nullptr) {  // For the trailer.
      prefetch_line<PrefetchIntent::write>(std::to_address(packet->bytes.end()));
    }
  }
}

[[gnu::always_inline]] inline FastEncryption::Selection FastEncryption::select_sa(
    const VectorEntry& entry) {
  const Packet& packet = *entry.packet;
  if (entry.newest_sa == nullptr) return {};
  const OutboundRecord& record = entry.newest_sa->outbound_record;
  if (!records_.is_current(record) || !is_of_network(packet, record.network_uid, record.vni) ||
      packet.bytes.size() > max_worker_packet_size ||
      (record.only_vtep != packet.source.address && !is_from_vtep(*record.tunnel, packet)))
      [[unlikely]] {
    return {};
  }
  const auto plain = PlainIpv4Packet::parse(packet.bytes);
  const Selection selection =
      plain && record.covers_packet(*plain)
          ? Selection{entry.newest_sa, static_cast<std::uint32_t>(plain->get_size())}
          : select_uncovered_sa(*record.tunnel, packet);
  if (selection.sa == nullptr || !can_decrement_hop_limit(packet.bytes) ||
      selection.inner_size > selection.sa->outbound_record.max_inner_size ||
      selection.sa->prepare_outbound(context_.ledger) != OutboundState::ready) [[unlikely]] {
    return {};
  }
  return selection;
}

FastEncryption::Selection FastEncryption::select_uncovered_sa(const HostedTunnel& tunnel,
                                                              const Packet& packet) {
  const auto info = parse_ip_packet(packet.bytes);
  // The selection for a fragment changes the SA, so it must not be repeated by the stage.
  if (!info || info->is_fragment) return {};
  InstalledSa* sa = EncryptionStage::select_sa(tunnel, packet, *info).value_or(nullptr);
  if (sa == nullptr || !records_.update_outbound_record(*sa)) return {};
  return {sa, info->total_size, is_tcp_syn(packet.bytes.first(info->total_size), *info)};
}

[[gnu::always_inline]] inline MutableByteSpan FastEncryption::prepare_frame(const Packet& packet,
                                                                            const InstalledSa& sa,
                                                                            ByteSpan inner_packet,
                                                                            std::size_t esp_size) {
  PendingFrame& pending = pending_frames_[frame_count_];
  Frame& frame = frames_[frame_count_++];
  pending.frame_template = &sa.outbound_record.frame_template;
  pending.fields.ds_field = get_ds_field(inner_packet);
  pending.fields.allows_fragmentation = allows_outer_fragmentation(inner_packet);
  MutableByteSpan output;
  if (packet.buffer_handle != nullptr) {
    frame.buffer = std::exchange(*packet.buffer_handle, nullptr);
    output = {get_writable_bytes(packet) - sa.get_payload_offset(), esp_size};
  } else {
    frame.buffer = nullptr;
    output =
        copies_.allocate_bytes(unowned_frame_headroom_size + FrameTemplate::max_size + esp_size)
            .last(esp_size);
    copy_bytes(inner_packet, output.subspan(sa.get_payload_offset()));
  }
  pending.payload = output;
  return output;
}

Expected<MutableByteSpan, DropReason> FastEncryption::prepare_datagram(InstalledSa& sa,
                                                                       ByteSpan inner_packet) {
  // A datagram takes its position in the output at once.
  if (frame_count_ != 0) finish_packets();
  return stage_.copy_to_output(*sa.outbound_record.tunnel, sa, inner_packet);
}

[[gnu::always_inline]] inline void FastEncryption::prepare_packet(Packet& packet,
                                                                  const Selection& selection,
                                                                  bool is_part_of_run) {
  InstalledSa& sa = *selection.sa;
  HostedTunnel& tunnel = *sa.outbound_record.tunnel;
  const ByteSpan inner_packet = packet.bytes.first(selection.inner_size);
  const std::size_t esp_size = sa.get_esp_size(inner_packet.size());
  MutableByteSpan output;
  if (!is_part_of_run && sa.outbound_record.frame_template.can_carry(esp_size)) [[likely]] {
    output = prepare_frame(packet, sa, inner_packet, esp_size);
  } else if (const auto datagram = prepare_datagram(sa, inner_packet)) {
    output = *datagram;
  } else {
    return accounting_.charge_result(tunnel, packet, make_unexpected(datagram.error()));
  }
  stage_.count_packet(tunnel, inner_packet, esp_size);
  const MutableByteSpan plaintext = output.subspan(sa.get_payload_offset(), inner_packet.size());
  decrement_hop_limit(plaintext);
  if (selection.is_tcp_syn) [[unlikely]]
    stage_.clamp_mss(tunnel, sa, plaintext, *parse_ip_packet(plaintext));
  sa.prepare_encryption(inner_packet.size(), output, jobs_.add_job());
  accounting_.charge_packet(tunnel, packet, inner_packet.size());
}

void FastEncryption::finish_packets() {
  jobs_.encrypt_packets();
  if (frame_count_ == 0) return;
  const auto frames = std::span(frames_).first(std::exchange(frame_count_, 0));
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const auto& [payload, frame_template, fields] = pending_frames_[index];
    frame_template->write_frame(payload, fields, frames[index]);
  }
  context_.frame_port->queue_frames(frames);
}

void FastEncryption::process_packets(PacketVector entries, std::vector<Packet*>& exceptions) {
  find_sas(entries);
  update_records(entries);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const VectorEntry& entry = entries[index];
    Packet& packet = *entry.packet;
    const bool is_copied = packet.buffer_handle == nullptr;
    if (is_copied && index + copy_prefetch_distance < entries.size()) {
      prefetch_bytes(entries[index + copy_prefetch_distance].packet->bytes,
                     max_packet_prefetch_size);
    }
    const Selection selection = select_sa(entry);
    if (selection.sa == nullptr) [[unlikely]] {
      if (entry.newest_sa != nullptr) entry.newest_sa->outbound_record.generation = 0;
      exceptions.push_back(&packet);
    } else if (accounting_.admit_packet(*selection.sa->outbound_record.tunnel, packet)) {
      prepare_packet(packet, selection, is_copied && is_in_run(entries, index));
    }
  }
  finish_packets();
}

}  // namespace ipsecgw
