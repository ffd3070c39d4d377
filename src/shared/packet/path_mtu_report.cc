#include "shared/packet/path_mtu_report.h"

#include "shared/packet/checksum.h"
#include "shared/packet/icmp_error.h"

namespace ipsecgw {
namespace {

constexpr std::size_t mtu_offset = 4;
constexpr std::size_t address_size_offset = 6;
constexpr std::size_t report_header_size = 7;

struct TooBigMessage {
  PathMtuReport report;  // Without its SPI.
  bool is_udp = false;
  ByteSpan quoted_payload;
};

std::optional<TooBigMessage> parse_message(ByteSpan message, AddressFamily family) {
  // The gateway sends no options or extension headers, apart from those of fragments.
  const std::size_t header_size = get_ip_header_size(family);
  if (message.size() < icmp_header_size + header_size ||
      read_big_endian<std::uint16_t>(message.data()) !=
          get_icmp_type_and_code(IcmpErrorKind::too_big, family)) {
    return std::nullopt;
  }
  const bool is_ipv4 = family == AddressFamily::ipv4;
  // The kernel verifies only ICMPv6 checksums for a raw socket.
  if (is_ipv4 && sum_words(message) != 0xffff) return std::nullopt;
  const std::uint32_t mtu = is_ipv4 ? read_big_endian<std::uint16_t>(&message[6])
                                    : read_big_endian<std::uint32_t>(&message[4]);
  if (mtu < get_min_mtu(family) || mtu > UINT16_MAX) return std::nullopt;

  const ByteSpan quote = message.subspan(icmp_header_size);
  const std::uint8_t protocol = quote[is_ipv4 ? 9 : 6];
  if (protocol != ip_protocol_esp && protocol != ip_protocol_udp) return std::nullopt;
  const bool is_udp = protocol == ip_protocol_udp;
  const std::size_t payload_offset = header_size + (is_udp ? udp_header_size : 0);
  if (quote.size() < payload_offset) return std::nullopt;
  return TooBigMessage{
      {.peer = is_ipv4 ? IpAddress::read_ipv4(&quote[16]) : IpAddress::read_ipv6(&quote[24]),
       .mtu = static_cast<std::uint16_t>(mtu)},
      is_udp,
      quote.subspan(payload_offset)};
}

}  // namespace

std::optional<PathMtuReport> parse_too_big_message(ByteSpan message, AddressFamily family) {
  const std::optional<TooBigMessage> parsed = parse_message(message, family);
  if (!parsed || parsed->quoted_payload.size() < sizeof(Spi)) return std::nullopt;
  const auto spi = read_big_endian<Spi>(parsed->quoted_payload.data());
  if (spi == 0) return std::nullopt;  // It is also the non-ESP marker of an IKE message.
  return PathMtuReport{parsed->report.peer, spi, parsed->report.mtu};
}

ByteSpan find_quoted_udp_payload(ByteSpan message, AddressFamily family) {
  const std::optional<TooBigMessage> parsed = parse_message(message, family);
  return parsed && parsed->is_udp ? parsed->quoted_payload : ByteSpan();
}

void append_path_mtu_report(const PathMtuReport& report, Bytes& output) {
  const ByteSpan address = report.peer.get_bytes();
  const std::size_t offset = output.size();
  output.resize(offset + report_header_size + address.size());
  write_big_endian(&output[offset], report.outbound_spi);
  write_big_endian(&output[offset + mtu_offset], report.mtu);
  output[offset + address_size_offset] = static_cast<std::uint8_t>(address.size());
  std::ranges::copy(address, &output[offset + report_header_size]);
}

std::optional<PathMtuReport> read_path_mtu_report(ByteSpan& input) {
  if (input.size() < report_header_size) return std::nullopt;
  const std::size_t size = report_header_size + input[address_size_offset];
  if (input.size() < size) return std::nullopt;
  const auto peer = IpAddress::from_bytes(input.first(size).subspan(report_header_size));
  if (!peer) return std::nullopt;
  const PathMtuReport report{.peer = *peer,
                             .outbound_spi = read_big_endian<Spi>(input.data()),
                             .mtu = read_big_endian<std::uint16_t>(&input[mtu_offset])};
  if (report.mtu < get_min_mtu(peer->get_family())) return std::nullopt;
  input = input.subspan(size);
  return report;
}

}  // namespace ipsecgw
