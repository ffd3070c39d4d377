#include "shared/packet/icmp_echo.h"

#include "shared/packet/checksum.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/icmp_error.h"

namespace ipsecgw {
namespace {

struct EchoNumbers {
  std::uint8_t protocol;
  std::uint8_t request_type;
  std::uint8_t reply_type;
};

EchoNumbers get_echo_numbers(const IpAddress& address) {
  return address.is_ipv4() ? EchoNumbers{ip_protocol_icmp, 8, 0}
                           : EchoNumbers{ip_protocol_icmpv6, 128, 129};
}

std::uint16_t get_initial_sum(const IpHeader& header, std::size_t message_size) {
  if (header.source.is_ipv4()) return 0;
  return sum_pseudo_header(header.source, header.destination, header.protocol, message_size);
}

// The result has message, with type and a new checksum.
Bytes build_echo_packet(const IpHeader& header, std::uint8_t type, ByteSpan message) {
  Bytes packet(get_ip_header_size(header.source.get_family()) + message.size());
  write_ip_header(packet, header);
  const MutableByteSpan output = MutableByteSpan(packet).last(message.size());
  copy_bytes(message, output);
  output[0] = type;
  write_checksum(output, icmp_checksum_offset, get_initial_sum(header, message.size()));
  return packet;
}

}  // namespace

Bytes build_echo_request(const IpAddress& source, const IpAddress& destination,
                         const EchoBody& body) {
  Bytes message(icmp_header_size);
  write_big_endian(&message[4], body.identifier);
  write_big_endian(&message[6], body.sequence_number);
  message.insert(message.end(), body.data.begin(), body.data.end());
  const EchoNumbers numbers = get_echo_numbers(source);
  return build_echo_packet({source, destination, numbers.protocol}, numbers.request_type, message);
}

Bytes build_echo_reply(ByteSpan packet, const IpPacketInfo& info) {
  const EchoNumbers numbers = get_echo_numbers(info.source);
  const IpHeader header{info.destination, info.source, numbers.protocol};
  const ByteSpan message = packet.first(info.total_size).subspan(info.header_size);
  if (info.protocol != numbers.protocol || info.is_fragment || message.size() < icmp_header_size ||
      message[0] != numbers.request_type ||
      sum_words(message, get_initial_sum(header, message.size())) != UINT16_MAX) {
    return {};
  }
  return build_echo_packet(header, numbers.reply_type, message);
}

}  // namespace ipsecgw
