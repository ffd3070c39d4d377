#include "control_plane/ike/encoding/traffic_selector.h"

#include <gtest/gtest.h>

#include <bitset>

#include "shared/common/testing/seeded_random.h"

namespace ipsecgw::ike {
namespace {

// Each of address, port and protocol takes few values, so that every packet can be enumerated.
constexpr std::size_t value_count = 4;
using PacketSet = std::bitset<value_count * value_count * value_count>;

IpAddress make_host_address(std::size_t number) {
  return IpAddress::parse(fmt::format("10.0.0.{}", number)).value();
}

SelectorList generate_selectors(RandomSource& random) {
  const auto generate_value = [&random] {
    return static_cast<std::uint8_t>(random.generate_integer<std::uint8_t>() % value_count);
  };
  SelectorList selectors(1 + generate_value());
  for (TrafficSelector& selector : selectors) {
    const auto hosts = std::minmax({generate_value(), generate_value()});
    const auto ports = std::minmax({generate_value(), generate_value()});
    selector = {make_host_address(hosts.first), make_host_address(hosts.second), generate_value(),
                ports.first, ports.second};
  }
  return selectors;
}

PacketSet enumerate_packets(const SelectorList& selectors) {
  PacketSet packets;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const IpAddress address = make_host_address(index % value_count);
    const std::size_t port = index / value_count % value_count;
    const std::size_t protocol = 1 + index / value_count / value_count;
    packets[index] = std::ranges::any_of(selectors, [&](const TrafficSelector& selector) {
      return selector.first_address <= address && address <= selector.last_address &&
             selector.first_port <= port && port <= selector.last_port &&
             (selector.ip_protocol == 0 || selector.ip_protocol == protocol);
    });
  }
  return packets;
}

TEST(TrafficSelectorPropertyTest, NarrowingMatchesExactlyThePacketsThatBothInputsMatch) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SeededRandom random(seed);
    const SelectorList offered = generate_selectors(random);
    const SelectorList allowed = generate_selectors(random);

    const ChildSelectors narrowed = ChildSelectors{offered, offered}.narrow_to({allowed, allowed});

    const PacketSet expected = enumerate_packets(offered) & enumerate_packets(allowed);
    ASSERT_EQ(enumerate_packets(narrowed.local), expected) << "seed=" << seed;
    ASSERT_EQ(enumerate_packets(narrowed.remote), expected) << "seed=" << seed;
  }
}

TEST(TrafficSelectorTest, OpaquePortsIntersectOnlyAnyAndOpaque) {
  const auto make_selectors = [](std::uint16_t first_port, std::uint16_t last_port) {
    const TrafficSelector selector{
        .ip_protocol = 17, .first_port = first_port, .last_port = last_port};
    return ChildSelectors{{selector}, {selector}};
  };
  const ChildSelectors opaque = make_selectors(0xffff, 0);
  EXPECT_EQ(opaque.narrow_to(make_selectors(0, 0xffff)), opaque);
  EXPECT_EQ(opaque.narrow_to(opaque), opaque);
  EXPECT_TRUE(opaque.narrow_to(make_selectors(53, 53)).is_empty());
  EXPECT_FALSE(make_selectors(53, 53).contains(opaque));
  EXPECT_TRUE(make_selectors(0, 0).narrow_to(make_selectors(0xffff, 0xffff)).is_empty());
}

}  // namespace
}  // namespace ipsecgw::ike
