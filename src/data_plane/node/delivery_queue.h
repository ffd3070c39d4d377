#pragma once

#include <list>

#include "data_plane/node/packet_buffer.h"
#include "shared/ledger/ledger_message.h"

namespace ipsecgw {

// Records that may leave the worker only after a ledger round has committed: decrypted packets,
// whose marks that round carries, and the echo requests that must follow them.
class DeliveryQueue {
 public:
  // Returns the buffer to which the caller appends records.
  [[nodiscard]] PacketBuffer& get_open_batch() { return open_batch_; }
  // Makes the records appended since the last call wait for round, which never decreases.
  void close_batch(LedgerRound round);

  [[nodiscard]] bool is_full() const {
    return closed_byte_count_ + open_batch_.get_byte_count() >= max_byte_count;
  }

  // Writes the records of every round up to committed_round to link, in order.
  void deliver_records(LedgerRound committed_round, LinkPort& link, DropCounters& drops);
  [[nodiscard]] std::size_t get_record_count() const;

 private:
  // 50 ms at 10 Gbit/s.
  static constexpr std::size_t max_byte_count = std::size_t{64} << 20U;

  struct Batch {
    LedgerRound round = 0;
    PacketBuffer records;
  };

  PacketBuffer open_batch_;
  std::list<Batch> closed_batches_;
  std::list<Batch> spare_batches_;  // Most recently used first, because it is still cached.
  std::size_t closed_byte_count_ = 0;
};

}  // namespace ipsecgw
