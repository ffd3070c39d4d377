#include "data_plane/packet_io/socket_filter.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "data_plane/packet_io/udp_socket.h"
#include "shared/common/testing/hex.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr int copy_count = 64;

Bytes make_datagram(Vni vni, std::string_view destination) {
  const EtherType type = get_ether_type(make_endpoint(destination).address.get_family());
  return make_vxlan_datagram({.vni = vni, .ether_type = type},
                             make_udp_packet(destination, destination));
}

// The parameter is the local endpoint.
class SocketFilterTest : public testing::TestWithParam<const char*> {
 protected:
  [[nodiscard]] FlowIds get_flows(ByteSpan payload) const {
    const ByteSpan source = sender_->get_local_endpoint().address.get_bytes();
    const IngressDatagram datagram{side_, source.data(), static_cast<std::uint32_t>(source.size()),
                                   payload.data(), std::to_address(payload.end())};
    return get_flow_ids(&datagram, rules_.seed);
  }

  void add_rule(FlowKind kind, ByteSpan payload, std::uint16_t pass_limit) {
    rules_.rules[rules_.rule_count++] = get_flows(payload).ids[kind] | pass_limit;
    std::sort(rules_.rules, rules_.rules + rules_.rule_count);
  }

  // Returns how many of copy_count copies of payload the kernel passes.
  int count_passed_copies(ByteSpan payload) {
    EXPECT_TRUE(receiver_->set_ingress_rules(rules_, side_));
    const Endpoint& destination = receiver_->get_local_endpoint();
    for (int index = 0; index < copy_count; ++index) sender_->send_datagram(destination, payload);
    int count = 0;
    pollfd descriptor{.fd = receiver_->get_descriptor(), .events = POLLIN};
    const int timeout_ms = get_pass_limit(payload) == max_pass_limit ? 5000 : 20;
    while (count < copy_count && poll(&descriptor, 1, timeout_ms) == 1) {
      count += static_cast<int>(receiver_->receive_batch().datagrams.size());
    }
    return count;
  }

  [[nodiscard]] std::uint32_t get_pass_limit(ByteSpan payload) const {
    const FlowIds flows = get_flows(payload);
    return find_pass_limit(&rules_, &flows);
  }

  // Each requires the kernel to agree with find_pass_limit().
  void expect_passed(ByteSpan payload) {
    EXPECT_EQ(get_pass_limit(payload), max_pass_limit);
    EXPECT_EQ(count_passed_copies(payload), copy_count) << "size=" << payload.size();
  }
  void expect_dropped(ByteSpan payload) {
    EXPECT_EQ(get_pass_limit(payload), 0);
    EXPECT_LE(count_passed_copies(payload), 2) << "size=" << payload.size();
  }

  IngressSide side_ = ingress_side_tenant;
  IngressRules rules_{.seed = 0xdeadbeef};
  DropCounters drops_;
  std::unique_ptr<UdpSocket> sender_ =
      UdpSocket::open({.local_endpoint = make_endpoint(GetParam())}, drops_).value();
  std::unique_ptr<UdpSocket> receiver_ =
      UdpSocket::open({.local_endpoint = make_endpoint(GetParam())}, drops_).value();
};

TEST_P(SocketFilterTest, DestinationRuleOverridesNetworkRule) {
  add_rule(flow_kind_vni, make_datagram(100, "10.1.0.1:9"), 0);
  for (const char* destination : {"10.1.0.2:9", "[fd00::2]:9"}) {
    add_rule(flow_kind_vni_and_destination, make_datagram(100, destination), max_pass_limit);
    expect_passed(make_datagram(100, destination));
  }
  expect_dropped(make_datagram(100, "10.1.0.3:9"));
  expect_dropped(make_datagram(100, "[fd00::3]:9"));
  expect_passed(make_datagram(200, "10.1.0.3:9"));
  EXPECT_EQ(drops_.get_total_count(), 0);
}

TEST_P(SocketFilterTest, TunnelRuleOverridesPeerRuleUntilBothAreRemoved) {
  side_ = ingress_side_peer;
  add_rule(flow_kind_peer, Bytes(4), 0);
  add_rule(flow_kind_peer_and_tunnel, Bytes{0, 0, 0x10, 1}, max_pass_limit);
  expect_passed(Bytes{0, 0, 0x10, 2});
  expect_dropped(Bytes{0, 0, 0x20, 1});
  rules_.rule_count = 0;
  expect_passed(Bytes{0, 0, 0x20, 1});
  EXPECT_EQ(drops_.get_total_count(), 0);
}

TEST_P(SocketFilterTest, PeerRuleOverridesTheRuleForAnyPeer) {
  side_ = ingress_side_peer;
  add_rule(flow_kind_any_peer, Bytes(4), 0);
  expect_dropped(Bytes(4));
  add_rule(flow_kind_peer, Bytes(4), max_pass_limit);
  expect_passed(Bytes(4));
}

TEST_P(SocketFilterTest, IkeAndEspOfAnyPeerHaveSeparateRules) {
  side_ = ingress_side_peer;
  const Bytes ike = decode_hex("0102030405060708 0000000000000000 21202208 00000000 0000001c");
  const Bytes marked_ike =
      decode_hex("00000000 0102030405060708 0102030405060708 2e202520 00000002 0000001c");
  const Bytes esp(64, 0x55);
  add_rule(flow_kind_any_peer, esp, 0);
  expect_dropped(esp);
  expect_passed(ike);
  expect_passed(marked_ike);
  rules_.rule_count = 0;
  add_rule(flow_kind_any_peer, ike, 0);
  expect_passed(esp);
  expect_dropped(ike);
  expect_dropped(marked_ike);
}

TEST_P(SocketFilterTest, PassesTruncatedDatagramsOfOtherFlows) {
  add_rule(flow_kind_vtep_and_vni, make_datagram(100, "10.1.0.1:9"), 0);
  const Bytes datagram = make_datagram(200, "[fd00::2]:9");
  for (std::size_t size = 0; size <= datagram.size(); ++size) {
    expect_passed(ByteSpan(datagram).first(size));
  }
}

TEST_P(SocketFilterTest, SamplesAtThePassLimit) {
  const Bytes datagram = make_datagram(100, "10.1.0.1:9");
  add_rule(flow_kind_vtep, datagram, max_pass_limit / 4);
  int count = 0;
  for (int round = 0; round < 16; ++round) count += count_passed_copies(datagram);
  EXPECT_NEAR(count, 4 * copy_count, 100);  // Seven standard deviations.
}

TEST_P(SocketFilterTest, AppliesTheMaximumNumberOfRules) {
  for (Vni vni = 1; vni <= max_ingress_rule_count; ++vni) {
    add_rule(flow_kind_vni, make_datagram(vni, "10.1.0.1:9"), 0);
  }
  for (Vni vni = 1; vni <= max_ingress_rule_count; ++vni) {
    const Bytes datagram = make_datagram(vni, "10.1.0.1:9");
    EXPECT_EQ(get_pass_limit(datagram), 0) << "vni=" << vni;
    if (vni % 64 == 0) expect_dropped(datagram);
  }
  expect_passed(make_datagram(max_ingress_rule_count + 1, "10.1.0.1:9"));
}

INSTANTIATE_TEST_SUITE_P(, SocketFilterTest, testing::Values("127.0.0.1:0", "[::1]:0"));

}  // namespace
}  // namespace ipsecgw
