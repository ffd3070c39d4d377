#include "data_plane/node/delivery_queue.h"

namespace ipsecgw {
namespace {

// The memory beyond these limits, which only a ledger stall needs, is freed after the stall.
constexpr std::size_t max_spare_batch_count = 16;
constexpr std::size_t max_spare_batch_size = std::size_t{1} << 20U;

}  // namespace

void DeliveryQueue::close_batch(LedgerRound round) {
  if (open_batch_.is_empty()) return;
  closed_byte_count_ += open_batch_.get_byte_count();
  if (spare_batches_.empty()) spare_batches_.emplace_back();
  closed_batches_.splice(closed_batches_.end(), spare_batches_, spare_batches_.begin());
  closed_batches_.back().round = round;
  std::swap(closed_batches_.back().records, open_batch_);
}

void DeliveryQueue::deliver_records(LedgerRound committed_round, LinkPort& link,
                                    DropCounters& drops) {
  while (!closed_batches_.empty() && closed_batches_.front().round <= committed_round) {
    PacketBuffer& records = closed_batches_.front().records;
    records.visit_records([&](LinkMemberId frontend, const LinkRecord& record, ByteSpan payload) {
      if (link.has_member(frontend)) {
        link.write_record(frontend, record, payload);
      } else {
        drops.count_drop(DropReason::no_frontend);
      }
    });
    closed_byte_count_ -= records.get_byte_count();
    if (spare_batches_.size() < max_spare_batch_count &&
        records.get_byte_count() <= max_spare_batch_size) {
      records.clear_records();
      spare_batches_.splice(spare_batches_.begin(), closed_batches_, closed_batches_.begin());
    } else {
      closed_batches_.pop_front();
    }
  }
}

std::size_t DeliveryQueue::get_record_count() const {
  std::size_t record_count = 0;
  for (const Batch& batch : closed_batches_) record_count += batch.records.get_record_count();
  return record_count;
}

}  // namespace ipsecgw
