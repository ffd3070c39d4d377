#include "shared/packet/ip_packet.h"

#include "shared/packet/checksum.h"

namespace ipsecgw {
namespace {

constexpr std::uint8_t ipv6_hop_by_hop_options = 0;
constexpr std::uint8_t ip_protocol_dccp = 33;
constexpr std::uint8_t ipv6_routing_header = 43;
constexpr std::uint8_t ipv6_fragment_header = 44;
constexpr std::uint8_t ipv6_destination_options = 60;
constexpr std::uint8_t ip_protocol_sctp = 132;
constexpr std::uint8_t ip_protocol_udp_lite = 136;

constexpr std::uint16_t ipv6_fragment_offset_mask = 0xfff8;
constexpr std::uint32_t ipv6_extension_unit = 8;

void read_ports(ByteSpan input, IpPacketInfo& info) {
  if (info.total_size - info.header_size < 2 * sizeof(std::uint16_t)) return;
  const std::uint8_t* message = &input[info.header_size];
  switch (info.protocol) {
    case ip_protocol_tcp:
    case ip_protocol_udp:
    case ip_protocol_dccp:
    case ip_protocol_sctp:
    case ip_protocol_udp_lite:
      info.destination_port = read_big_endian<std::uint16_t>(message + 2);
      break;
    case ip_protocol_icmp:
    case ip_protocol_icmpv6:
      info.destination_port = read_big_endian<std::uint16_t>(message);
      break;
    case ip_protocol_mobility:
      info.source_port = info.destination_port = static_cast<std::uint16_t>(message[2] << 8U);
      info.has_ports = true;
      return;
    default:
      return;
  }
  info.source_port = read_big_endian<std::uint16_t>(message);
  info.has_ports = true;
}

// Each parse function fills info in place, and returns false if the packet is malformed.
bool parse_ipv4_packet(ByteSpan input, IpPacketInfo& info) {
  const auto fragment_field = read_big_endian<std::uint16_t>(&input[6]);
  info.source = IpAddress::read_ipv4(&input[12]);
  info.destination = IpAddress::read_ipv4(&input[16]);
  info.protocol = input[9];
  info.is_fragment = (fragment_field & (ipv4_more_fragments_flag | ipv4_fragment_offset_mask)) != 0;
  info.fragment_offset = static_cast<std::uint16_t>((fragment_field & ipv4_fragment_offset_mask) *
                                                    fragment_offset_unit);
  info.fragment_id = read_big_endian<std::uint16_t>(&input[4]);
  info.header_size = (input[0] & 0x0fU) * 4;
  info.total_size = read_big_endian<std::uint16_t>(&input[2]);
  if (info.header_size < ipv4_header_size || info.header_size > info.total_size ||
      info.total_size > input.size()) {
    return false;
  }
  if (info.fragment_offset == 0) read_ports(input, info);
  return true;
}

bool is_extension_header(std::uint8_t protocol) {
  return protocol == ipv6_hop_by_hop_options || protocol == ipv6_routing_header ||
         protocol == ipv6_fragment_header || protocol == ipv6_destination_options;
}

bool parse_ipv6_packet(ByteSpan input, IpPacketInfo& info) {
  info.source = IpAddress::read_ipv6(&input[8]);
  info.destination = IpAddress::read_ipv6(&input[24]);
  info.protocol = input[6];
  info.header_size = ipv6_header_size;
  info.total_size = info.header_size + read_big_endian<std::uint16_t>(&input[4]);
  if (info.total_size > input.size()) return false;

  while (is_extension_header(info.protocol)) {
    if (info.header_size + ipv6_extension_unit > info.total_size) return false;
    const std::uint8_t* header = &input[info.header_size];
    const bool is_fragment_header = info.protocol == ipv6_fragment_header;
    info.protocol = header[0];
    info.header_size += ipv6_extension_unit * (is_fragment_header ? 1 : header[1] + 1);
    if (info.header_size > info.total_size) return false;
    if (is_fragment_header) {
      info.is_fragment = true;
      info.fragment_offset = read_big_endian<std::uint16_t>(header + 2) & ipv6_fragment_offset_mask;
      info.fragment_id = read_big_endian<std::uint32_t>(header + 4);
      // Only the first fragment has the remaining headers.
      if (info.fragment_offset != 0) return true;
    }
  }
  read_ports(input, info);
  return true;
}

}  // namespace

Expected<IpPacketInfo, DropReason> parse_ip_packet(ByteSpan input) {
  Expected<IpPacketInfo, DropReason> info;
  const bool is_ipv4 = input.size() >= ipv4_header_size && input[0] >> 4U == 4;
  const bool is_ipv6 = input.size() >= ipv6_header_size && input[0] >> 4U == 6;
  if (!(is_ipv4 ? parse_ipv4_packet(input, *info) : is_ipv6 && parse_ipv6_packet(input, *info))) {
    info = make_unexpected(DropReason::malformed_ip_packet);
  }
  return info;
}

void write_ip_header(MutableByteSpan packet, const IpHeader& header) {
  std::ranges::fill(packet.first(get_ip_header_size(header.source.get_family())), 0);
  if (header.source.is_ipv4()) {
    packet[0] = 0x45;
    packet[1] = header.ds_field;
    write_big_endian(&packet[2], static_cast<std::uint16_t>(packet.size()));
    write_big_endian(&packet[6], ipv4_dont_fragment_flag);
    packet[8] = header.hop_limit;
    packet[9] = header.protocol;
    std::ranges::copy(header.source.get_bytes(), &packet[12]);
    std::ranges::copy(header.destination.get_bytes(), &packet[16]);
    write_checksum(packet.first(ipv4_header_size), ipv4_checksum_offset);
  } else {
    write_big_endian(&packet[0], static_cast<std::uint16_t>(0x6000U | (header.ds_field << 4U)));
    write_big_endian(&packet[4], static_cast<std::uint16_t>(packet.size() - ipv6_header_size));
    packet[6] = header.protocol;
    packet[7] = header.hop_limit;
    std::ranges::copy(header.source.get_bytes(), &packet[8]);
    std::ranges::copy(header.destination.get_bytes(), &packet[24]);
  }
}

void write_udp_packet_headers(MutableByteSpan packet, const Endpoint& source,
                              const Endpoint& destination, bool has_udp_checksum,
                              std::uint8_t ds_field) {
  write_ip_header(packet, {.source = source.address,
                           .destination = destination.address,
                           .protocol = ip_protocol_udp,
                           .ds_field = ds_field});
  const MutableByteSpan datagram = packet.subspan(get_ip_header_size(source.address.get_family()));
  write_big_endian(&datagram[0], source.port);
  write_big_endian(&datagram[2], destination.port);
  write_big_endian(&datagram[4], static_cast<std::uint16_t>(datagram.size()));
  if (!has_udp_checksum) return write_big_endian<std::uint16_t>(&datagram[udp_checksum_offset], 0);
  write_udp_checksum(datagram, sum_pseudo_header(source.address, destination.address,
                                                 ip_protocol_udp, datagram.size()));
}

}  // namespace ipsecgw
