#pragma once

#include <list>
#include <utility>

#include "data_plane/node/packet_buffer.h"
#include "shared/packet/copy_bytes.h"

namespace ipsecgw {

// A first-in, first-out queue of received records, which leave in slices of about slice_size bytes.
class PacketQueue {
 public:
  // A slice and its output fit into a core's cache.
  static constexpr std::size_t slice_size = std::size_t{256} << 10U;

  // Returns the growth of get_byte_count().
  std::size_t push_record(const ReceivedRecord& record) {
    if (slices_.empty() || slices_.back().get_byte_count() >= slice_size) slices_.emplace_back();
    PacketBuffer& slice = slices_.back();
    const std::size_t previous_size = slice.get_byte_count();
    copy_bytes(record.payload, slice.reserve_payload(record.payload.size()));
    slice.commit_record(record.sender, record, record.payload.size());
    const std::size_t added_size = slice.get_byte_count() - previous_size;
    byte_count_ += added_size;
    return added_size;
  }

  // Moves the records of other ahead of those in this queue.
  void prepend_records(PacketQueue& other) {
    slices_.splice(slices_.begin(), other.slices_);
    byte_count_ += std::exchange(other.byte_count_, 0);
  }

  // The queue must not be empty.
  [[nodiscard]] PacketBuffer pop_slice() {
    PacketBuffer slice = std::move(slices_.front());
    slices_.pop_front();
    byte_count_ -= slice.get_byte_count();
    return slice;
  }

  [[nodiscard]] bool is_empty() const { return slices_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  std::list<PacketBuffer> slices_;
  std::size_t byte_count_ = 0;
};

}  // namespace ipsecgw
