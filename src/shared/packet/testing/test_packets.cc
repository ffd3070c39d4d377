#include "shared/packet/testing/test_packets.h"

#include "shared/common/testing/seeded_random.h"

namespace ipsecgw {
namespace {

Bytes prepend_zeros(std::size_t zero_count, ByteSpan bytes) {
  Bytes result(zero_count + bytes.size());
  std::ranges::copy_backward(bytes, result.end());
  return result;
}

}  // namespace

IpAddress make_address(std::string_view text) { return IpAddress::parse(text).value(); }
IpPrefix make_prefix(std::string_view text) { return IpPrefix::parse(text).value(); }
Endpoint make_endpoint(std::string_view text) { return Endpoint::parse(text).value(); }

Bytes make_payload(std::size_t size, std::uint64_t seed) {
  Bytes payload(size);
  SeededRandom(seed).fill_bytes(payload);
  return payload;
}

Bytes make_ip_packet(const IpHeader& header, ByteSpan payload) {
  Bytes packet = prepend_zeros(get_ip_header_size(header.source.get_family()), payload);
  write_ip_header(packet, header);
  return packet;
}

Bytes make_udp_packet(std::string_view source, std::string_view destination,
                      std::size_t payload_size) {
  const Endpoint source_endpoint = make_endpoint(source);
  Bytes packet =
      prepend_zeros(get_ip_header_size(source_endpoint.address.get_family()) + udp_header_size,
                    make_payload(payload_size));
  write_udp_packet_headers(packet, source_endpoint, make_endpoint(destination));
  return packet;
}

Bytes make_vxlan_datagram(const VxlanHeaders& headers, ByteSpan packet) {
  Bytes datagram = prepend_zeros(vxlan_headers_size, packet);
  write_vxlan_headers(datagram, headers);
  return datagram;
}

}  // namespace ipsecgw
