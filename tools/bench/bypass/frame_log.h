#pragma once

#include <span>
#include <vector>

#include "shared/common/bytes.h"
#include "shared/common/time.h"

namespace ipsecgw::bench {

// A sequence of frames, each with the time at which it crossed a link. All its memory is resident
// from the start, so appending causes no page fault.
class FrameLog {
 public:
  FrameLog(std::size_t max_frame_count, std::size_t max_byte_count);
  FrameLog(const FrameLog&) = delete;
  ~FrameLog();

  // Returns the new frame's uninitialized bytes, or an empty span if the log is full.
  [[nodiscard]] MutableByteSpan reserve_frame(std::size_t size, TimePoint time = {});
  // Appends a copy of frame, unless the log is full.
  void add_frame(ByteSpan frame, TimePoint time);
  void remove_last_frames(std::size_t count) { frame_count_ -= count; }
  void clear_frames();

  [[nodiscard]] std::span<const ByteSpan> get_frames() const {
    return std::span(frames_).first(frame_count_);
  }
  [[nodiscard]] MutableByteSpan get_mutable_frame(std::size_t index) {
    return memory_.subspan(frames_[index].data() - memory_.data(), frames_[index].size());
  }
  [[nodiscard]] std::span<TimePoint> get_times() { return std::span(times_).first(frame_count_); }
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }

 private:
  MutableByteSpan memory_;
  std::size_t used_size_ = 0;
  std::vector<ByteSpan> frames_;
  std::vector<TimePoint> times_;
  std::size_t frame_count_ = 0;
  bool has_overflowed_ = false;
};

}  // namespace ipsecgw::bench
