#pragma once

#include <sys/mman.h>

#include <memory>

#include "shared/packet/copy_bytes.h"
#include "shared/packet/datagram.h"
#include "shared/packet/frame_port.h"

namespace ipsecgw {

// Buffers with the size and headroom of DPDK's, in huge pages.
class SyntheticBufferPool {
 public:
  // Moves the payloads to the buffers, whose earlier content is lost. The first call sets
  // the number of buffers.
  void lend_buffers(std::span<ReceivedDatagram> datagrams) {
    if (handles_.empty()) {
      handles_.resize(datagrams.size());
      const std::size_t size = datagrams.size() * buffer_size;
      memory_ = std::make_unique_for_overwrite<HugePage[]>(size / sizeof(HugePage) + 1);
      madvise(memory_.get(), size, MADV_HUGEPAGE);
    }
    auto* buffer = reinterpret_cast<std::uint8_t*>(memory_.get());
    for (std::size_t index = 0; index < datagrams.size(); ++index, buffer += buffer_size) {
      ReceivedDatagram& datagram = datagrams[index];
      const MutableByteSpan payload(buffer + payload_offset, datagram.payload.size());
      copy_bytes(std::exchange(datagram.payload, payload), payload);
      handles_.at(index) = reinterpret_cast<FrameBuffer*>(buffer);
      datagram.buffer_handle = &handles_[index];
    }
  }

 private:
  struct alignas(2 << 20) HugePage {
    std::array<std::uint8_t, 2 << 20> bytes;
  };
  static constexpr std::size_t buffer_size = 2368;
  static constexpr std::size_t payload_offset = 256 + min_frame_headroom_size;

  std::unique_ptr<HugePage[]> memory_;
  std::vector<FrameBuffer*> handles_;
};

}  // namespace ipsecgw
