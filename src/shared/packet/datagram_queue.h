#pragma once

#include <memory>
#include <vector>

#include "shared/packet/datagram.h"

namespace ipsecgw {

// Collects datagrams in memory of its own and sends them as one batch. It keeps that memory, so it
// allocates only when a batch is larger than every earlier one. The caller bounds the batch.
class DatagramQueue {
 public:
  // output must outlive this queue.
  explicit DatagramQueue(DatagramOutput& output) : output_(output) {}

  // Appends a datagram and returns its uninitialized payload, which the caller may write until
  // flush_datagrams(). size is at most max_udp_payload_size.
  [[nodiscard]] MutableByteSpan reserve_datagram(
      const Endpoint& destination, std::size_t size,
      const std::optional<IpAddress>& source_address = std::nullopt);

  // Appends a copy of payload.
  void add_datagram(const Endpoint& destination, ByteSpan payload,
                    const std::optional<IpAddress>& source_address = std::nullopt);

  // The only method that sends. Does nothing if the queue is empty.
  void flush_datagrams();

  [[nodiscard]] std::size_t get_datagram_count() const { return datagrams_.size(); }

 private:
  using Block = std::array<std::uint8_t, 4 * max_udp_payload_size>;

  DatagramOutput& output_;
  std::vector<OutgoingDatagram> datagrams_;
  std::vector<std::unique_ptr<Block>> blocks_;
  std::size_t used_block_count_ = 0;
  MutableByteSpan free_space_;  // The rest of the last used block.
};

}  // namespace ipsecgw
