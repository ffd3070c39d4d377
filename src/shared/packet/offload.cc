#include "shared/packet/offload.h"

#include "shared/packet/checksum.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/tcp_header.h"

namespace ipsecgw {
namespace {

constexpr std::size_t ipv4_identification_offset = 4;
constexpr std::size_t ipv6_payload_length_offset = 4;

constexpr std::size_t tcp_sequence_number_offset = 4;
constexpr std::uint8_t first_segment_flags = 0x80;  // CWR.
constexpr std::uint8_t last_segment_flags = 0x09;   // PSH and FIN.

std::uint16_t get_pseudo_header_sum(ByteSpan packet, const IpPacketInfo& info) {
  return sum_pseudo_header(info.source, info.destination, info.protocol,
                           packet.size() - info.header_size);
}

template <typename Field>
void add_to_field(std::uint8_t* field, std::size_t amount) {
  write_big_endian(field, static_cast<Field>(read_big_endian<Field>(field) + amount));
}

// packet has a copy of the aggregate's IP header.
void adjust_ip_header(MutableByteSpan packet, const IpPacketInfo& info, std::size_t segment_index) {
  if (!info.source.is_ipv4()) {
    write_big_endian(&packet[ipv6_payload_length_offset],
                     static_cast<std::uint16_t>(packet.size() - ipv6_header_size));
    return;
  }
  write_big_endian(&packet[ipv4_total_length_offset], static_cast<std::uint16_t>(packet.size()));
  add_to_field<std::uint16_t>(&packet[ipv4_identification_offset], segment_index);
  write_checksum(packet.first(info.header_size), ipv4_checksum_offset);
}

}  // namespace

PendingOffload detect_offload(ByteSpan packet, const IpPacketInfo& info) {
  const ByteSpan message = packet.subspan(info.header_size);
  const bool is_tcp = info.protocol == ip_protocol_tcp && message.size() >= min_tcp_header_size;
  const bool is_udp = info.protocol == ip_protocol_udp && message.size() >= udp_header_size;
  if (info.is_fragment || !(is_tcp || is_udp)) return PendingOffload::none;
  const std::uint8_t* field = &message[is_tcp ? tcp_checksum_offset : udp_checksum_offset];
  if (read_big_endian<std::uint16_t>(field) != get_pseudo_header_sum(packet, info)) {
    return PendingOffload::none;
  }
  if (is_udp || packet.size() <= segmented_packet_size) return PendingOffload::checksum;
  return can_segment_tcp_packet(packet, info, segmented_packet_size)
             ? PendingOffload::tcp_segmentation
             : PendingOffload::checksum;
}

bool can_segment_tcp_packet(ByteSpan packet, const IpPacketInfo& info,
                            std::size_t max_packet_size) {
  const ByteSpan segment = packet.subspan(info.header_size);
  if (info.protocol != ip_protocol_tcp || info.is_fragment ||
      segment.size() < min_tcp_header_size) {
    return false;
  }
  const std::size_t tcp_header_size = get_tcp_header_size(segment);
  return tcp_header_size >= min_tcp_header_size && tcp_header_size <= segment.size() &&
         info.header_size + tcp_header_size <= max_packet_size / 2;
}

void complete_checksum(MutableByteSpan packet, const IpPacketInfo& info) {
  const MutableByteSpan message = packet.subspan(info.header_size);
  if (info.protocol == ip_protocol_udp) {
    write_udp_checksum(message, get_pseudo_header_sum(packet, info));
  } else {
    write_checksum(message, tcp_checksum_offset, get_pseudo_header_sum(packet, info));
  }
}

void segment_tcp_packet(ByteSpan packet, const IpPacketInfo& info,
                        absl::FunctionRef<MutableByteSpan(std::size_t size)> reserve_packet,
                        std::size_t max_packet_size) {
  const ByteSpan headers =
      packet.first(info.header_size + get_tcp_header_size(packet.subspan(info.header_size)));
  const ByteSpan data = packet.subspan(headers.size());
  const std::size_t max_data_size = max_packet_size - headers.size();
  for (std::size_t offset = 0; offset < data.size(); offset += max_data_size) {
    const ByteSpan segment_data =
        data.subspan(offset, std::min(max_data_size, data.size() - offset));
    const MutableByteSpan output = reserve_packet(headers.size() + segment_data.size());
    copy_bytes(headers, output);
    copy_bytes(segment_data, output.subspan(headers.size()));
    adjust_ip_header(output, info, offset / max_data_size);

    const MutableByteSpan segment = output.subspan(info.header_size);
    add_to_field<std::uint32_t>(&segment[tcp_sequence_number_offset], offset);
    const unsigned cleared_flags = (offset > 0 ? first_segment_flags : 0) |
                                   (offset + max_data_size < data.size() ? last_segment_flags : 0);
    segment[tcp_flags_offset] &= static_cast<std::uint8_t>(~cleared_flags);
    complete_checksum(output, info);
  }
}

}  // namespace ipsecgw
