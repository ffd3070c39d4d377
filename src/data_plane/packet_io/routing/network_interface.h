// The settings of a network interface in the calling thread's network namespace.
#pragma once

#include <optional>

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

// Returns the name of the interface that has address.
[[nodiscard]] Expected<std::string> find_interface_name(const IpAddress& address);

// Returns the lower of the link's speed and the rate of a root tbf qdisc, in bits per second, or
// nullopt if there is neither. Loopback, most virtual network cards and a card without a carrier
// report no speed.
[[nodiscard]] std::optional<std::uint64_t> read_interface_speed(const std::string& name);

// A driver that does not report its channels has one.
[[nodiscard]] unsigned count_receive_queues(const std::string& name);

}  // namespace ipsecgw
