#include "shared/packet/neighbor_discovery.h"

#include "shared/packet/checksum.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

// Ethernet, IPv4, the sizes of their addresses, and the operation.
constexpr std::array<std::uint8_t, 8> arp_request_header = {0, 1, 8, 0, 6, 4, 0, 1};
constexpr std::array<std::uint8_t, 8> arp_reply_header = {0, 1, 8, 0, 6, 4, 0, 2};
constexpr std::size_t arp_sender_address_offset = 14;
constexpr std::size_t arp_target_address_offset = 24;
constexpr std::size_t arp_packet_size = 28;

constexpr std::uint16_t solicitation_type_and_code = 135 << 8;
constexpr std::size_t solicitation_target_offset = 8;
constexpr std::size_t min_solicitation_size = 24;
// Type, code, checksum, and the Router, Solicited and Override flags.
constexpr std::array<std::uint8_t, 8> advertisement_header = {136, 0, 0, 0, 0xe0, 0, 0, 0};
constexpr std::array<std::uint8_t, 2> target_mac_option_header = {2, 1};
constexpr std::uint8_t on_link_hop_limit = 255;

Bytes concatenate_bytes(std::initializer_list<ByteSpan> parts) {
  Bytes result;
  for (const ByteSpan part : parts) result.insert(result.end(), part.begin(), part.end());
  return result;
}

Bytes build_arp_reply(const NeighborRequest& request, const MacAddress& target_mac) {
  return concatenate_bytes({arp_reply_header, target_mac.bytes, request.target.get_bytes(),
                            request.requester_mac.bytes, request.requester.get_bytes()});
}

Bytes build_advertisement(const NeighborRequest& request, const MacAddress& target_mac) {
  Bytes packet =
      concatenate_bytes({Bytes(ipv6_header_size), advertisement_header, request.target.get_bytes(),
                         target_mac_option_header, target_mac.bytes});
  write_ip_header(packet,
                  {request.target, request.requester, ip_protocol_icmpv6, on_link_hop_limit});
  const MutableByteSpan message = MutableByteSpan(packet).subspan(ipv6_header_size);
  write_checksum(
      message, icmp_checksum_offset,
      sum_pseudo_header(request.target, request.requester, ip_protocol_icmpv6, message.size()));
  return packet;
}

// Each sets the addresses of request, or returns false.
bool read_arp_request(ByteSpan packet, NeighborRequest& request) {
  if (packet.size() < arp_packet_size ||
      !std::ranges::equal(packet.first(arp_request_header.size()), arp_request_header)) {
    return false;
  }
  request.requester = IpAddress::read_ipv4(&packet[arp_sender_address_offset]);
  request.target = IpAddress::read_ipv4(&packet[arp_target_address_offset]);
  return true;
}

bool read_solicitation(ByteSpan packet, NeighborRequest& request) {
  const auto info = parse_ip_packet(packet);
  if (!info || info->source.is_ipv4() || info->protocol != ip_protocol_icmpv6 ||
      info->is_fragment || info->source_port != solicitation_type_and_code ||
      info->total_size - info->header_size < min_solicitation_size) {
    return false;
  }
  request.requester = info->source;
  request.target = IpAddress::read_ipv6(&packet[info->header_size + solicitation_target_offset]);
  return true;
}

}  // namespace

std::optional<NeighborRequest> parse_neighbor_request(const VxlanHeaders& headers,
                                                      ByteSpan packet) {
  NeighborRequest request{.vni = headers.vni, .requester_mac = headers.source_mac};
  const bool is_request =
      (headers.ether_type == EtherType::arp && read_arp_request(packet, request)) ||
      (headers.ether_type == EtherType::ipv6 && read_solicitation(packet, request));
  if (!is_request || request.requester == request.target || is_unspecified(request.requester)) {
    return std::nullopt;
  }
  return request;
}

Bytes build_neighbor_reply(const NeighborRequest& request, const MacAddress& target_mac) {
  const bool is_arp = request.target.is_ipv4();
  std::array<std::uint8_t, vxlan_headers_size> headers{};
  write_vxlan_headers(headers, {.vni = request.vni,
                                .destination_mac = request.requester_mac,
                                .source_mac = target_mac,
                                .ether_type = is_arp ? EtherType::arp : EtherType::ipv6});
  return concatenate_bytes({headers, is_arp ? build_arp_reply(request, target_mac)
                                            : build_advertisement(request, target_mac)});
}

Bytes build_arp_probe(const MacAddress& sender_mac, const IpAddress& target) {
  return concatenate_bytes({arp_request_header, sender_mac.bytes, IpAddress().get_bytes(),
                            MacAddress().bytes, target.get_bytes()});
}

bool is_arp_reply(const VxlanHeaders& headers, ByteSpan packet) {
  return headers.ether_type == EtherType::arp && packet.size() >= arp_packet_size &&
         std::ranges::equal(packet.first(arp_reply_header.size()), arp_reply_header);
}

}  // namespace ipsecgw
