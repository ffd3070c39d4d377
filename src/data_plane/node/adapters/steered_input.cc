#include "data_plane/node/adapters/steered_input.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "shared/packet/copy_bytes.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/offload.h"
#include "shared/packet/tcp_header.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// A steering program passes on no fragment, option or extension header. The stated length is too
// large in a TCP segment that was cut from an aggregate on the way.
Expected<Packet, DropReason> remove_outer_headers(const SteeredPacket& steered) {
  const ByteSpan bytes = steered.ip_packet;
  const bool is_ipv4 = is_ipv4_packet(bytes);
  const std::size_t ip_header_size = is_ipv4 ? ipv4_header_size : ipv6_header_size;
  if (bytes.size() < ip_header_size) return make_unexpected(DropReason::malformed_ip_packet);
  const std::size_t size = std::min(
      bytes.size(), is_ipv4 ? read_big_endian<std::uint16_t>(&bytes[offsetof(iphdr, tot_len)])
                            : ipv6_header_size + read_big_endian<std::uint16_t>(
                                                     &bytes[offsetof(ip6_hdr, ip6_plen)]));
  const bool is_udp =
      bytes[is_ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt)] == ip_protocol_udp;
  const std::size_t payload_offset = ip_header_size + (is_udp ? udp_header_size : 0);
  if (size < payload_offset) return make_unexpected(DropReason::malformed_ip_packet);
  return Packet{
      .bytes = bytes.first(size).subspan(payload_offset),
      .ingress = steered.sender,
      .tunnel_index = steered.tunnel_index,
      .source = {is_ipv4 ? IpAddress::read_ipv4(&bytes[offsetof(iphdr, saddr)])
                         : IpAddress::read_ipv6(&bytes[offsetof(ip6_hdr, ip6_src)]),
                 is_udp ? read_big_endian<std::uint16_t>(&bytes[ip_header_size]) : raw_esp_port},
      .is_esp = steered.is_esp,
      .has_vtep_source = !steered.is_esp,
      .outer_ecn = static_cast<std::uint8_t>(get_ds_field(bytes) & ecn_mask)};
}

// Whether the aggregate is one inner packet, as a kernel VTEP sends TCP, and not many datagrams.
bool is_inner_aggregate(ByteSpan payload, std::size_t segment_size) {
  if (payload.size() < vxlan_headers_size) return false;
  const auto info = parse_ip_packet(payload.subspan(vxlan_headers_size));
  return info && vxlan_headers_size + info->total_size > segment_size;
}

// The lower bound keeps a sender's tiny MSS from turning one aggregate into thousands of packets.
std::size_t get_tcp_packet_size(ByteSpan packet, const IpPacketInfo& info, std::size_t tcp_mss) {
  if (tcp_mss == 0) return segmented_packet_size;
  const std::size_t tcp_header_size = get_tcp_header_size(packet.subspan(info.header_size));
  return std::clamp(info.header_size + tcp_header_size + tcp_mss, min_ipv4_mtu,
                    max_worker_packet_size);
}

}  // namespace

std::span<Packet> SteeredInput::read_datagrams(std::span<const ReceivedDatagram> datagrams) {
  packets_.clear();
  rewritten_packets_.clear_packets();
  for (const ReceivedDatagram& datagram : datagrams) {
    if (const Verdict verdict = read_datagram(datagram); !verdict)
      drops_.count_drop(verdict.error());
  }
  return packets_;
}

SteeredInput::Verdict SteeredInput::read_datagram(const ReceivedDatagram& datagram) {
  ASSIGN_OR_RETURN(const SteeredPacket& steered, link_.read_steered_datagram(datagram));
  ASSIGN_OR_RETURN(const Packet& packet, remove_outer_headers(steered));
  ByteSpan payload = packet.bytes;
  const std::size_t segment_size = steered.segment_size;
  if (segment_size == 0 || (!steered.is_esp && is_inner_aggregate(payload, segment_size))) {
    add_segment(packet, payload, /*tcp_mss=*/segment_size);
    return {};
  }
  for (; payload.size() > segment_size; payload = payload.subspan(segment_size)) {
    add_segment(packet, payload.first(segment_size), /*tcp_mss=*/0);
  }
  add_segment(packet, payload, /*tcp_mss=*/0);
  return {};
}

void SteeredInput::add_segment(const Packet& packet, ByteSpan segment, std::size_t tcp_mss) {
  if (packet.is_esp) {
    packets_.emplace_back(packet).bytes = segment;
  } else if (const Verdict verdict = add_vxlan_datagram(packet, segment, tcp_mss); !verdict) {
    drops_.count_drop(verdict.error());
  }
}

SteeredInput::Verdict SteeredInput::add_vxlan_datagram(Packet packet, ByteSpan datagram,
                                                       std::size_t tcp_mss) {
  ASSIGN_OR_RETURN(const VxlanHeaders& headers, parse_vxlan_headers(datagram));
  const ByteSpan frame_payload = datagram.subspan(vxlan_headers_size);
  ASSIGN_OR_RETURN(const IpPacketInfo& info, parse_routed_packet(headers, frame_payload));
  packet.bytes = frame_payload.first(info.total_size);
  packet.vni = headers.vni;
  if (can_change_inner_ecn(packet.outer_ecn) ||
      detect_offload(packet.bytes, info) != PendingOffload::none) {
    return add_rewritten_packet(packet, info, tcp_mss);
  }
  packets_.emplace_back(packet).outer_ecn = ecn_not_ect;
  return {};
}

SteeredInput::Verdict SteeredInput::add_rewritten_packet(Packet packet, const IpPacketInfo& info,
                                                         std::size_t tcp_mss) {
  const ByteSpan bytes = packet.bytes;
  const std::size_t first_index = rewritten_packets_.get_packets().size();
  const auto reserve_packet = [this](std::size_t size) {
    return rewritten_packets_.append_packet(size);
  };
  const bool has_offload = detect_offload(bytes, info) != PendingOffload::none;
  // A small aggregate looks like a single packet.
  packet.is_from_aggregate = has_offload && info.protocol == ip_protocol_tcp;
  const std::size_t max_size =
      packet.is_from_aggregate ? get_tcp_packet_size(bytes, info, tcp_mss) : bytes.size();
  if (bytes.size() > max_size && can_segment_tcp_packet(bytes, info, max_size)) {
    segment_tcp_packet(bytes, info, reserve_packet, max_size);
  } else {
    const MutableByteSpan copy = reserve_packet(bytes.size());
    copy_bytes(bytes, copy);
    if (has_offload) complete_checksum(copy, info);
  }
  const std::uint8_t outer_ecn = std::exchange(packet.outer_ecn, ecn_not_ect);
  for (const auto& [copy] : rewritten_packets_.get_packets().subspan(first_index)) {
    RETURN_IF_ERROR(decapsulate_ecn(copy, outer_ecn));
    packets_.emplace_back(packet).bytes = copy;
  }
  return {};
}

}  // namespace ipsecgw
