#pragma once

#include <algorithm>
#include <bit>
#include <memory>
#include <vector>

#include "shared/common/bytes.h"

namespace ipsecgw {

// The entry of a buffer that holds only bytes.
struct BufferedBytes {
  MutableByteSpan bytes;
};

// Packets in order. Entry::bytes is the span of a packet, and the buffer owns that memory. It
// allocates only to exceed an earlier size. It grows by chunks and copies no packet, because page
// faults are most of the cost of a backlog.
template <typename Entry = BufferedBytes, std::size_t MinChunkSize = 1>
class PacketBuffer {
 public:
  // Returns space for the next packet, which is valid until the next call.
  [[nodiscard]] MutableByteSpan reserve_packet(std::size_t max_size) {
    while (free_space_.size() < max_size) open_next_chunk(max_size);
    return free_space_.first(max_size);
  }

  // Appends and returns an entry whose bytes are the first size bytes of the reserved space.
  Entry& commit_packet(std::size_t size) {
    Entry& entry = add_packet(free_space_.first(size));
    skip_bytes(size);
    return entry;
  }
  // Leaves the first size bytes of the reserved space unused.
  void skip_bytes(std::size_t size) {
    free_space_ = free_space_.subspan(size);
    used_size_ += size;
  }
  // Returns uninitialized bytes that belong to no entry yet.
  [[nodiscard]] MutableByteSpan allocate_bytes(std::size_t size) {
    const MutableByteSpan bytes = reserve_packet(size);
    skip_bytes(size);
    return bytes;
  }
  // Appends and returns an entry for a part of an allocation.
  Entry& add_packet(MutableByteSpan bytes) {
    Entry& entry = entries_.emplace_back();
    entry.bytes = bytes;
    return entry;
  }
  // A reservation of up to this size directly follows the last packet.
  [[nodiscard]] std::size_t get_contiguous_size() const {
    return is_empty() ? 0 : free_space_.size();
  }

  // Does both, and returns the uninitialized bytes.
  [[nodiscard]] MutableByteSpan append_packet(std::size_t size, const Entry& entry = {}) {
    const MutableByteSpan bytes = reserve_packet(size);
    (commit_packet(size) = entry).bytes = bytes;
    return bytes;
  }

  void clear_packets() {
    entries_.clear();
    used_size_ = 0;
    open_chunk_count_ = 0;
    free_space_ = {};
  }

  // Leaves about byte_count of resident memory with the allocator, for the chunks of later buffers.
  static void prefault_memory(std::size_t byte_count) {
    PacketBuffer buffer;
    while (buffer.used_size_ + max_chunk_size <= byte_count) {
      std::ranges::fill(buffer.append_packet(max_chunk_size), 0);
    }
  }

  // The result is valid until the next change.
  [[nodiscard]] std::span<const Entry> get_packets() const { return entries_; }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // Includes the overhead of each packet, so that it also bounds a flood of small packets.
  [[nodiscard]] std::size_t get_byte_count() const {
    return used_size_ + entries_.size() * sizeof(Entry);
  }

 private:
  struct Chunk {
    std::unique_ptr<std::uint8_t[]> bytes;
    std::size_t size = 0;
  };

  static constexpr std::size_t max_chunk_size = std::size_t{64} << 10U;

  void open_next_chunk(std::size_t min_size) {
    if (open_chunk_count_ == chunks_.size()) {
      const std::size_t size = std::max({MinChunkSize, std::bit_ceil(min_size),
                                         std::min(std::bit_ceil(used_size_), max_chunk_size)});
      chunks_.push_back({std::make_unique_for_overwrite<std::uint8_t[]>(size), size});
    }
    const Chunk& chunk = chunks_[open_chunk_count_++];
    free_space_ = {chunk.bytes.get(), chunk.size};
  }

  std::vector<Entry> entries_;
  std::vector<Chunk> chunks_;
  std::size_t open_chunk_count_ = 0;
  MutableByteSpan free_space_;  // The end of the last open chunk.
  std::size_t used_size_ = 0;
};

}  // namespace ipsecgw
