#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "shared/packet/datagram.h"
#include "shared/packet/edge_output.h"

namespace ipsecgw {

struct SentEdgeDatagram {
  EdgeHeader header;
  Bytes payload;
};

// The outward interface of a simulated machine.
struct MemoryEdgeInterface {
  std::function<void(std::vector<SentEdgeDatagram>)> send_datagrams;
  bool is_busy = false;
  bool is_operational = true;
  bool has_routes = true;  // Otherwise it takes only datagrams. Increment route_version with it.
  std::uint32_t route_version = 0;
};

// Turns frames back into datagrams, and aborts if their headers are invalid.
class MemoryEdgeOutput final : public EdgeOutput, public FramePort {
 public:
  // Small, so that tests reach it.
  static constexpr std::size_t max_held_buffer_count = 256;

  explicit MemoryEdgeOutput(std::shared_ptr<const MemoryEdgeInterface> interface)
      : interface_(std::move(interface)) {}
  MemoryEdgeOutput(const MemoryEdgeOutput&) = delete;
  // Aborts if a buffer that was taken has not come back.
  ~MemoryEdgeOutput() override;

  // Passes copies of datagrams to receive_datagrams, in buffers that it may take.
  void lend_buffers(
      std::span<const ReceivedDatagram> datagrams,
      const std::function<void(std::span<const ReceivedDatagram>)>& receive_datagrams);
  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }

  MutableByteSpan reserve_datagram(const EdgeHeader& header, std::size_t payload_size) override {
    return datagrams_.emplace_back(SentEdgeDatagram{header, Bytes(payload_size)}).payload;
  }
  void queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                      bool has_headroom) override;
  bool flush_datagrams() override;
  [[nodiscard]] bool is_operational() const override { return interface_->is_operational; }
  FramePort* get_frame_port() override { return this; }

  std::optional<FrameRoute> find_route(const IpAddress& source,
                                       const IpAddress& destination) override;
  [[nodiscard]] std::uint32_t get_route_version() const override {
    return interface_->route_version;
  }
  void queue_frames(std::span<const Frame> frames) override;
  void discard_frames(std::span<const Frame> frames) override;
  [[nodiscard]] std::size_t get_max_held_buffer_count() const override {
    return max_held_buffer_count;
  }

 private:
  void free_buffer(FrameBuffer* buffer);

  std::shared_ptr<const MemoryEdgeInterface> interface_;
  std::vector<SentEdgeDatagram> datagrams_;
  // They are read as late as the interface permits.
  std::vector<std::pair<MutableByteSpan, ByteSpan>> queued_payloads_;
  std::size_t buffer_count_ = 0;
  std::uint64_t frame_count_ = 0;
  std::uint32_t packet_id_ = 0;
};

}  // namespace ipsecgw
