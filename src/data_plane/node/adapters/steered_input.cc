#include "data_plane/node/adapters/steered_input.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "data_plane/packet_io/direct/aggregate.h"
#include "data_plane/packet_io/link/link_reader.h"
#include "shared/packet/checksum.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/offload.h"
#include "shared/packet/plain_ipv4_packet.h"
#include "shared/packet/prefetch.h"
#include "shared/packet/tcp_header.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// The headers of a steered VXLAN datagram with IPv4 and TCP inside span three cache lines at most.
constexpr std::size_t header_line_count = 3;
constexpr std::size_t header_prefetch_distance = 12;

// A steering program passes on no fragment, option or extension header. The stated length is too
// large in a TCP segment that was cut from an aggregate on the way.
[[gnu::always_inline]] inline Expected<void, DropReason> remove_outer_headers(
    const SteeredPacket& steered, Packet& packet) {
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
  packet.bytes = bytes.first(size).subspan(payload_offset);
  packet.ingress = steered.sender;
  packet.tunnel_index = steered.tunnel_index;
  packet.network_uid = steered.network_uid;
  if (is_ipv4) {
    // An assignment would copy a temporary object right after writing it.
    new (&packet.source.address) IpAddress(IpAddress::read_ipv4(&bytes[offsetof(iphdr, saddr)]));
  } else {
    new (&packet.source.address)
        IpAddress(IpAddress::read_ipv6(&bytes[offsetof(ip6_hdr, ip6_src)]));
  }
  packet.source.port =
      is_udp ? read_big_endian<std::uint16_t>(&bytes[ip_header_size]) : raw_esp_port;
  packet.is_esp = steered.is_esp;
  packet.is_steered = true;
  packet.outer_ds_field = get_ds_field(bytes);
  return {};
}

// vxlan follows its UDP header.
bool has_checksum(ByteSpan vxlan) {
  return read_big_endian<std::uint16_t>(vxlan.data() - udp_header_size + udp_checksum_offset) != 0;
}

// Returns false, and changes nothing, unless the VXLAN payload needs no other work.
[[gnu::always_inline]] inline bool decapsulate_plain_packet(Packet& packet) {
  if (!has_routed_ipv4_frame(packet.bytes) ||
      can_change_inner_ecn(packet.outer_ds_field & ecn_mask)) [[unlikely]] {
    return false;
  }
  const ByteSpan frame_payload = packet.bytes.subspan(vxlan_headers_size);
  const auto plain = PlainIpv4Packet::parse(frame_payload);
  if (!plain || plain->has_pending_offload()) [[unlikely]]
    return false;
  packet.vni = read_vni(packet.bytes);
  packet.bytes = frame_payload.first(plain->get_size());
  return true;
}

// Nothing else protects the VNI. ip_packet has passed remove_outer_headers(), which returned vxlan.
// A checksum cannot be verified in a segment that was cut from an aggregate, or if its sender, on a
// virtual link, has left it to a network card.
[[gnu::noinline]] bool has_invalid_checksum(ByteSpan ip_packet, ByteSpan vxlan) {
  const auto payload_offset = static_cast<std::size_t>(vxlan.data() - ip_packet.data());
  const ByteSpan message =
      ip_packet.subspan(payload_offset - udp_header_size, udp_header_size + vxlan.size());
  const auto checksum = read_big_endian<std::uint16_t>(&message[udp_checksum_offset]);
  const auto outer = parse_ip_packet(ip_packet);
  if (!outer) return false;
  const std::uint16_t pseudo_header_sum =
      sum_pseudo_header(outer->source, outer->destination, ip_protocol_udp, message.size());
  if (checksum == pseudo_header_sum || sum_words(message, pseudo_header_sum) == 0xffff) {
    return false;
  }
  const ByteSpan frame_payload = vxlan.subspan(std::min(vxlan.size(), vxlan_headers_size));
  const auto inner = parse_ip_packet(frame_payload);
  if (!inner ||
      detect_offload(frame_payload.first(inner->total_size), *inner) == PendingOffload::none) {
    return true;
  }
  // Linux computes the outer checksum as if the inner one were complete. The inner message would
  // then add up to the complement of its pseudo-header's sum.
  const auto inner_message_sum = static_cast<std::uint16_t>(~sum_pseudo_header(
      inner->source, inner->destination, inner->protocol, inner->total_size - inner->header_size));
  const ByteSpan headers = message.first(udp_header_size + vxlan_headers_size + inner->header_size);
  return sum_words(headers, std::uint64_t{pseudo_header_sum} + inner_message_sum) != 0xffff;
}

// The lower bound keeps a sender's tiny MSS from turning one aggregate into thousands of packets.
std::size_t get_tcp_packet_size(ByteSpan packet, const IpPacketInfo& info, std::size_t tcp_mss) {
  if (tcp_mss == 0) return segmented_packet_size;
  const std::size_t tcp_header_size = get_tcp_header_size(packet.subspan(info.header_size));
  return std::clamp(info.header_size + tcp_header_size + tcp_mss, min_ipv4_mtu,
                    max_worker_packet_size);
}

}  // namespace

