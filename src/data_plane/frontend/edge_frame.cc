#include "data_plane/frontend/edge_frame.h"

#include <cstring>

#include "shared/packet/checksum.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/offload.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

constexpr std::size_t ether_type_offset = 12;
constexpr std::size_t ipv4_id_offset = 4;
constexpr std::size_t udp_length_offset = 4;

bool has_pending_inner_offload(ByteSpan vxlan_payload) {
  const ByteSpan packet = vxlan_payload.subspan(std::min(vxlan_headers_size, vxlan_payload.size()));
  const auto info = parse_ip_packet(packet);
  return info && detect_offload(packet.first(info->total_size), *info) != PendingOffload::none;
}

// A VTEP on this machine leaves the outer or the inner checksum incomplete (see offload.h).
bool is_vxlan_checksum_acceptable(const IpPacketInfo& info, ByteSpan message) {
  const auto checksum = read_big_endian<std::uint16_t>(&message[udp_checksum_offset]);
  if (checksum == 0) return true;  // RFC 7348, section 5.
  const std::uint16_t pseudo_header_sum =
      sum_pseudo_header(info.source, info.destination, ip_protocol_udp, message.size());
  return checksum == pseudo_header_sum || sum_words(message, pseudo_header_sum) == 0xffff ||
         has_pending_inner_offload(message.subspan(udp_header_size));
}

// packet has DF and the ID 0, as write_ip_header() leaves it.
void allow_fragmentation(MutableByteSpan packet, std::uint16_t fragment_id) {
  write_big_endian(&packet[ipv4_id_offset], fragment_id);
  write_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset], 0);
  update_checksum(&packet[ipv4_checksum_offset], ipv4_dont_fragment_flag, fragment_id);
}

}  // namespace

Expected<void, DropReason> parse_edge_frame(MutableByteSpan frame, const Endpoint& vxlan_endpoint,
                                            ReceivedDatagram& datagram) {
  const MutableByteSpan packet = frame.subspan(std::min(ethernet_header_size, frame.size()));
  ASSIGN_OR_RETURN(const IpPacketInfo& info, parse_ip_packet(packet));
  if (info.source.is_ipv4() && sum_words(packet.first(info.header_size)) != 0xffff) {
    return make_unexpected(DropReason::invalid_checksum);
  }
  const MutableByteSpan message = packet.first(info.total_size).subspan(info.header_size);
  static_assert(raw_esp_port == IpPacketInfo{}.source_port);
  datagram.source = {info.source, info.source_port};
  datagram.destination = {info.destination, info.destination_port};
  datagram.payload = message;
  datagram.ds_field = get_ds_field(packet);
  if (info.protocol == ip_protocol_esp) return {};

  if (info.protocol != ip_protocol_udp || message.size() < udp_header_size ||
      read_big_endian<std::uint16_t>(&message[udp_length_offset]) != message.size()) {
    return make_unexpected(DropReason::malformed_ip_packet);
  }
  if (datagram.destination == vxlan_endpoint && !is_vxlan_checksum_acceptable(info, message)) {
    return make_unexpected(DropReason::invalid_checksum);
  }
  datagram.payload = message.subspan(udp_header_size);
  return {};
}

EdgeFrameWriter::EdgeFrameWriter(const MacAddress& source_mac, const Endpoint& source)
    : source_mac_(source_mac),
      source_(source),
      headers_size_(ethernet_header_size + get_ip_header_size(source.address.get_family()) +
                    (source.port == raw_esp_port ? 0 : udp_header_size)) {}

void EdgeFrameWriter::write_frame(const MacAddress& destination_mac,
                                  const OutgoingDatagram& datagram, MutableByteSpan frame,
                                  std::uint16_t fragment_id) const {
  std::memcpy(frame.data(), &destination_mac, sizeof(MacAddress));
  std::memcpy(frame.data() + sizeof(MacAddress), &source_mac_, sizeof(MacAddress));
  write_big_endian(&frame[ether_type_offset],
                   static_cast<std::uint16_t>(get_ether_type(source_.address.get_family())));
  copy_bytes(datagram.header, frame.subspan(headers_size_));
  copy_bytes(datagram.payload, frame.last(datagram.payload.size()));
  const MutableByteSpan packet = frame.subspan(ethernet_header_size);
  if (source_.port == raw_esp_port) {
    write_ip_header(packet, {.source = source_.address,
                             .destination = datagram.destination.address,
                             .protocol = ip_protocol_esp,
                             .ds_field = datagram.ds_field});
  } else {
    write_udp_packet_headers(packet, source_, datagram.destination,
                             /*has_udp_checksum=*/!source_.address.is_ipv4(), datagram.ds_field);
  }
  if (datagram.allows_fragmentation && source_.address.is_ipv4())
    allow_fragmentation(packet, fragment_id);
}

}  // namespace ipsecgw
