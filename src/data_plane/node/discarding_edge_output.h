#pragma once

#include "data_plane/packet_io/direct/frame_writer.h"
#include "data_plane/packet_io/direct/interface_sender.h"

namespace ipsecgw {

// Sends as EthernetOutput does, but to a MAC address that the socket's loopback interface does not
// have, so the kernel discards every frame. Without a socket, it discards them itself.
class DiscardingEdgeOutput final : public EdgeOutput, public FramePort {
 public:
  DiscardingEdgeOutput() = default;
  DiscardingEdgeOutput(PacketSocket socket, DropCounters& drops)
      : sender_(std::in_place, std::move(socket), drops) {}

  MutableByteSpan reserve_datagram(const EdgeHeader& header, std::size_t payload_size) override {
    return writer_.reserve_datagram(header, payload_size);
  }

  void queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                      bool has_headroom) override {
    writer_.queue_datagram(header, payload, has_headroom);
  }

  bool flush_datagrams() override {
    queue_runs();
    const bool is_complete = !sender_ || sender_->flush_frames();
    writer_.clear_runs();
    return is_complete;
  }

  FramePort* get_frame_port() override { return this; }

  std::optional<FrameRoute> find_route(const IpAddress& /*source*/,
                                       const IpAddress& /*destination*/) override {
    return FrameRoute{
        .destination_mac = link.destination_mac, .link_mtu = link.mtu, .packet_id = &packet_id_};
  }
  [[nodiscard]] std::uint32_t get_route_version() const override { return 0; }
  void queue_frames(std::span<const Frame> frames) override {
    queue_runs();
    if (sender_) sender_->queue_frames(frames);
  }
  void discard_frames(std::span<const Frame> /*frames*/) override {}
  [[nodiscard]] std::size_t get_max_held_buffer_count() const override { return SIZE_MAX; }

 private:
  static constexpr EthernetLink link{.destination_mac = {{2, 0, 0, 0, 0, 1}}, .mtu = UINT16_MAX};

  void queue_runs() {
    for (const DatagramRun& run : writer_.get_runs()) {
      writer_.write_frames(run, link, /*uses_gso=*/false, packet_id_,
                           [this](const OutgoingFrame& frame) {
                             if (sender_) sender_->queue_frame(frame);
                           });
    }
    writer_.close_runs();
  }

  FrameWriter writer_;
  std::optional<InterfaceSender> sender_;
  std::uint32_t packet_id_ = 0;
};

}  // namespace ipsecgw
