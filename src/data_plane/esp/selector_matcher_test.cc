#include "data_plane/esp/selector_matcher.h"

#include <gtest/gtest.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw::esp {
namespace {

proto::TrafficSelector make_selector(std::string_view prefix_text, std::uint8_t protocol = 0,
                                     std::uint16_t first_port = 0,
                                     std::uint16_t last_port = 65535) {
  const IpPrefix prefix = IpPrefix::parse(prefix_text).value();
  proto::TrafficSelector selector;
  selector.set_first_address(to_proto(prefix.address));
  selector.set_last_address(to_proto(prefix.get_last_address()));
  selector.set_ip_protocol(protocol);
  selector.set_first_port(first_port);
  selector.set_last_port(last_port);
  return selector;
}

SelectorMatcher make_matcher(const std::vector<proto::TrafficSelector>& local_selectors,
                             const std::vector<proto::TrafficSelector>& remote_selectors) {
  proto::ChildSaParameters parameters;
  parameters.mutable_local_selectors()->Add(local_selectors.begin(), local_selectors.end());
  parameters.mutable_remote_selectors()->Add(remote_selectors.begin(), remote_selectors.end());
  return SelectorMatcher(parameters);
}

IpPacketInfo make_packet(std::string_view source, std::string_view destination,
                         std::optional<std::uint16_t> destination_port = 443,
                         std::uint8_t protocol = ip_protocol_tcp) {
  return {.source = IpAddress::parse(source).value(),
          .destination = IpAddress::parse(destination).value(),
          .protocol = protocol,
          .has_ports = destination_port.has_value(),
          .destination_port = destination_port.value_or(0)};
}

TEST(SelectorMatcherTest, MatchesInclusiveRangesInOneDirection) {
  const SelectorMatcher matcher = make_matcher(
      {make_selector("10.2.0.0/24"), make_selector("10.4.0.0/24")}, {make_selector("10.1.0.0/24")});
  EXPECT_TRUE(matcher.matches_inbound(make_packet("10.1.0.0", "10.2.0.255")));
  EXPECT_TRUE(matcher.matches_outbound(make_packet("10.4.0.1", "10.1.0.1")));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.4.0.1", "10.1.0.1")));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.0.255.255", "10.2.0.1")));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.1.0")));
  EXPECT_FALSE(SelectorMatcher().matches_inbound(make_packet("10.1.0.1", "10.2.0.1")));
}

TEST(SelectorMatcherTest, SeparatesAddressFamilies) {
  const SelectorMatcher matcher = make_matcher({make_selector("::/0")}, {make_selector("::/64")});
  EXPECT_TRUE(matcher.matches_inbound(make_packet("::a01:1", "2001:db8::1")));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("0:0:0:1::", "2001:db8::1")));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.1")));
}

TEST(SelectorMatcherTest, MatchesProtocolAndPorts) {
  const SelectorMatcher matcher =
      make_matcher({make_selector("10.2.0.1", ip_protocol_tcp, 0, 443),
                    make_selector("10.2.0.2", ip_protocol_tcp, 65535, 0)},
                   {make_selector("10.1.0.1")});
  EXPECT_TRUE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.1", 443)));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.1", 444)));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.1", 443, ip_protocol_udp)));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.1", std::nullopt)));
  EXPECT_TRUE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.2", std::nullopt)));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.2", 443)));
}

TEST(SelectorMatcherTest, OpaqueSelectorReceivesAnIcmpTypeThatItMayNotSend) {
  const SelectorMatcher matcher =
      make_matcher({make_selector("10.2.0.1", ip_protocol_icmp, 0, 0)},
                   {make_selector("10.1.0.1", ip_protocol_icmp, 65535, 0)});
  EXPECT_TRUE(matcher.matches_outbound(make_packet("10.2.0.1", "10.1.0.1", 0, ip_protocol_icmp)));
  EXPECT_FALSE(matcher.matches_inbound(make_packet("10.1.0.1", "10.2.0.1", 0, ip_protocol_icmp)));
}

TEST(SelectorMatcherTest, OpaqueSelectorRefusesAFragmentThatOverlapsTheTransportHeader) {
  const SelectorMatcher matcher = make_matcher(
      {make_selector("10.2.0.1", ip_protocol_tcp, 65535, 0)}, {make_selector("10.1.0.1")});
  IpPacketInfo fragment = make_packet("10.1.0.1", "10.2.0.1", std::nullopt);
  fragment.fragment_offset = 8;
  EXPECT_FALSE(matcher.matches_inbound(fragment));
  fragment.fragment_offset = 16;
  EXPECT_TRUE(matcher.matches_inbound(fragment));
}

}  // namespace
}  // namespace ipsecgw::esp
