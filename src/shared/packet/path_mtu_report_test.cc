#include "shared/packet/path_mtu_report.h"

#include <gtest/gtest.h>

#include "shared/common/testing/hex.h"
#include "shared/packet/checksum.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

Bytes make_error_with_short_quote(std::string_view source) {
  Bytes message = decode_hex("0304 0000 0000 0578");
  const Bytes packet = make_udp_packet(source, "198.51.100.2:4789", 1400);
  message.insert(message.end(), packet.begin(),
                 packet.begin() + ipv4_header_size + udp_header_size);
  write_big_endian(&message[2], static_cast<std::uint16_t>(~sum_words(message)));
  return message;
}

TEST(PathMtuReportTest, ShortQuoteCountsOnlyForAVxlanSourcePort) {
  const Bytes vxlan_error = make_error_with_short_quote("198.51.100.1:49152");
  EXPECT_EQ(parse_vtep_too_big_message(vxlan_error, AddressFamily::ipv4),
            (PathMtuReport{make_address("198.51.100.2"), vtep_report_spi, 1400}));
  const Bytes esp_error = make_error_with_short_quote("198.51.100.1:4500");
  EXPECT_FALSE(parse_vtep_too_big_message(esp_error, AddressFamily::ipv4));
  EXPECT_FALSE(parse_too_big_message(esp_error, AddressFamily::ipv4));
}

}  // namespace
}  // namespace ipsecgw
