// The section `dpdk` of a node's or a front end's file.
#pragma once

#include "data_plane/dpdk/device_driver.h"
#include "data_plane/packet_io/data_path.h"

namespace ipsecgw {

class FieldReader;

inline constexpr std::size_t max_dpdk_port_count = 8;

struct DpdkPortConfig {
  std::string interface_name;  // Of the TAP interface that stands for the port in the kernel.
  DeviceOptions device;        // Its MTU is that of the interface.
  // A veth whose other end the device reads. A front end redirects to it what the kernel's
  // interfaces receive for the gateway.
  std::string redirect_link;
};

struct DpdkConfig {
  std::vector<DpdkPortConfig> ports;
  bool uses_huge_pages = true;
  std::uint32_t ring_size = 4096;
  // The frames that wait for one worker. Half of them must last for the 5 ms after which
  // CongestionDetector finds an overload.
  std::uint32_t queue_size = 65'536;
};

// Accepts a PCI address or the name of a virtual device, followed by its driver's arguments.
[[nodiscard]] Expected<DeviceOptions> parse_device(std::string_view text);

// Whether no port's driver makes a system call for its frames.
[[nodiscard]] bool bypasses_kernel(const DpdkConfig& config);

// The section is required with DataPath::dpdk, and is only validated otherwise.
[[nodiscard]] DpdkConfig read_dpdk_config(FieldReader& reader, DataPath data_path);

}  // namespace ipsecgw