[[gnu::flatten]] std::span<Packet> SteeredInput::read_datagrams(
    std::span<const ReceivedDatagram>& input) {
  const std::span datagrams = std::exchange(input, {});
  packets_.clear();
  rewritten_packets_.clear_packets();
  LinkReader& reader = link_.get_reader();
  const auto prefetch_headers = [datagrams](std::size_t index) {
    if (index < datagrams.size())
      prefetch_lines<header_line_count>(datagrams[index].payload.data());
  };
  for (std::size_t index = 0; index < header_prefetch_distance; ++index) prefetch_headers(index);
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    prefetch_headers(index + header_prefetch_distance);
    const ReceivedDatagram& datagram = datagrams[index];
    if (!has_steered_header(datagram.payload)) [[unlikely]] {
      input = datagrams.subspan(index);
      break;
    }
    const auto steered = reader.read_steered_datagram(datagram);
    if (!steered) [[unlikely]] {
      drops_.count_drop(steered.error(), count_packets({&datagram, 1}));
      continue;
    }
    // GCC would clear a new element with `rep stos`, which takes longer than this copy.
    Packet& packet = packets_.emplace_back(empty_packet_);
    if (const Verdict verdict = remove_outer_headers(*steered, packet); !verdict) [[unlikely]] {
      drop_last_packet(verdict.error());
      continue;
    }
    if (steered->segment_size != 0) [[unlikely]] {
      split_last_packet(steered->segment_size);
      continue;
    }
    packet.buffer_handle = datagram.buffer_handle;
    if (steered->is_esp) continue;
    if (has_checksum(packet.bytes) && has_invalid_checksum(steered->ip_packet, packet.bytes))
        [[unlikely]] {
      drop_last_packet(DropReason::invalid_checksum);
    } else if (!decapsulate_plain_packet(packet)) [[unlikely]] {
      decapsulate_last_packet(/*tcp_mss=*/0);
    }
  }
  return packets_;
}

void SteeredInput::drop_last_packet(DropReason reason) {
  packets_.pop_back();
  drops_.count_drop(reason);
}

[[gnu::noinline]] void SteeredInput::split_last_packet(std::size_t segment_size) {
  const Packet aggregate = packets_.back();
  if (!aggregate.is_esp && get_inner_headers_size(aggregate.bytes, segment_size) != 0) {
    return decapsulate_last_packet(/*tcp_mss=*/segment_size);
  }
  packets_.pop_back();
  for (std::size_t offset = 0; offset < aggregate.bytes.size(); offset += segment_size) {
    prefetch_bytes(aggregate.bytes.subspan(offset), vxlan_headers_size + ipv6_header_size);
  }
  for (std::size_t offset = 0; offset < aggregate.bytes.size(); offset += segment_size) {
    packets_.emplace_back(aggregate).bytes =
        aggregate.bytes.subspan(offset, std::min(segment_size, aggregate.bytes.size() - offset));
    if (!aggregate.is_esp && !decapsulate_plain_packet(packets_.back())) {
      decapsulate_last_packet(/*tcp_mss=*/0);
    }
  }
}

[[gnu::noinline]] void SteeredInput::decapsulate_last_packet(std::size_t tcp_mss) {
  Packet& packet = packets_.back();
  const auto headers = parse_vxlan_headers(packet.bytes);
  if (!headers) return drop_last_packet(headers.error());
  const ByteSpan frame_payload = packet.bytes.subspan(vxlan_headers_size);
  const auto info = parse_routed_packet(*headers, frame_payload);
  if (!info) return drop_last_packet(info.error());
  packet.bytes = frame_payload.first(info->total_size);
  packet.vni = headers->vni;
  if (!can_change_inner_ecn(packet.outer_ds_field & ecn_mask) &&
      detect_offload(packet.bytes, *info) == PendingOffload::none) {
    return;
  }
  const Packet original = packet;
  packets_.pop_back();
  const Verdict verdict = add_rewritten_packet(original, *info, tcp_mss);
  if (!verdict) drops_.count_drop(verdict.error());
}

SteeredInput::Verdict SteeredInput::add_rewritten_packet(Packet packet, const IpPacketInfo& info,
                                                         std::size_t tcp_mss) {
  const ByteSpan bytes = packet.bytes;
  packet.buffer_handle = nullptr;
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
  for (const auto& [copy] : rewritten_packets_.get_packets().subspan(first_index)) {
    RETURN_IF_ERROR(decapsulate_ecn(copy, packet.outer_ds_field));
    packets_.emplace_back(packet).bytes = copy;
  }
  return {};
}

}  // namespace ipsecgw
