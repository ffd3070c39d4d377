#pragma once

#include "data_plane/dpdk/port_queue.h"
#include "data_plane/packet_io/direct/routed_output.h"

namespace ipsecgw {

// The EdgeOutput of a worker on DPDK. It drops what the kernel routes through no port.
class PortEdgeOutput final : public RoutedOutput, public FramePort {
 public:
  // A ledger round takes about a millisecond, so this allows several million packets a second.
  static constexpr std::size_t max_held_buffer_count = 8192;

  // queue and drops must outlive this object.
  PortEdgeOutput(NextHopTable next_hops, PortQueue& queue, DropCounters& drops)
      : RoutedOutput(std::move(next_hops), drops), queue_(queue) {}

  [[nodiscard]] FramePort* get_frame_port() override { return this; }

  [[nodiscard]] std::optional<FrameRoute> find_route(const IpAddress& source,
                                                     const IpAddress& destination) override {
    return find_frame_route(source, destination);
  }
  [[nodiscard]] std::uint32_t get_route_version() const override {
    return get_frame_route_version();
  }
  void queue_frames(std::span<const Frame> frames) override {
    route_queued_runs();
    queue_.queue_frames(frames);
  }
  void discard_frames(std::span<const Frame> frames) override { queue_.free_frames(frames); }
  [[nodiscard]] std::size_t get_max_held_buffer_count() const override {
    return max_held_buffer_count;
  }

 private:
  bool queue_run(const DatagramRun& run, int interface_index, const EthernetLink& link,
                 std::uint32_t& packet_id) override {
    writer_.write_frames(
        run, link, /*uses_gso=*/false, packet_id, [&](const OutgoingFrame& output) {
          const ByteSpan bytes = output.bytes.subspan(sizeof(OffloadHeader));
          const Frame frame{.data = const_cast<std::uint8_t*>(bytes.data()),
                            .size = static_cast<std::uint32_t>(bytes.size()),
                            .interface_index = static_cast<std::uint32_t>(interface_index)};
          queue_.queue_frames({&frame, 1});
        });
    return true;
  }
  void discard_queued_frames(DropReason reason) override { queue_.discard_queued_frames(reason); }
  bool flush_frames() override { return queue_.flush_frames(); }

  PortQueue& queue_;
};

}  // namespace ipsecgw
