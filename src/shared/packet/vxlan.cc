#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// The "I" flag. RFC 7348, section 5, has a receiver ignore all other flags and reserved fields.
constexpr std::uint32_t valid_vni_flag = 0x0800'0000;
constexpr std::size_t vni_offset = 4;
constexpr std::size_t destination_mac_offset = 8;
constexpr std::size_t source_mac_offset = 14;
constexpr std::size_t ether_type_offset = 20;

}  // namespace

Expected<VxlanHeaders, DropReason> parse_vxlan_headers(ByteSpan datagram) {
  if (datagram.size() < vxlan_headers_size ||
      (read_big_endian<std::uint32_t>(datagram.data()) & valid_vni_flag) == 0) {
    return make_unexpected(DropReason::malformed_vxlan);
  }
  return VxlanHeaders{
      .vni = read_big_endian<std::uint32_t>(&datagram[vni_offset]) >> 8U,
      .destination_mac = read_mac_address(&datagram[destination_mac_offset]),
      .source_mac = read_mac_address(&datagram[source_mac_offset]),
      .ether_type = EtherType{read_big_endian<std::uint16_t>(&datagram[ether_type_offset])}};
}

Expected<IpPacketInfo, DropReason> parse_routed_packet(const VxlanHeaders& headers,
                                                       ByteSpan frame_payload) {
  auto info = parse_ip_packet(frame_payload);
  if (headers.ether_type != EtherType::ipv4 && headers.ether_type != EtherType::ipv6) {
    info = make_unexpected(DropReason::unsupported_ether_type);
  } else if (!info || headers.ether_type != get_ether_type(info->destination.get_family())) {
    info = make_unexpected(DropReason::malformed_ip_packet);
  } else if (is_group_address(headers.destination_mac)) {
    info = make_unexpected(DropReason::no_route);  // Not even by a default route.
  }
  return info;
}

void write_vxlan_headers(MutableByteSpan datagram, const VxlanHeaders& headers) {
  write_big_endian(datagram.data(), valid_vni_flag);
  write_big_endian(&datagram[vni_offset], headers.vni << 8U);
  write_ethernet_header(&datagram[destination_mac_offset], headers.destination_mac,
                        headers.source_mac, headers.ether_type);
}

}  // namespace ipsecgw
