#include "bench/bypass/memif_link.h"

#include <algorithm>
#include <cstring>

#include "shared/common/error.h"

namespace ipsecgw::bench {
namespace {

constexpr std::uint16_t mask_interrupts_flag = 1;
// DPDK's driver replaces the buffers of received frames only when it can replace this many.
constexpr std::size_t min_refill_count = 32;
constexpr std::size_t line_size = 64;
constexpr std::size_t prefetch_frame_count = 4;

std::size_t count_slots(const MemifRing& ring) {
  const std::uint16_t tail = ring.tail.load(std::memory_order_acquire);
  return static_cast<std::uint16_t>(ring.head.load(std::memory_order_acquire) - tail);
}

template <typename Function>
void visit_lines(const void* data, std::size_t size, Function function) {
  const auto start = reinterpret_cast<std::uintptr_t>(data);
  for (std::uintptr_t line = start & ~(line_size - 1); line < start + size; line += line_size) {
    function(line);
  }
}

void prefetch_for_reading(std::uintptr_t line) { asm volatile("prefetcht1 (%0)" : : "r"(line)); }
void prefetch_for_writing(std::uintptr_t line) { asm volatile("prefetchw (%0)" : : "r"(line)); }
// Moves a line to the shared cache, where a card with DDIO leaves what it writes. A processor
// without this instruction ignores it.
void demote_line(std::uintptr_t line) { asm volatile("cldemote (%0)" : : "r"(line) : "memory"); }

}  // namespace

void MemifLink::attach_memory(MemifMemory memory) {
  memory_ = std::move(memory);
  memory_.output_ring->flags = mask_interrupts_flag;
  is_attached_.store(true, std::memory_order_release);
}

MemifDescriptor& MemifLink::get_descriptor(MemifRing& ring, std::size_t position) const {
  return reinterpret_cast<MemifDescriptor*>(&ring + 1)[position & (memory_.ring_size - 1)];
}

std::size_t MemifLink::write_frames(std::span<const ByteSpan> frames) {
  if (frames.empty() || !is_attached()) return 0;
  MemifRing& ring = *memory_.input_ring;
  const std::size_t count = std::min(frames.size(), count_slots(ring));
  if (count == 0) return 0;
  const std::size_t tail = ring.tail.load(std::memory_order_relaxed);
  for (std::size_t index = 0, prefetched_count = 0; index < count; ++index) {
    for (; prefetched_count < std::min(count, index + prefetch_frame_count); ++prefetched_count) {
      const ByteSpan frame = frames[prefetched_count];
      visit_lines(frame.data(), frame.size(), prefetch_for_reading);
      visit_lines(get_buffer(get_descriptor(ring, tail + prefetched_count)), frame.size(),
                  prefetch_for_writing);
    }
    MemifDescriptor& descriptor = get_descriptor(ring, tail + index);
    const ByteSpan frame = frames[index];
    IPSECGW_CHECK(frame.size() <= descriptor.size, "a frame of {} bytes exceeds a buffer of {}",
                  frame.size(), descriptor.size);
    std::memcpy(get_buffer(descriptor), frame.data(), frame.size());
    descriptor.size = static_cast<std::uint32_t>(frame.size());
    descriptor.flags = 0;
  }
  for (std::size_t index = 0; index < count; ++index) {
    const MemifDescriptor& descriptor = get_descriptor(ring, tail + index);
    visit_lines(get_buffer(descriptor), descriptor.size, demote_line);
  }
  for (std::size_t index = 0; index < count; index += line_size / sizeof(MemifDescriptor)) {
    visit_lines(&get_descriptor(ring, tail + index), 1, demote_line);
  }
  ring.tail.store(static_cast<std::uint16_t>(tail + count), std::memory_order_release);
  return count;
}

std::span<ByteSpan> MemifLink::read_frames(std::span<ByteSpan> frames) const {
  frames = frames.first(std::min(frames.size(), count_queued_output()));
  if (frames.empty()) return frames;
  std::size_t position = memory_.output_ring->tail.load(std::memory_order_relaxed);
  for (ByteSpan& frame : frames) {
    const MemifDescriptor& descriptor = get_descriptor(*memory_.output_ring, position++);
    frame = {get_buffer(descriptor), descriptor.size};
    visit_lines(frame.data(), frame.size(), prefetch_for_reading);
  }
  return frames;
}

void MemifLink::release_frames(std::size_t count) {
  if (count == 0) return;
  std::atomic<std::uint16_t>& tail = memory_.output_ring->tail;
  tail.store(static_cast<std::uint16_t>(tail.load(std::memory_order_relaxed) + count),
             std::memory_order_release);
}

std::size_t MemifLink::count_queued_input() const {
  if (!is_attached()) return 0;
  const std::size_t empty_count = count_slots(*memory_.input_ring) + min_refill_count;
  return memory_.ring_size - std::min(memory_.ring_size, empty_count);
}

std::size_t MemifLink::count_queued_output() const {
  return is_attached() ? count_slots(*memory_.output_ring) : 0;
}

}  // namespace ipsecgw::bench
