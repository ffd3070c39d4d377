#include "shared/packet/ip_packet.h"

#include <gtest/gtest.h>

#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

// Packets from 10.0.0.1 to 10.0.0.2 and from 2001:db8::1 to 2001:db8::2. Arguments are hexadecimal.
Bytes make_ipv4(const std::string& first_word, const std::string& fragment_field,
                const std::string& protocol, const std::string& rest) {
  return decode_hex(first_word + "0000" + fragment_field + "40" + protocol +
                    "0000 0a000001 0a000002" + rest);
}

Bytes make_ipv6(std::uint8_t next_header, std::string_view payload) {
  return make_ip_packet({make_address("2001:db8::1"), make_address("2001:db8::2"), next_header},
                        decode_hex(payload));
}

std::string describe_packet(ByteSpan packet) {
  const auto info = parse_ip_packet(packet);
  if (!info) return std::string(to_string(info.error()));
  return fmt::format("protocol={} header={} total={}{}{}", info->protocol, info->header_size,
                     info->total_size, info->is_fragment ? " fragment" : "",
                     info->has_ports
                         ? fmt::format(" ports={},{}", info->source_port, info->destination_port)
                         : "");
}

TEST(IpPacketTest, ParsesHeaders) {
  const std::string malformed = "malformed_ip_packet";
  const std::vector<std::tuple<std::string, Bytes, std::string>> cases = {
      {"padded UDP", make_ipv4("45000018", "4000", "11", "00010002 ffff"),
       "protocol=17 header=20 total=24 ports=1,2"},
      {"options", make_ipv4("4600001c", "0000", "06", "01010101 00030004"),
       "protocol=6 header=24 total=28 ports=3,4"},
      {"ICMP", make_ipv4("45000018", "0000", "01", "0801abcd"),
       "protocol=1 header=20 total=24 ports=2049,2049"},
      {"GRE", make_ipv4("45000018", "0000", "2f", "00010002"), "protocol=47 header=20 total=24"},
      {"ports in padding", make_ipv4("45000017", "0000", "11", "00010002"),
       "protocol=17 header=20 total=23"},
      {"first fragment", make_ipv4("45000018", "2000", "11", "00010002"),
       "protocol=17 header=20 total=24 fragment ports=1,2"},
      {"last fragment", make_ipv4("45000018", "0001", "11", "00010002"),
       "protocol=17 header=20 total=24 fragment"},
      {"short header length", make_ipv4("44000014", "0000", "11", ""), malformed},
      {"header beyond total", make_ipv4("46000014", "0000", "11", "01010101"), malformed},
      {"version 5", make_ipv4("55000014", "0000", "11", ""), malformed},
      {"IPv6 TCP", make_ipv6(6, "00050006"), "protocol=6 header=40 total=44 ports=5,6"},
      {"extension headers",
       make_ipv6(0, "3c00000000000000 1101000000000000 0000000000000000 00070008"),
       "protocol=17 header=64 total=68 ports=7,8"},
      {"first IPv6 fragment", make_ipv6(44, "11ff000100000000 00070008"),
       "protocol=17 header=48 total=52 fragment ports=7,8"},
      {"later IPv6 fragment", make_ipv6(44, "3c00000800000000 00070008"),
       "protocol=60 header=48 total=52 fragment"},
      {"missing extension header", make_ipv6(43, "11"), malformed},
      {"extension beyond total", make_ipv6(43, "1101000000000000"), malformed}};
  for (const auto& [name, packet, expected] : cases)
    EXPECT_EQ(describe_packet(packet), expected) << name;
}

TEST(IpPacketTest, RejectsEveryTruncation) {
  for (Bytes packet : {make_ipv4("45000018", "0000", "11", "00010002"), make_ipv6(6, "00050006")}) {
    while (!packet.empty()) {
      packet = Bytes(packet.begin(), packet.end() - 1);
      EXPECT_FALSE(parse_ip_packet(packet)) << "size=" << packet.size();
    }
  }
}

// Scapy computed the expected bytes.
TEST(IpPacketTest, WritesUdpPacketsWithChecksums) {
  const std::vector<std::array<std::string_view, 3>> cases = {
      {"10.0.0.1:1", "10.0.0.2:2",
       "4500001f 00004000 401126cc 0a000001 0a000002 00010002 000beed2 fefefe"},
      {"[2001:db8::1]:1", "[2001:db8::2]:2",
       "60000000 000b1140 20010db8 00000000 00000000 00000001 20010db8 00000000 00000000 00000002 "
       "00010002 000ba760 fefefe"}};
  for (const auto& [source, destination, expected_hex] : cases) {
    const Bytes expected = decode_hex(expected_hex);
    Bytes packet(expected.size(), 0xfe);
    write_udp_packet_headers(packet, make_endpoint(source), make_endpoint(destination));

    EXPECT_EQ(packet, expected);
    EXPECT_EQ(parse_ip_packet(packet).value().source, make_endpoint(source).address);
    EXPECT_EQ(parse_ip_packet(packet).value().destination, make_endpoint(destination).address);
  }
}

TEST(VxlanTest, MatchesTheHeadersOfTheLinuxKernel) {
  const Bytes captured = decode_hex("08000000 00006400 020000000001 0e65ec1e6ffb 0800");
  const VxlanHeaders headers{100, MacAddress::parse("02:00:00:00:00:01").value(),
                             MacAddress::parse("0e:65:ec:1e:6f:fb").value(), EtherType::ipv4};

  EXPECT_EQ(parse_vxlan_headers(captured), headers);
  EXPECT_EQ(make_vxlan_datagram(headers, {}), captured);
}

TEST(IpPacketTest, ReadsTheTypeOfAMobilityHeaderAsItsPorts) {
  const Bytes packet =
      make_ip_packet({make_address("fd00::1"), make_address("fd00::2"), ip_protocol_mobility},
                     decode_hex("3b00 05ff 0000 0000"));
  EXPECT_EQ(parse_ip_packet(packet).value().source_port, 0x0500);
}

}  // namespace
}  // namespace ipsecgw
