#include "shared/packet/vxlan.h"

namespace ipsecgw {
Expected<VxlanHeaders, DropReason> parse_vxlan_headers(ByteSpan datagram) {
  if (!has_vxlan_headers(datagram)) return make_unexpected(DropReason::malformed_vxlan);
  return VxlanHeaders{
      .vni = read_vni(datagram),
      .destination_mac = read_mac_address(&datagram[vxlan_destination_mac_offset]),
      .source_mac = read_mac_address(&datagram[vxlan_source_mac_offset]),
      .ether_type = EtherType{read_big_endian<std::uint16_t>(&datagram[vxlan_ether_type_offset])}};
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
  write_big_endian(datagram.data(), vxlan_valid_vni_flag);
  write_big_endian(&datagram[vxlan_vni_offset], headers.vni << 8U);
  write_ethernet_header(&datagram[vxlan_destination_mac_offset], headers.destination_mac,
                        headers.source_mac, headers.ether_type);
}

}  // namespace ipsecgw
