// What a tenant network sends: VXLAN, ARP, neighbor discovery, IP, and packets with offloads.
#include "fuzz/fuzz_target.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/ipv4_fragmentation.h"
#include "shared/packet/neighbor_discovery.h"
#include "shared/packet/offload.h"
#include "shared/packet/tcp_header.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw::fuzz {
namespace {

void check_segments(ByteSpan packet, const IpPacketInfo& info) {
  std::vector<Bytes> segments;
  segment_tcp_packet(
      packet, info, [&](std::size_t size) { return MutableByteSpan(segments.emplace_back(size)); });
  for (const Bytes& segment : segments) {
    const auto parsed = parse_ip_packet(segment);
    IPSECGW_CHECK(parsed && parsed->total_size == segment.size() && parsed->source == info.source &&
                      parsed->destination == info.destination &&
                      segment.size() <= segmented_packet_size,
                  "invalid segment of {} bytes", segment.size());
  }
}

void check_fragments(ByteSpan packet, const IpPacketInfo& info) {
  constexpr std::size_t mtu = 100;
  std::vector<Bytes> fragments;
  fragment_ipv4_packet(packet, info, mtu, [&](std::size_t size) {
    return MutableByteSpan(fragments.emplace_back(size));
  });
  std::size_t expected_offset = info.fragment_offset;
  for (const Bytes& fragment : fragments) {
    const auto parsed = parse_ip_packet(fragment);
    IPSECGW_CHECK(parsed && parsed->fragment_offset == expected_offset && fragment.size() <= mtu,
                  "invalid fragment at expected_offset={}", expected_offset);
    expected_offset += fragment.size() - parsed->header_size;
  }
}

void check_ip_packet(ByteSpan input) {
  const auto info = parse_ip_packet(input);
  if (!info) return;
  IPSECGW_CHECK(info->header_size <= info->total_size && info->total_size <= input.size(),
                "header_size={} and total_size={} in {} bytes", info->header_size, info->total_size,
                input.size());
  Bytes packet(input.begin(), input.begin() + info->total_size);
  const PendingOffload offload = detect_offload(packet, *info);
  if (offload == PendingOffload::checksum) complete_checksum(packet, *info);
  if (offload == PendingOffload::tcp_segmentation) check_segments(packet, *info);
  if (is_tcp_syn(packet, *info)) clamp_tcp_mss(packet, *info, min_ipv6_mtu);
  if (can_fragment_packet(packet, *info)) check_fragments(packet, *info);
  IcmpErrorBuffer buffer;
  const ByteSpan error = write_icmp_error({}, packet, *info, buffer);
  IPSECGW_CHECK(error.empty() || parse_ip_packet(error), "invalid ICMP error of {} bytes",
                error.size());
}

// Returns a packet whose checksum is left to a network card.
Bytes make_tcp_packet(const IpAddress& address, std::size_t segment_size) {
  constexpr std::size_t checksum_offset = 16;
  Bytes segment = decode_hex("0001 0002 00000001 00000001 5018 ffff 0000 0000");
  segment.resize(segment_size);
  Bytes packet = make_ip_packet({address, address, ip_protocol_tcp}, segment);
  const IpPacketInfo info = parse_ip_packet(packet).value();
  for (std::uint16_t sum = 1; detect_offload(packet, info) == PendingOffload::none; ++sum) {
    IPSECGW_CHECK(sum != 0, "no checksum marks segment_size={} as offloaded", segment_size);
    write_big_endian(&packet[info.header_size + checksum_offset], sum);
  }
  return packet;
}

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  const auto add_seed = [&](EtherType ether_type, const Bytes& packet) {
    seeds.push_back(make_vxlan_datagram({.vni = 100, .ether_type = ether_type}, packet));
  };
  add_seed(EtherType::arp,
           decode_hex("0001 0800 06 04 0001 020000000002 0a020002 000000000000 0a020001"));
  add_seed(EtherType::ipv4, make_udp_packet("10.2.0.1:1", "10.1.0.1:2"));
  const IpAddress ipv6_address = make_address("fe80::2");
  add_seed(EtherType::ipv6,
           make_ip_packet({ipv6_address, make_address("ff02::1:ff00:1"), ip_protocol_icmpv6, 255},
                          decode_hex("8700 7c9c 00000000 fe800000000000000000000000000001")));
  // Hop-by-hop options, a fragment header and UDP.
  add_seed(EtherType::ipv6,
           make_ip_packet({ipv6_address, ipv6_address, 0},
                          decode_hex("2c00010400000000 1100000100000007 0001000200080000")));
  for (const IpAddress& address : {make_address("10.2.0.1"), ipv6_address}) {
    for (const std::size_t size : {40, 1500}) {
      add_seed(get_ether_type(address.get_family()), make_tcp_packet(address, size));
    }
  }
  return seeds;
}

void run_input(ByteSpan input) {
  const auto headers = parse_vxlan_headers(input);
  if (!headers) return;
  const ByteSpan packet = input.subspan(vxlan_headers_size);
  if (const auto request = parse_neighbor_request(*headers, packet)) {
    const Vni vni = parse_vxlan_headers(build_neighbor_reply(*request, {})).value().vni;
    IPSECGW_CHECK(vni == headers->vni, "the reply has vni={}, expected {}", vni, headers->vni);
  }
  check_ip_packet(packet);
}

}  // namespace ipsecgw::fuzz
