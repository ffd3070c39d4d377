// One packet thread's receive and transmit queue of every port.
#pragma once

#include <deque>

#include "data_plane/dpdk/device_driver.h"
#include "data_plane/dpdk/tap_interface.h"
#include "data_plane/packet_io/packet_thread.h"
#include "shared/packet/prefetch.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// Calls visit_frame with each received frame. Some frames earlier, it starts to load the three
// cache lines from header_offset on, which the thread will overwrite.
[[gnu::always_inline]] inline void visit_received_frames(std::span<const Frame> frames,
                                                         std::ptrdiff_t header_offset,
                                                         const auto& visit_frame) {
  constexpr std::size_t prefetch_distance = 16;
  for (std::size_t index = 0; index < frames.size() + prefetch_distance; ++index) {
    if (index < frames.size()) {
      prefetch_lines<3, PrefetchIntent::write>(frames[index].data + header_offset);
    }
    if (index >= prefetch_distance) visit_frame(frames[index - prefetch_distance]);
  }
}

// What the queues of one port share.
struct DevicePort {
  DevicePort(TapInterface interface, bool is_card) : tap(std::move(interface)), is_pci(is_card) {}

  TapInterface tap;
  bool is_pci;
  std::optional<bool> has_carrier;  // Only PortSet uses it.
  std::atomic<std::uint64_t> missed_frame_count = 0;
};

struct PortCounters {
  Counter received;
  Counter transmitted;
  Counter to_kernel;
  Counter from_kernel;
  Counter kernel_limit;  // For the kernel, but dropped.
};

// Each class has its own limit, so a flood in one leaves the others alone.
enum class KernelTraffic : std::uint8_t { neighbor_discovery, gateway_address, other };

// In a Frame, interface_index is the kernel's index of a port's TAP interface. No method blocks.
// Not thread-safe.
class PortQueue {
 public:
  // Of the frames that wait for one port's transmit ring.
  static constexpr std::size_t max_backlog_count = 8192;
  // A backlog is dropped after the ring has taken nothing for this long, as without a carrier.
  static constexpr Duration backlog_timeout = 200ms;
  // When to call flush_frames() again after it has returned false.
  static constexpr Duration flush_retry_interval = 50us;
  // The kernel takes a few microseconds of the thread's time for a frame.
  static constexpr Duration kernel_frame_interval = 20us;
  static constexpr std::int64_t kernel_burst_size = 2048;

  // Every reference must outlive this object.
  PortQueue(DeviceDriver& driver, const std::deque<DevicePort>& ports, std::uint16_t index,
            DropCounters& drops);

  // Call it before thread starts. The first queue's thread also transmits the kernel's frames.
  void attach_thread(PacketThread& thread);

  [[nodiscard]] std::uint16_t get_index() const { return index_; }
  [[nodiscard]] std::size_t get_port_count() const { return ports_.size(); }
  [[nodiscard]] const NetworkInterface& get_interface(std::size_t port) const {
    return ports_[port]->port.tap.get_interface();
  }
  [[nodiscard]] bool has_interface(int index) const { return find_port(index) != nullptr; }
  [[nodiscard]] const PortCounters& get_counters(std::size_t port) const {
    return ports_[port]->counters;
  }

  // Returns the leading elements of frames that it has set. The caller owns their buffers.
  [[nodiscard]] std::span<Frame> receive_frames(std::size_t port, std::span<Frame> frames);
  void free_frames(std::span<const Frame> frames) { driver_.free_buffers(frames); }
  void drop_frames(std::span<const Frame> frames, DropReason reason);
  // Copies frame to the port's interface, within the limit of its class, and frees it.
  void pass_to_kernel(std::size_t port, const Frame& frame, bool is_for_gateway_address,
                      TimePoint current_time);

  // Takes the buffers of frames, and copies those without one. It counts what it drops.
  void queue_frames(std::span<const Frame> frames);
  // Sets the data and buffer of frame, or counts a drop and returns false.
  [[nodiscard]] bool allocate_frame(Frame& frame);
  // Passes the queued frames to the rings, in order. Returns false if some remain.
  bool flush_frames();
  void discard_queued_frames(DropReason reason);

 private:
  // This queue of one port. As an input it queues the kernel's frames, and yields no datagram.
  struct PortState final : DatagramInput {
    PortState(PortQueue& owner, const DevicePort& device_port);

    [[nodiscard]] int get_descriptor() const override { return port.tap.get_descriptor(); }
    ReceivedBatch receive_batch() override;

    PortQueue& queue;
    const DevicePort& port;
    std::vector<Frame> backlog;
    TimePoint blocked_time = TimePoint::max();  // Since then, the ring has taken nothing.
    std::vector<RateLimiter> kernel_limiters;   // By KernelTraffic.
    std::uint64_t missed_frame_count = 0;       // As counted in drops_.
    PortCounters counters;
  };

  [[nodiscard]] PortState* find_port(int interface_index) const;
  void append_frame(PortState& state, const Frame& frame);

  DeviceDriver& driver_;
  const std::uint16_t index_;
  DropCounters& drops_;
  std::vector<std::unique_ptr<PortState>> ports_;
};

}  // namespace ipsecgw
