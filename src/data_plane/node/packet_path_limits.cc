// The part of PacketPath for packets that exceed the tunnel's MTU or their hop limit.
#include "data_plane/node/packet_path.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/ipv4_fragmentation.h"
#include "shared/packet/offload.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// IPv6 hosts ignore a lower MTU, so outer fragments carry the difference (RFC 8200, section 5).
std::size_t get_effective_mtu(const IpPacketInfo& info, std::size_t mtu) {
  return info.source.is_ipv4() ? mtu : std::max(mtu, min_ipv6_mtu);
}

MutableByteSpan append_packet(PacketBuffer& packets, std::size_t size) {
  const MutableByteSpan packet = packets.reserve_payload(size);
  packets.commit_record(/*member=*/{}, /*record=*/{}, size);
  return packet;
}

}  // namespace

std::optional<PacketPath::Result> PacketPath::enforce_outbound_limits(HostedTunnel& tunnel,
                                                                      const InstalledSa& sa,
                                                                      const ReceivedRecord& record,
                                                                      const IpPacketInfo& info,
                                                                      LinkMemberId egress) {
  const ByteSpan packet = record.payload.first(info.total_size);
  const auto reject_packet = [&](const IcmpError& error, DropReason reason) -> Result {
    IcmpErrorBuffer buffer;
    const ByteSpan reply = write_icmp_error(error, packet, info, buffer);
    if (!reply.empty() && tunnel.icmp.error_limiter.take_tokens(current_time_)) {
      deliver_copy(tunnel, reply, info.source, egress);
    }
    return make_unexpected(reason);
  };
  if (get_hop_limit(packet) <= 1) {
    return reject_packet({IcmpErrorKind::hop_limit_exceeded}, DropReason::hop_limit_exceeded);
  }
  const std::size_t mtu = get_effective_mtu(info, path_mtus_.get_outbound_mtu(tunnel, sa));
  if (packet.size() <= mtu) return std::nullopt;

  // encrypt_packet() may call this function again, so the buffer is not used in place.
  PacketBuffer fragments = std::exchange(spare_buffer_, {});
  const auto reserve_fragment = [&](std::size_t size) { return append_packet(fragments, size); };
  std::optional<Result> result = packet.size();
  if (record.is_from_aggregate && can_segment_tcp_packet(packet, info, mtu)) {
    segment_tcp_packet(packet, info, reserve_fragment, mtu);
  } else if (!can_fragment_packet(packet, info)) {
    result = reject_packet({IcmpErrorKind::too_big, mtu}, DropReason::above_tunnel_mtu);
  } else if (sa.requires_ports(info)) {
    result.reset();  // The peer may refuse fragments without ports, but not outer fragments.
  } else {
    fragment_ipv4_packet(packet, info, mtu, reserve_fragment);
  }
  fragments.visit_records([&](LinkMemberId, const LinkRecord&, MutableByteSpan fragment) {
    encrypt_generated_packet(tunnel, fragment, egress);
  });
  fragments.clear_records();
  spare_buffer_ = std::move(fragments);
  return result;
}

std::optional<PacketPath::Result> PacketPath::enforce_inbound_limits(HostedTunnel& tunnel,
                                                                     const esp::InnerPacket& packet,
                                                                     LinkMemberId egress) {
  if (get_hop_limit(packet.bytes) <= 1) {
    send_error_to_peer(tunnel, {IcmpErrorKind::hop_limit_exceeded}, packet, egress);
    return make_unexpected(DropReason::hop_limit_exceeded);
  }
  const std::size_t mtu = get_effective_mtu(packet.info, tunnel.mtu.configured_mtu);
  if (packet.bytes.size() <= mtu) return std::nullopt;
  if (!can_fragment_packet(packet.bytes, packet.info)) {
    // A packet whose sender cannot be told is delivered rather than lost silently.
    if (!send_error_to_peer(tunnel, {IcmpErrorKind::too_big, mtu}, packet, egress)) {
      return std::nullopt;
    }
    return make_unexpected(DropReason::above_tunnel_mtu);
  }

  // The packet lies in the space of the next delivery, so all fragments are made before the first.
  decrement_hop_limit(packet.bytes);
  fragment_ipv4_packet(packet.bytes, packet.info, mtu,
                       [&](std::size_t size) { return append_packet(spare_buffer_, size); });
  spare_buffer_.visit_records([&](LinkMemberId, const LinkRecord&, ByteSpan fragment) {
    deliver_copy(tunnel, fragment, packet.info.destination, egress);
    counters_.inbound.count_packet(fragment.size());
    tunnel.inbound_count.count_packet(fragment.size());
  });
  spare_buffer_.clear_records();
  return packet.bytes.size();
}

bool PacketPath::send_error_to_peer(HostedTunnel& tunnel, const IcmpError& error,
                                    const esp::InnerPacket& cause, LinkMemberId egress) {
  IcmpErrorBuffer buffer;
  const MutableByteSpan reply = write_icmp_error(error, cause.bytes, cause.info, buffer);
  if (reply.empty() || tunnel.find_outbound_sa(*parse_ip_packet(reply)) == nullptr) return false;
  if (tunnel.icmp.error_limiter.take_tokens(current_time_)) {
    encrypt_generated_packet(tunnel, reply, egress);
  }
  return true;
}

void PacketPath::encrypt_generated_packet(HostedTunnel& tunnel, MutableByteSpan packet,
                                          LinkMemberId egress) {
  const LinkRecord record{
      .type = LinkRecordType::tenant_packet, .tunnel_index = tunnel.index, .vni = tunnel.vni};
  const Result result = encrypt_packet(tunnel, {record, /*sender=*/egress, packet}, egress);
  if (!result) count_drop(tunnel, result.error());
}

void PacketPath::deliver_copy(HostedTunnel& tunnel, ByteSpan packet, const IpAddress& destination,
                              LinkMemberId egress) {
  const MutableByteSpan datagram =
      delivery_queue_.get_open_batch().reserve_payload(vxlan_headers_size + packet.size());
  copy_bytes(packet, datagram.subspan(vxlan_headers_size));
  const auto result = delivery_queue_.is_full()
                          ? make_unexpected(DropReason::ledger_backlog_full)
                          : commit_delivery(tunnel, datagram, destination, egress);
  if (!result) count_drop(tunnel, result.error());
}

}  // namespace ipsecgw
