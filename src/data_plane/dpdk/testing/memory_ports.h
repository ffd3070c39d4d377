#pragma once

#include <map>

#include "data_plane/dpdk/port_set.h"
#include "data_plane/packet_io/testing/private_network.h"

namespace ipsecgw {

// Rings in memory. Each buffer is an allocation of its own, and it aborts on a second free.
class MemoryDriver final : public DeviceDriver {
 public:
  struct Rings {
    std::deque<Bytes> incoming_frames;
    std::vector<Bytes> sent_frames;
    std::size_t free_slot_count = SIZE_MAX;  // Of the transmit ring.
  };

  [[nodiscard]] Rings& get_rings(std::size_t port, std::uint16_t queue = 0) {
    return rings_[{port, queue}];
  }
  [[nodiscard]] std::size_t get_used_buffer_count() const { return buffers_.size(); }

  std::string start_devices(const DriverOptions& /*options*/) override { return ""; }
  void register_thread() override {}
  std::size_t receive_frames(std::size_t port, std::uint16_t queue,
                             std::span<Frame> frames) override;
  std::size_t transmit_frames(std::size_t port, std::uint16_t queue,
                              std::span<const Frame> frames) override;
  bool allocate_buffer(Frame& frame) override;
  void free_buffers(std::span<const Frame> frames) override;
  PortStatus read_status(std::size_t /*port*/) override {
    return {.has_carrier = has_carrier, .needs_restart = needs_restart};
  }

  std::atomic<bool> has_carrier = true;
  bool needs_restart = false;

 private:
  std::map<std::pair<std::size_t, std::uint16_t>, Rings> rings_;
  std::map<FrameBuffer*, Bytes> buffers_;
};

// Two ports on a MemoryDriver, in a private network, which needs root:
//   int0  10.9.0.1/24 and 2001:db8:9::1/64, with permanent neighbors ending in 2
//   out0  192.0.2.1/24, 198.51.100.1/24 and 2001:db8:1::1/64
struct MemoryPorts {
  static constexpr std::size_t internal_port = 0;
  static constexpr std::size_t outside_port = 1;
  static constexpr std::size_t mtu = 1500;
  static constexpr MacAddress port_mac{{2, 0, 0, 0, 9, 1}};
  static constexpr MacAddress neighbor_mac{{2, 0, 0, 0, 9, 2}};

  explicit MemoryPorts(std::size_t thread_count = 1);

  PrivateNetwork network;
  MemoryDriver* driver = nullptr;
  std::unique_ptr<PortSet> set;
};

// Returns a frame from the neighbor to a port.
[[nodiscard]] Bytes make_port_frame(ByteSpan ip_packet);
[[nodiscard]] Bytes make_udp_frame(const Endpoint& source, const Endpoint& destination,
                                   ByteSpan payload);

}  // namespace ipsecgw
