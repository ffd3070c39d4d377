#include "shared/packet/datagram_queue.h"

#include "shared/packet/copy_bytes.h"

namespace ipsecgw {

MutableByteSpan DatagramQueue::reserve_datagram(const Endpoint& destination, std::size_t size,
                                                const std::optional<IpAddress>& source_address) {
  IPSECGW_CHECK(size <= max_udp_payload_size, "size={} exceeds {}", size, max_udp_payload_size);
  if (size > free_space_.size()) {
    if (used_block_count_ == blocks_.size()) {
      blocks_.push_back(std::make_unique_for_overwrite<Block>());
    }
    free_space_ = *blocks_[used_block_count_++];
  }
  const MutableByteSpan payload = free_space_.first(size);
  free_space_ = free_space_.subspan(size);
  datagrams_.push_back(
      {.destination = destination, .payload = payload, .source_address = source_address});
  return payload;
}

void DatagramQueue::add_datagram(const Endpoint& destination, ByteSpan payload,
                                 const std::optional<IpAddress>& source_address) {
  copy_bytes(payload, reserve_datagram(destination, payload.size(), source_address));
}

void DatagramQueue::flush_datagrams() {
  if (datagrams_.empty()) return;
  output_.send_batch(datagrams_);
  datagrams_.clear();
  used_block_count_ = 0;
  free_space_ = {};
}

}  // namespace ipsecgw
