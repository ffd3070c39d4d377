// The EdgeOutput of a worker on the direct path (journal/direct-egress.md).
#pragma once

#include "data_plane/packet_io/direct/interface_sender.h"
#include "data_plane/packet_io/direct/routed_output.h"

namespace ipsecgw {

// Sends through packet sockets and AF_XDP.
class EthernetOutput final : public RoutedOutput, public FramePort {
 public:
  // Needs CAP_NET_RAW and CAP_NET_ADMIN. Another thread calls request_flush when flush_datagrams()
  // may be able to send datagrams that wait for a next hop. drops must outlive the result.
  [[nodiscard]] static Expected<std::unique_ptr<EthernetOutput>> open(
      bool allows_xdp, std::function<void()> request_flush, DropCounters& drops);

  EthernetOutput(bool allows_xdp, NextHopTable next_hops, DropCounters& drops)
      : RoutedOutput(std::move(next_hops), drops), allows_xdp_(allows_xdp) {}

  FramePort* get_frame_port() override { return this; }

  std::optional<FrameRoute> find_route(const IpAddress& source,
                                       const IpAddress& destination) override {
    return find_frame_route(source, destination);
  }
  std::uint32_t get_route_version() const override { return get_frame_route_version(); }
  void queue_frames(std::span<const Frame> frames) override;
  // The kernel's receive rings pass no buffers to the worker.
  void discard_frames(std::span<const Frame> /*frames*/) override {}
  std::size_t get_max_held_buffer_count() const override { return 0; }

 private:
  // frame_count complete frames follow the runs of writer_.
  void select_mechanisms(std::size_t frame_count, TimePoint current_time);
  void start_flush(TimePoint current_time) override {
    select_mechanisms(/*frame_count=*/0, current_time);
  }
  bool queue_run(const DatagramRun& run, int interface_index, const EthernetLink& link,
                 std::uint32_t& packet_id) override;
  void discard_queued_frames(DropReason reason) override;
  bool flush_frames() override;
  InterfaceSender* find_sender(int interface_index);

  const bool allows_xdp_;
  std::ptrdiff_t xdp_advantage_ = 0;        // Over recent batches.
  std::map<int, InterfaceSender> senders_;  // By interface index.
};

}  // namespace ipsecgw
