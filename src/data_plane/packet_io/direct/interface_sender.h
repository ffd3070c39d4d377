// Sends one thread's frames through one interface, by the cheaper of two mechanisms.
#pragma once

#include <deque>
#include <future>

#include "data_plane/packet_io/direct/packet_socket.h"
#include "data_plane/packet_io/direct/xdp_transmitter.h"
#include "shared/common/time.h"
#include "shared/packet/frame_port.h"

namespace ipsecgw {

// AF_XDP is cheaper for single frames, but has no GSO and needs a free queue. The two may use
// different queues, so each sends only when the frames of the other have left. Not thread-safe.
class InterfaceSender {
 public:
  static constexpr std::size_t max_backlog_size = 16 << 20;

  // drops must outlive this object.
  InterfaceSender(PacketSocket socket, DropCounters& drops)
      : socket_(std::move(socket)), drops_(drops) {}

  // Call it before each batch.
  void select_mechanism(bool prefers_xdp, TimePoint current_time);
  [[nodiscard]] bool accepts_gso() const { return !uses_xdp_; }

  // frame.bytes must be valid until flush_frames() returns.
  void queue_frame(const OutgoingFrame& frame) { frames_.push_back(frame); }
  // The same for frames without a buffer. Their headroom takes an OffloadHeader.
  void queue_frames(std::span<const Frame> frames);
  // Sends the queued frames in order, and never blocks. Returns false if the interface is busy. It
  // then keeps a copy of the remaining frames, up to max_backlog_size, for the next call.
  bool flush_frames();
  // Drops the queued frames that the kernel does not have yet.
  void discard_frames(DropReason reason);

 private:
  void acquire_transmitter(TimePoint current_time);
  // Closes any transmitter and opens one, on another thread.
  void replace_transmitter();
  void flush_transmitter();
  // Returns the number of leading frames that it has handed on or dropped.
  std::size_t send_frames(std::span<const OutgoingFrame> frames);
  void copy_new_frames();

  PacketSocket socket_;
  DropCounters& drops_;
  std::unique_ptr<XdpTransmitter> transmitter_;
  std::future<Expected<std::unique_ptr<XdpTransmitter>>> next_transmitter_;
  TimePoint open_time_;  // The earliest for another attempt.
  Duration open_delay_{};
  bool uses_xdp_ = false;

  std::vector<OutgoingFrame> frames_;
  std::size_t first_index_ = 0;  // Of the first that is still queued.
  std::deque<Bytes> copies_;     // Of the leading queued frames.
  std::size_t backlog_size_ = 0;
};

}  // namespace ipsecgw
