#include "shared/packet/vxlan_mtu.h"

#include "shared/packet/icmp_error.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/ipv4_fragmentation.h"

namespace ipsecgw {
namespace {

Expected<IpPacketInfo, DropReason> parse_inner_packet(ByteSpan datagram) {
  RETURN_IF_ERROR(parse_vxlan_headers(datagram));
  return parse_ip_packet(datagram.subspan(vxlan_headers_size));
}

}  // namespace

std::vector<Bytes> fragment_inner_packet(ByteSpan datagram, std::size_t path_mtu) {
  const auto info = parse_inner_packet(datagram);
  if (!info) return {};
  const ByteSpan packet = datagram.subspan(vxlan_headers_size, info->total_size);
  if (!can_fragment_packet(packet, *info)) return {};
  std::vector<Bytes> fragments;
  fragment_ipv4_packet(packet, *info, get_vxlan_inner_mtu(path_mtu), [&](std::size_t size) {
    Bytes& fragment = fragments.emplace_back(vxlan_headers_size + size);
    std::ranges::copy(datagram.first(vxlan_headers_size), fragment.begin());
    return MutableByteSpan(fragment).last(size);
  });
  return fragments;
}

Bytes build_too_big_datagram(ByteSpan datagram, std::size_t path_mtu) {
  const auto info = parse_inner_packet(datagram);
  if (!info) return {};
  // As in the gateway's other errors, the quote is the packet as it arrived.
  const ByteSpan packet = datagram.subspan(vxlan_headers_size, info->total_size);
  Bytes quote(packet.begin(), packet.end());
  increment_hop_limit(quote);
  IcmpErrorBuffer buffer;
  const ByteSpan error = write_icmp_error({IcmpErrorKind::too_big, get_vxlan_inner_mtu(path_mtu)},
                                          quote, *info, buffer);
  if (error.empty()) return {};
  VxlanHeaders headers = parse_vxlan_headers(datagram).value();
  std::swap(headers.source_mac, headers.destination_mac);
  Bytes reply(vxlan_headers_size + error.size());
  write_vxlan_headers(reply, headers);
  std::ranges::copy(error, &reply[vxlan_headers_size]);
  return reply;
}

}  // namespace ipsecgw
