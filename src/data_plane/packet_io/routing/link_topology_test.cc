#include "data_plane/packet_io/routing/link_topology.h"

#include <gmock/gmock.h>

#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/packet_io/testing/private_network.h"
#include "data_plane/packet_io/testing/recorded_links.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;

TEST(LinkTopologyTest, CountsTheQueuesOfThePorts) {
  const LinkTopology topology = load_recorded_links();
  const std::map<std::string, unsigned> port_counts{
      {"eth0", 32}, {"eth1", 16}, {"eth2", 8}, {"eth3", 4}, {"eth4", 2}};
  const std::map<std::string, unsigned> expected_counts{
      {"eth0", 32}, {"bond0", 48}, {"bond0.10", 48}, {"bond1", 4}, {"eth4.10", 2}, {"br0", 2}};
  for (const auto& [name, expected_count] : expected_counts) {
    EXPECT_EQ(topology.count_receive_queues(
                  name, [&](const std::string& port) { return port_counts.at(port); }),
              expected_count)
        << name;
  }
}

TEST(LinkTopologyTest, ListsEachInterfaceThatMayCarryAllTraffic) {
  const LinkTopology topology = load_recorded_links();
  EXPECT_THAT(topology.list_bottlenecks("bond0.10"), ElementsAre("bond0", "bond0.10"));
  EXPECT_THAT(topology.list_bottlenecks("bond1"), ElementsAre("bond1", "eth2", "eth3"));
  EXPECT_THAT(topology.list_bottlenecks("br0"), ElementsAre("br0", "eth4", "eth4.20"));
  EXPECT_THAT(topology.list_bottlenecks("veth0"), ElementsAre("veth0"));
  EXPECT_THAT(topology.list_bottlenecks("unknown"), ElementsAre("unknown"));
}

TEST(LinkTopologyTest, FindsPortsAndBondsBelowAnInterface) {
  const LinkTopology topology = load_recorded_links();
  EXPECT_THAT(topology.list_ports("bond0.20"), ElementsAre("eth0", "eth1"));
  for (const char* name : {"bond0", "bond0.10", "bond1"}) EXPECT_TRUE(topology.uses_bond(name));
  for (const char* name : {"eth0", "eth4.10", "br0"}) EXPECT_FALSE(topology.uses_bond(name));
}

class StackedInterfaceTest : public testing::Test {
 protected:
  StackedInterfaceTest() {
    PrivateNetwork::run_commands(R"(
        ip link add port0 numrxqueues 4 numtxqueues 4 type veth peer name switch0
        ip link add upper0 link port0 type macvlan)");
  }

  PrivateNetwork network_;
};

TEST_F(StackedInterfaceTest, HasTheQueuesOfItsPort) {
  EXPECT_EQ(count_receive_queues("upper0"), 4);
}

TEST_F(StackedInterfaceTest, VlanTagsAreVisibleOnlyIfThePortRemovesNeitherKind) {
  for (const char* feature : {"rxvlan", "rx-vlan-stag-hw-parse"}) {
    ASSERT_TRUE(disable_vlan_tag_removal("port0"));
    EXPECT_TRUE(check_vlan_tags_visible("upper0"));
    PrivateNetwork::run_commands(fmt::format("ethtool -K port0 {} on", feature));
    const Expected<void> status = check_vlan_tags_visible("upper0");
    ASSERT_FALSE(status) << feature;
    EXPECT_THAT(status.error().message, testing::HasSubstr("ethtool -K port0 rxvlan off"));
  }
}

TEST_F(StackedInterfaceTest, AddressWithALabelBelongsToItsInterface) {
  PrivateNetwork::run_commands("ip address add 10.1.0.1/24 dev upper0 label upper0:1");
  EXPECT_EQ(find_interface_name(make_address("10.1.0.1")).value(), "upper0");
}

}  // namespace
}  // namespace ipsecgw
