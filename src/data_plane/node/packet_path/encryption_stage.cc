#include "data_plane/node/packet_path/encryption_stage.h"

#include "shared/packet/copy_bytes.h"
#include "shared/packet/ipv4_fragmentation.h"
#include "shared/packet/offload.h"
#include "shared/packet/tcp_header.h"

namespace ipsecgw {

Expected<InstalledSa*, DropReason> EncryptionStage::select_sa(const HostedTunnel& tunnel,
                                                              const Packet& packet,
                                                              const IpPacketInfo& info) {
  InstalledSa* sa = tunnel.sas.find_outbound_sa(info);
  if (sa == nullptr) [[unlikely]] {
    const auto reply = parse_reversed_quote(packet.bytes, info);
    if (reply) sa = tunnel.sas.find_outbound_sa(*reply);
  }
  if (sa == nullptr) {
    return make_unexpected(tunnel.sas.is_empty() ? DropReason::tunnel_down
                                                 : DropReason::selector_mismatch);
  }
  if (tunnel.leaves_inside_subnet(info.destination, info.source)) [[unlikely]] {
    return make_unexpected(DropReason::selector_mismatch);
  }
  if (tunnel.settings.has_selectors) [[unlikely]] {
    const auto reply = parse_reversed_quote(packet.bytes, info);
    // A generated packet is a part of an admitted one, or answers one.
    if (tunnel.settings.is_excluded(reply ? reply->source : info.source,
                                    packet.is_transit || packet.is_generated)) {
      return make_unexpected(DropReason::selector_mismatch);
    }
  }
  return sa;
}

PacketResult EncryptionStage::encrypt_packet(HostedTunnel& tunnel, const Packet& packet) {
  if (egress_switches_.is_switching(tunnel)) return context_.hold_packet(tunnel, packet);
  ASSIGN_OR_RETURN(const IpPacketInfo& info, parse_ip_packet(packet.bytes));
  ASSIGN_OR_RETURN(InstalledSa* const sa, select_sa(tunnel, packet, info));
  const ByteSpan bytes = packet.bytes.first(info.total_size);
  if (!can_decrement_hop_limit(bytes) ||
      bytes.size() > context_.path_mtus.get_outbound_mtu(tunnel, *sa)) [[unlikely]] {
    if (const auto result = enforce_limits(tunnel, *sa, packet, info)) return *result;
  }
  const OutboundState state = sa->prepare_outbound(context_.ledger);
  if (state == OutboundState::ready) return send_packet(tunnel, *sa, bytes, info, packet.is_bgp);
  if (state == OutboundState::exhausted) {
    return make_unexpected(DropReason::sequence_range_exhausted);
  }
  reservation_waiters_.add_waiter(sa->get_awaited_round(), tunnel.index);
  return context_.hold_packet(tunnel, packet);
}

Expected<MutableByteSpan, DropReason> EncryptionStage::copy_to_output(const HostedTunnel& tunnel,
                                                                      InstalledSa& sa,
                                                                      ByteSpan packet) {
  const std::size_t esp_size = sa.get_esp_size(packet.size());
  OutputHeader header = make_esp_header(tunnel, sa.select_destination(esp_size));
  header.ds_field = get_ds_field(packet);
  header.allows_fragmentation = allows_outer_fragmentation(packet);
  const auto output = context_.output.reserve_datagram(header, esp_size);
  if (output) copy_bytes(packet, output->subspan(sa.get_payload_offset()));
  return output;
}

void EncryptionStage::clamp_mss(HostedTunnel& tunnel, const InstalledSa& sa, MutableByteSpan packet,
                                const IpPacketInfo& info) const {
  clamp_tcp_mss(packet, info, context_.path_mtus.get_tcp_mtu(tunnel, sa, info.source));
}

PacketResult EncryptionStage::send_packet(HostedTunnel& tunnel, InstalledSa& sa, ByteSpan packet,
                                          const IpPacketInfo& info, bool is_bgp) {
  ASSIGN_OR_RETURN(const MutableByteSpan output, copy_to_output(tunnel, sa, packet));
  const MutableByteSpan plaintext = output.subspan(sa.get_payload_offset(), packet.size());
  if (!is_bgp) decrement_hop_limit(plaintext);
  if (is_tcp_syn(packet, info)) [[unlikely]]
    clamp_mss(tunnel, sa, plaintext, info);
  sa.encrypt_packet(plaintext, output, context_.cbc_jobs);
  if (!is_bgp) count_packet(tunnel, packet, output.size());
  return packet.size();
}

void EncryptionStage::encrypt_generated_packet(HostedTunnel& tunnel, ByteSpan bytes, bool is_bgp) {
  Packet packet = make_generated_packet(tunnel, bytes);
  packet.is_bgp = is_bgp;
  const PacketResult result = encrypt_packet(tunnel, packet);
  if (!result) context_.count_drop(tunnel, result.error());
}

std::optional<PacketResult> EncryptionStage::enforce_limits(HostedTunnel& tunnel,
                                                            const InstalledSa& sa,
                                                            const Packet& packet,
                                                            const IpPacketInfo& info) {
  const ByteSpan bytes = packet.bytes.first(info.total_size);
  const auto reject_packet = [&](const IcmpError& error, DropReason reason) -> PacketResult {
    IcmpErrorBuffer buffer;
    const ByteSpan reply = write_icmp_error(error, bytes, info, buffer);
    if (!reply.empty() && tunnel.icmp_error_limiter.take_tokens(context_.current_time)) {
      delivery_.deliver_generated_packet(tunnel, reply);
    }
    return make_unexpected(reason);
  };
  if (!can_decrement_hop_limit(bytes)) {
    return reject_packet({IcmpErrorKind::hop_limit_exceeded}, DropReason::hop_limit_exceeded);
  }
  const std::size_t mtu = get_effective_mtu(info, context_.path_mtus.get_outbound_mtu(tunnel, sa));
  if (bytes.size() <= mtu) return std::nullopt;

  // encrypt_packet() may call this function again, so the buffer is not used in place.
  PacketBuffer<> fragments = std::exchange(spare_buffer_, {});
  const auto reserve_fragment = [&](std::size_t size) { return fragments.append_packet(size); };
  std::optional<PacketResult> result = bytes.size();
  // A controller does not know the MTU, and no ICMP error reaches it.
  if ((packet.is_from_aggregate || packet.is_bgp) && can_segment_tcp_packet(bytes, info, mtu)) {
    segment_tcp_packet(bytes, info, reserve_fragment, mtu);
  } else if (!can_fragment_packet(bytes, info)) {
    result = reject_packet({IcmpErrorKind::too_big, mtu}, DropReason::above_tunnel_mtu);
  } else if (sa.requires_ports(info)) {
    result.reset();  // The peer may refuse fragments without ports, but not outer fragments.
  } else {
    fragment_ipv4_packet(bytes, info, mtu, reserve_fragment);
  }
  for (const auto& [fragment] : fragments.get_packets()) {
    encrypt_generated_packet(tunnel, fragment, packet.is_bgp);
  }
  fragments.clear_packets();
  spare_buffer_ = std::move(fragments);
  return result;
}

}  // namespace ipsecgw
