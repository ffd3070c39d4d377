// The server's end of a memif link with one queue. It stands for a network card: the client owns
// all buffers, and the server copies frames into and out of them as a card's DMA engine does.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "shared/common/bytes.h"

namespace ipsecgw::bench {

// The shared memory of memif 2.0.
struct MemifDescriptor {
  std::uint16_t flags;
  std::uint16_t region_index;
  std::uint32_t size;
  std::uint32_t offset;
  std::uint32_t metadata;
};

// Its descriptors follow it. The client advances head, and the server advances tail.
struct MemifRing {
  std::uint32_t cookie;
  std::uint16_t flags;
  std::atomic<std::uint16_t> head;
  alignas(64) std::atomic<std::uint16_t> tail;
};

struct MemifMemory {
  std::vector<std::uint8_t*> regions;
  MemifRing* input_ring = nullptr;  // Input and output are those of the client.
  MemifRing* output_ring = nullptr;
  std::size_t ring_size = 0;  // A power of two.
};

// One thread may write while another reads. Any thread may call the count functions.
class MemifLink {
 public:
  // Call it once. Until then the link takes no frame and has none.
  void attach_memory(MemifMemory memory);

  // Copies as many frames as the client has buffers for, and returns their number.
  std::size_t write_frames(std::span<const ByteSpan> frames);
  // Returns the start of frames, set to the oldest output. That stays valid until release_frames().
  [[nodiscard]] std::span<ByteSpan> read_frames(std::span<ByteSpan> frames) const;
  void release_frames(std::size_t count);

  // Returns a lower bound of the written frames that the client has not received.
  [[nodiscard]] std::size_t count_queued_input() const;
  [[nodiscard]] std::size_t count_queued_output() const;

 private:
  [[nodiscard]] bool is_attached() const { return is_attached_.load(std::memory_order_acquire); }
  [[nodiscard]] MemifDescriptor& get_descriptor(MemifRing& ring, std::size_t position) const;
  [[nodiscard]] std::uint8_t* get_buffer(const MemifDescriptor& descriptor) const {
    return memory_.regions[descriptor.region_index] + descriptor.offset;
  }

  MemifMemory memory_;
  std::atomic<bool> is_attached_ = false;
};

}  // namespace ipsecgw::bench
