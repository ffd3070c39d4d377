#include "data_plane/packet_io/direct/interface_sender.h"

#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// The kernel frees a queue some milliseconds after its socket is closed.
constexpr Duration min_open_delay = 200ms;
constexpr Duration max_open_delay = 5min;

}  // namespace

void InterfaceSender::select_mechanism(bool prefers_xdp, TimePoint current_time) {
  if (prefers_xdp && !transmitter_) acquire_transmitter(current_time);
  uses_xdp_ = prefers_xdp && transmitter_ && (uses_xdp_ || (frames_.empty() && socket_.is_idle()));
}

void InterfaceSender::acquire_transmitter(TimePoint current_time) {
  if (!next_transmitter_.valid()) {
    if (current_time >= open_time_) replace_transmitter();
    return;
  }
  if (next_transmitter_.wait_for(0s) != std::future_status::ready) return;
  Expected<std::unique_ptr<XdpTransmitter>> result = next_transmitter_.get();
  if (result) {
    transmitter_ = std::move(*result);
    open_delay_ = {};
    return;
  }
  if (open_delay_ == 0s) log_info("sending without AF_XDP: {error}", result.error().to_string());
  open_delay_ = std::clamp(4 * open_delay_, min_open_delay, max_open_delay);
  open_time_ = current_time + open_delay_;
}

void InterfaceSender::replace_transmitter() {
  uses_xdp_ = false;
  next_transmitter_ = std::async(
      std::launch::async,
      [previous = std::move(transmitter_), index = socket_.get_interface_index()]() mutable {
        previous.reset();
        return XdpTransmitter::open(index);
      });
}

void InterfaceSender::flush_transmitter() {
  if (!transmitter_ || transmitter_->flush_frames(drops_)) return;
  drops_.count_drop(DropReason::send_failed, transmitter_->get_queued_count());
  replace_transmitter();
}

void InterfaceSender::queue_frames(std::span<const Frame> frames) {
  static_assert(sizeof(OffloadHeader) == unowned_frame_headroom_size);
  for (const Frame& frame : frames) {
    std::uint8_t* start = frame.data - sizeof(OffloadHeader);
    std::fill_n(start, sizeof(OffloadHeader), 0);
    frames_.emplace_back().bytes = {start, sizeof(OffloadHeader) + frame.size};
  }
}

bool InterfaceSender::flush_frames() {
  flush_transmitter();
  while (first_index_ < frames_.size()) {
    std::size_t frame_count = send_frames(std::span(frames_).subspan(first_index_));
    if (frame_count == 0) {
      copy_new_frames();
      break;
    }
    first_index_ += frame_count;
    for (; frame_count > 0 && !copies_.empty(); --frame_count) {
      backlog_size_ -= copies_.front().size();
      copies_.pop_front();
    }
  }
  if (2 * first_index_ >= frames_.size()) {
    frames_.erase(frames_.begin(),
                  frames_.begin() + static_cast<std::ptrdiff_t>(std::exchange(first_index_, 0)));
  }
  return frames_.empty() && (!transmitter_ || transmitter_->get_queued_count() == 0);
}

void InterfaceSender::discard_frames(DropReason reason) {
  for (const OutgoingFrame& frame : std::span(frames_).subspan(std::exchange(first_index_, 0))) {
    drops_.count_drop(reason, frame.datagram_count);
  }
  frames_.clear();
  copies_.clear();
  backlog_size_ = 0;
}

std::size_t InterfaceSender::send_frames(std::span<const OutgoingFrame> frames) {
  if (!uses_xdp_) {
    return transmitter_ && !transmitter_->is_idle() ? 0 : socket_.send_frames(frames, drops_);
  }
  const auto refused = std::ranges::find_if_not(frames, [this](const OutgoingFrame& frame) {
    return transmitter_->queue_frame(frame.bytes.subspan(sizeof(OffloadHeader)));
  });
  flush_transmitter();
  return refused - frames.begin();
}

void InterfaceSender::copy_new_frames() {
  std::size_t index = first_index_ + copies_.size();
  for (; index < frames_.size() && backlog_size_ < max_backlog_size; ++index) {
    ByteSpan& bytes = frames_[index].bytes;
    bytes = copies_.emplace_back(bytes.begin(), bytes.end());
    backlog_size_ += bytes.size();
  }
  for (const OutgoingFrame& frame : std::span(frames_).subspan(index)) {
    drops_.count_drop(DropReason::send_buffer_full, frame.datagram_count);
  }
  frames_.resize(index);
}

}  // namespace ipsecgw
