#include "data_plane/packet_io/direct/aggregate.h"

#include "shared/packet/ip_forwarding.h"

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

}  // namespace ipsecgw
