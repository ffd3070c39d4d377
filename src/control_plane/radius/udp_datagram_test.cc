#include "control_plane/radius/udp_datagram.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>

namespace ipsecgw::radius {
namespace {

UdpDatagram make_datagram(Bytes payload) {
  return {Endpoint::parse("10.2.0.10:1812").value(), Endpoint::parse("10.9.0.0:40000").value(),
          std::move(payload)};
}

TEST(UdpReassemblerTest, ReassemblesFragmentsInAnyOrderWithDuplicates) {
  EXPECT_TRUE(rc::check([] {
    const UdpDatagram datagram = make_datagram(*rc::gen::container<Bytes>(
        *rc::gen::inRange<std::size_t>(0, 4'097), rc::gen::arbitrary<std::uint8_t>()));
    const std::size_t mtu = *rc::gen::inRange<std::size_t>(68, 1'500);
    std::vector<Bytes> packets = encode_ip_packets(datagram, 7, mtu);
    std::ranges::shuffle(packets, std::mt19937(*rc::gen::arbitrary<std::uint32_t>()));
    UdpReassembler reassembler;
    for (const Bytes& packet : std::span(packets).subspan(1)) {
      RC_ASSERT(packet.size() <= mtu);
      RC_ASSERT(!reassembler.add_packet(1, packet, {}));
      RC_ASSERT(!reassembler.add_packet(1, packet, {}));
    }
    RC_ASSERT(reassembler.add_packet(1, packets[0], {}) == datagram);
    RC_ASSERT(reassembler.is_empty());
  }));
}

TEST(UdpReassemblerTest, KeepsNetworksApart) {
  const std::vector<Bytes> first = encode_ip_packets(make_datagram(Bytes(1'550, 1)), 7, 1'280);
  const std::vector<Bytes> second = encode_ip_packets(make_datagram(Bytes(1'550, 2)), 7, 1'280);
  UdpReassembler reassembler;
  EXPECT_FALSE(reassembler.add_packet(1, first[0], {}));
  EXPECT_FALSE(reassembler.add_packet(2, second[1], {}));
  for (std::uint16_t id = 100; id < 100 + UdpReassembler::max_network_entry_count; ++id) {
    EXPECT_FALSE(
        reassembler.add_packet(2, encode_ip_packets(make_datagram(Bytes(99)), id, 68)[0], {}));
  }

  EXPECT_EQ(reassembler.add_packet(1, first[1], {}), make_datagram(Bytes(1'550, 1)));
  EXPECT_FALSE(reassembler.add_packet(2, second[0], {}));
}

TEST(UdpReassemblerTest, DropsContradictoryExpiredAndOversizedDatagrams) {
  const std::vector<Bytes> packets = encode_ip_packets(make_datagram(Bytes(1'550, 1)), 7, 1'280);
  UdpReassembler reassembler;
  EXPECT_FALSE(reassembler.add_packet(1, packets[0], {}));
  EXPECT_FALSE(
      reassembler.add_packet(1, encode_ip_packets(make_datagram(Bytes(1'550, 2)), 7, 576)[1], {}));
  EXPECT_FALSE(reassembler.add_packet(1, packets[1], {}));
  EXPECT_FALSE(reassembler.add_packet(1, packets[0], TimePoint(UdpReassembler::entry_lifetime)));
  for (const Bytes& packet : encode_ip_packets(make_datagram(Bytes(4'097)), 8, 1'280)) {
    EXPECT_FALSE(reassembler.add_packet(1, packet, {}));
  }
}

}  // namespace
}  // namespace ipsecgw::radius
