#include "shared/packet/icmp_error.h"

#include "shared/packet/checksum.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {
namespace {

constexpr std::array<unsigned, 5> icmp_error_types{3, 4, 5, 11, 12};
constexpr unsigned first_informational_icmpv6_type = 128;
constexpr unsigned icmpv6_redirect_type = 137;

// RFC 1812, section 4.3.2.7, and RFC 4443, section 2.4.
bool is_icmp_error(const IpPacketInfo& info) {
  const unsigned type = info.source_port >> 8U;
  if (info.protocol == ip_protocol_icmp) return std::ranges::count(icmp_error_types, type) != 0;
  return info.protocol == ip_protocol_icmpv6 &&
         (type < first_informational_icmpv6_type || type == icmpv6_redirect_type);
}

bool is_unicast(const IpAddress& address) {
  const std::uint8_t first_multicast_byte = address.is_ipv4() ? 224 : 255;
  return !is_unspecified(address) && address.get_bytes()[0] < first_multicast_byte;
}

}  // namespace

std::uint16_t get_icmp_type_and_code(IcmpErrorKind kind, AddressFamily family) {
  const bool is_ipv4 = family == AddressFamily::ipv4;
  if (kind == IcmpErrorKind::too_big) return is_ipv4 ? 0x0304 : 0x0200;
  return is_ipv4 ? 0x0b00 : 0x0300;
}

MutableByteSpan write_icmp_error(const IcmpError& error, ByteSpan packet, const IpPacketInfo& info,
                                 IcmpErrorBuffer& buffer) {
  if (info.fragment_offset != 0 || is_icmp_error(info) || !is_unicast(info.source) ||
      !is_unicast(info.destination)) {
    return {};
  }
  const AddressFamily family = info.source.get_family();
  const bool is_ipv4 = info.source.is_ipv4();
  const std::size_t headers_size = get_ip_header_size(family) + icmp_header_size;
  const MutableByteSpan output =
      std::span(buffer).first(std::min(headers_size + packet.size(), get_min_mtu(family)));
  const std::uint8_t protocol = is_ipv4 ? ip_protocol_icmp : ip_protocol_icmpv6;
  write_ip_header(output, {info.destination, info.source, protocol});

  const MutableByteSpan message = output.subspan(get_ip_header_size(family));
  write_big_endian(message.data(), get_icmp_type_and_code(error.kind, family));
  write_big_endian(&message[4], static_cast<std::uint32_t>(error.mtu));
  copy_bytes(packet.first(output.size() - headers_size), message.subspan(icmp_header_size));
  write_checksum(
      message, icmp_checksum_offset,
      is_ipv4 ? 0 : sum_pseudo_header(info.destination, info.source, protocol, message.size()));
  return output;
}

std::optional<IpPacketInfo> parse_reversed_quote(ByteSpan packet, const IpPacketInfo& info) {
  constexpr std::size_t ipv6_payload_length_offset = 4;
  const std::size_t quote_offset = info.header_size + icmp_header_size;
  const AddressFamily family = info.source.get_family();
  if (info.is_fragment || !is_icmp_error(info) || !is_unicast(info.source) ||
      info.total_size < quote_offset + get_ip_header_size(family)) {
    return std::nullopt;
  }
  // The quote is usually truncated, so a copy gets the length that it really has.
  IcmpErrorBuffer buffer;
  const auto size =
      static_cast<std::uint16_t>(std::min(info.total_size - quote_offset, buffer.size()));
  const MutableByteSpan quote = std::span(buffer).first(size);
  copy_bytes(packet.subspan(quote_offset, size), quote);
  if (family == AddressFamily::ipv4) {
    write_big_endian(&quote[ipv4_total_length_offset], size);
  } else {
    write_big_endian(&quote[ipv6_payload_length_offset],
                     static_cast<std::uint16_t>(size - ipv6_header_size));
  }
  auto reply = parse_ip_packet(quote);
  if (!reply || reply->source != info.destination) return std::nullopt;
  std::swap(reply->source, reply->destination);
  std::swap(reply->source_port, reply->destination_port);
  return *reply;
}

void set_icmp_source(MutableByteSpan packet, IpPacketInfo& info, const IpAddress& source) {
  constexpr std::size_t ipv4_source_offset = 12;
  constexpr std::size_t ipv6_source_offset = 8;
  // Of the two headers' checksums, IPv4's and ICMPv6's cover the address.
  const std::size_t checksum_offset =
      source.is_ipv4() ? ipv4_checksum_offset : info.header_size + icmp_checksum_offset;
  update_checksum(&packet[checksum_offset], sum_words(info.source.get_bytes()),
                  sum_words(source.get_bytes()));
  copy_bytes(source.get_bytes(),
             packet.subspan(source.is_ipv4() ? ipv4_source_offset : ipv6_source_offset,
                            source.get_bytes().size()));
  info.source = source;
}

}  // namespace ipsecgw
