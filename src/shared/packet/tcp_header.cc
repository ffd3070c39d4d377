#include "shared/packet/tcp_header.h"

#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {
namespace {

constexpr std::size_t option_header_size = 2;

}  // namespace

void clamp_tcp_mss(MutableByteSpan packet, const IpPacketInfo& info, std::size_t mtu) {
  const MutableByteSpan segment = packet.subspan(info.header_size);
  const std::size_t header_size = get_tcp_header_size(segment);
  if (header_size < min_tcp_header_size || header_size > segment.size()) return;
  // The MSS excludes only the fixed headers (RFC 9293, section 3.7.1).
  const auto max_mss = static_cast<std::uint16_t>(
      mtu - get_ip_header_size(info.source.get_family()) - min_tcp_header_size);
  const MutableByteSpan options = segment.first(header_size).subspan(min_tcp_header_size);
  const std::uint16_t old_sum = sum_words(options);

  MutableByteSpan remaining = options;
  while (remaining.size() >= tcp_mss_option_size && remaining[0] != tcp_end_of_options) {
    if (remaining[0] == tcp_no_operation_option) {
      remaining = remaining.subspan(1);
      continue;
    }
    const std::size_t option_size = remaining[1];
    if (option_size < option_header_size || option_size > remaining.size()) break;
    if (remaining[0] == tcp_mss_option && option_size == tcp_mss_option_size) {
      std::uint8_t* mss = &remaining[option_header_size];
      write_big_endian(mss, std::min(read_big_endian<std::uint16_t>(mss), max_mss));
    }
    remaining = remaining.subspan(option_size);
  }
  const std::uint16_t new_sum = sum_words(options);
  if (new_sum != old_sum) update_checksum(&segment[tcp_checksum_offset], old_sum, new_sum);
}

}  // namespace ipsecgw
