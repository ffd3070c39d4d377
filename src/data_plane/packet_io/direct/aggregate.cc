#include "data_plane/packet_io/direct/aggregate.h"

#include "shared/packet/ip_forwarding.h"
#include "shared/packet/tcp_header.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

bool is_one_steered_packet(ByteSpan payload) {
  if (!has_steered_header(payload)) return false;
  const ByteSpan packet = payload.subspan(sizeof(SteeredHeader));
  if (packet.size() < ipv6_header_size) return false;
  const std::size_t total_size =
      is_ipv4_packet(packet) ? read_big_endian<std::uint16_t>(&packet[2])
                             : ipv6_header_size + read_big_endian<std::uint16_t>(&packet[4]);
  return total_size == packet.size();
}

std::size_t count_segments(const ReceivedDatagram& datagram) {
  if (datagram.segment_size == 0 || !is_one_steered_packet(datagram.payload)) return 1;
  const ByteSpan packet = datagram.payload.subspan(sizeof(SteeredHeader));
  std::size_t offset =
      (is_ipv4_packet(packet) ? ipv4_header_size : ipv6_header_size) + udp_header_size;
  if (offset < packet.size() && datagram.payload[0] != steered_kind_esp) {
    offset += get_inner_headers_size(packet.subspan(offset), datagram.segment_size);
  }
  return offset < packet.size() ? (packet.size() - offset - 1) / datagram.segment_size + 1 : 1;
}

}  // namespace

void split_aggregate(ReceivedDatagram message, bool keeps_steered_aggregates,
                     std::vector<ReceivedDatagram>& datagrams) {
  MutableByteSpan bytes = message.payload;
  if (message.segment_size == 0 || (keeps_steered_aggregates && is_one_steered_packet(bytes))) {
    return datagrams.push_back(message);
  }
  const std::size_t segment_size = std::exchange(message.segment_size, 0);
  while (!bytes.empty()) {
    message.payload = bytes.first(std::min(segment_size, bytes.size()));
    bytes = bytes.subspan(message.payload.size());
    datagrams.push_back(message);
  }
}

std::size_t get_inner_headers_size(ByteSpan payload, std::size_t segment_size) {
  if (payload.size() < vxlan_headers_size) return 0;
  const auto info = parse_ip_packet(payload.subspan(vxlan_headers_size));
  if (!info || vxlan_headers_size + info->total_size <= segment_size) return 0;
  const std::size_t offset = vxlan_headers_size + info->header_size;
  if (payload.size() < offset + min_tcp_header_size) return offset;
  return offset + get_tcp_header_size(payload.subspan(offset));
}

std::size_t count_packets(std::span<const ReceivedDatagram> datagrams) {
  std::size_t packet_count = 0;
  for (const ReceivedDatagram& datagram : datagrams) packet_count += count_segments(datagram);
  return packet_count;
}

}  // namespace ipsecgw
