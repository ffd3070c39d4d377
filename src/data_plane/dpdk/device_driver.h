// The interface of libipsecgw-dpdk.so, which holds all code that calls DPDK.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "shared/packet/frame_port.h"

namespace ipsecgw {

// Every buffer has at least this many bytes before and after its frame.
inline constexpr std::size_t device_headroom_size = 128;
inline constexpr std::size_t device_tailroom_size = 64;
static_assert(device_tailroom_size >= min_frame_tailroom_size);

struct DeviceOptions {
  std::string name;       // A PCI address, or that of a virtual device such as net_memif0.
  std::string arguments;  // For its driver. Each follows a comma.
  bool is_pci = false;
  std::uint32_t mtu = 0;
};

struct DriverOptions {
  std::vector<DeviceOptions> devices;  // A port is an index of this.
  std::uint16_t queue_count = 1;       // Of each port, in each direction.
  std::uint32_t ring_size = 0;
  std::uint32_t buffer_count = 0;
  bool uses_huge_pages = true;
  // Takes DPDK's warnings and errors from after the start, on any thread.
  std::function<void(std::string_view)> log_message;
};

struct PortStatus {
  MacAddress mac_address;
  bool has_carrier = false;
  std::uint32_t megabits_per_second = 0;  // Zero if it is unknown.
  std::uint64_t missed_frame_count = 0;   // Lost to a full receive ring or an empty pool.
  bool needs_restart = false;             // The device was reset or removed, which ends its queues.
};

// Only one thread may use a queue. The other methods are thread-safe. None reads or sets
// Frame::interface_index.
class DeviceDriver {
 public:
  // Stops the devices.
  virtual ~DeviceDriver() = default;

  // Returns the cause of a failure, or an empty string. Call it once in a process, before any other
  // thread reads the environment.
  [[nodiscard]] virtual std::string start_devices(const DriverOptions& options) = 0;
  // Gives the calling thread its own cache of buffers.
  virtual void register_thread() = 0;

  // Returns the number of leading elements that it has set. No frame exceeds the port's MTU by more
  // than its Ethernet header and a VLAN tag.
  [[nodiscard]] virtual std::size_t receive_frames(std::size_t port, std::uint16_t queue,
                                                   std::span<Frame> frames) = 0;
  // Takes the buffers of the leading frames that fit the ring, and returns their number.
  [[nodiscard]] virtual std::size_t transmit_frames(std::size_t port, std::uint16_t queue,
                                                    std::span<const Frame> frames) = 0;
  // Sets data and buffer, with space for a frame of any port. Returns false if the pool is empty.
  [[nodiscard]] virtual bool allocate_buffer(Frame& frame) = 0;
  // Skips the frames without a buffer.
  virtual void free_buffers(std::span<const Frame> frames) = 0;

  // It can take milliseconds.
  [[nodiscard]] virtual PortStatus read_status(std::size_t port) = 0;
};

// The module's only export. The caller owns the result.
extern "C" DeviceDriver* ipsecgw_create_device_driver();

}  // namespace ipsecgw
