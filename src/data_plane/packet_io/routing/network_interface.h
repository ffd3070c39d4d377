// The settings of a network interface in the calling thread's network namespace.
#pragma once

#include <optional>
#include <vector>

#include "shared/common/address.h"

namespace ipsecgw {

struct NetworkInterface {
  // Fails unless name is an Ethernet interface.
  [[nodiscard]] static Expected<NetworkInterface> read(const std::string& name);

  std::string name;
  int index = 0;
  MacAddress mac_address;
  std::uint32_t mtu = 0;
  bool is_running = false;  // It is up and has a carrier.
  bool transmits_xdp_frames = false;
};

// Whether the interface exists, is up and has a carrier. Unlike the other functions, it never waits
// for the RTNL lock.
[[nodiscard]] bool has_carrier(const std::string& name);

struct InterfaceAddress {
  std::string interface_name;
  IpAddress address;
  IpAddress netmask;
};

[[nodiscard]] Expected<std::vector<InterfaceAddress>> list_interface_addresses();

// Returns the name of the interface that has address.
[[nodiscard]] Expected<std::string> find_interface_name(const IpAddress& address);

// Returns the lower of the link's speed and the rate of a root tbf qdisc, in bits per second, or
// nullopt if there is neither. Loopback, veth, most virtual network cards and a card without a
// carrier report no speed.
[[nodiscard]] std::optional<std::uint64_t> read_interface_speed(const std::string& name);

// Each of these three inspects the ports below a VLAN, a bond or a bridge.
[[nodiscard]] unsigned count_receive_queues(const std::string& name);
// Logs each port that selects the receive queue of a UDP datagram by its addresses alone.
void warn_of_address_hashing(const std::string& name, AddressFamily family);
// Fails unless an XDP program on the interface sees each frame's VLAN tag.
[[nodiscard]] Expected<void> check_vlan_tags_visible(const std::string& name);

[[nodiscard]] Expected<void> disable_vlan_tag_removal(const std::string& name);
// The kernel then completes checksums and splits aggregates before the interface sends them.
[[nodiscard]] Expected<void> disable_transmit_offloads(const std::string& name);

}  // namespace ipsecgw
