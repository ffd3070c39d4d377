#include "bench/bypass/frame_log.h"

#include <sys/mman.h>

#include <cstring>

#include "shared/common/error.h"

namespace ipsecgw::bench {

FrameLog::FrameLog(std::size_t max_frame_count, std::size_t max_byte_count)
    : frames_(max_frame_count), times_(max_frame_count) {
  void* const data =
      mmap(nullptr, max_byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  IPSECGW_CHECK(data != MAP_FAILED, "cannot allocate max_byte_count={}", max_byte_count);
  madvise(data, max_byte_count, MADV_HUGEPAGE);
  madvise(data, max_byte_count, MADV_POPULATE_WRITE);
  memory_ = {static_cast<std::uint8_t*>(data), max_byte_count};
}

FrameLog::~FrameLog() { munmap(memory_.data(), memory_.size()); }

MutableByteSpan FrameLog::reserve_frame(std::size_t size, TimePoint time) {
  if (frame_count_ == frames_.size() || used_size_ + size > memory_.size()) {
    has_overflowed_ = true;
    return {};
  }
  const MutableByteSpan frame = memory_.subspan(used_size_, size);
  used_size_ += size;
  frames_[frame_count_] = frame;
  times_[frame_count_++] = time;
  return frame;
}

void FrameLog::add_frame(ByteSpan frame, TimePoint time) {
  constexpr std::size_t prefetch_distance = 4096;
  const MutableByteSpan copy = reserve_frame(frame.size(), time);
  if (copy.empty()) return;
  for (std::size_t offset = 0; offset < copy.size(); offset += 64) {
    __builtin_prefetch(copy.data() + prefetch_distance + offset, /*rw=*/1, /*locality=*/2);
  }
  std::memcpy(copy.data(), frame.data(), copy.size());
}

void FrameLog::clear_frames() {
  used_size_ = frame_count_ = 0;
  has_overflowed_ = false;
}

}  // namespace ipsecgw::bench
