#pragma once

#include <algorithm>
#include <bit>
#include <memory>
#include <vector>

#include "data_plane/packet_io/link/link_port.h"

namespace ipsecgw {

// Link records with their payloads, in order. It allocates only to exceed an earlier size.
// It grows by chunks and copies nothing, because page faults are most of the cost of a backlog.
class PacketBuffer {
 public:
  // Returns space for the next payload, which is valid until the next call.
  [[nodiscard]] MutableByteSpan reserve_payload(std::size_t max_size) {
    while (free_space_.size() < max_size) open_next_chunk(max_size);
    return free_space_.first(max_size);
  }

  // Appends a record whose payload is the first payload_size bytes of the reserved space. member is
  // its sender or its recipient.
  void commit_record(LinkMemberId member, const LinkRecord& record, std::size_t payload_size) {
    entries_.push_back({record, member, free_space_.first(payload_size)});
    free_space_ = free_space_.subspan(payload_size);
    used_size_ += payload_size;
  }

  // Calls visit(member, record, payload) for each record. visit must not change this buffer.
  template <typename Visitor>
  void visit_records(Visitor visit) {
    for (const Entry& entry : entries_) visit(entry.member, entry.record, entry.payload);
  }

  void clear_records() {
    entries_.clear();
    used_size_ = 0;
    open_chunk_count_ = 0;
    free_space_ = {};
  }

  // Leaves about byte_count of resident memory with the allocator, for the chunks of later buffers.
  static void prefault_memory(std::size_t byte_count) {
    PacketBuffer buffer;
    while (buffer.used_size_ + max_chunk_size <= byte_count) {
      std::ranges::fill(buffer.reserve_payload(max_chunk_size), 0);
      buffer.commit_record({}, {}, max_chunk_size);
    }
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t get_record_count() const { return entries_.size(); }
  // Includes the overhead of each record, so that it also bounds a flood of small packets.
  [[nodiscard]] std::size_t get_byte_count() const {
    return used_size_ + entries_.size() * sizeof(Entry);
  }

 private:
  struct Entry {
    LinkRecord record;
    LinkMemberId member;
    MutableByteSpan payload;
  };
  struct Chunk {
    std::unique_ptr<std::uint8_t[]> bytes;
    std::size_t size = 0;
  };

  static constexpr std::size_t max_chunk_size = std::size_t{64} << 10U;

  void open_next_chunk(std::size_t min_size) {
    if (open_chunk_count_ == chunks_.size()) {
      const std::size_t size =
          std::max(std::bit_ceil(min_size), std::min(std::bit_ceil(used_size_), max_chunk_size));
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
