#include "data_plane/transfer/rollback_guard.h"

#include <algorithm>
#include <utility>

namespace ipsecgw {
namespace {

constexpr std::uint32_t worker_tag_mask = (1U << worker_tag_bits) - 1;

}  // namespace

std::uint32_t get_worker_tag(const WorkerId& worker) {
  return static_cast<std::uint32_t>(worker.owner.low + worker.index) & worker_tag_mask;
}

Successor make_successor(Epoch epoch, const WorkerId& worker) {
  return epoch << worker_tag_bits | get_worker_tag(worker);
}

void RollbackGuard::record_deletion(Revision creation_revision) {
  deletion_watermark_ = std::max(deletion_watermark_, creation_revision);
}

Successor RollbackGuard::record_release(Successor successor) {
  if (successor != successor_) previous_successor_ = std::exchange(successor_, successor);
  return previous_successor_;
}

void RollbackGuard::start_acquire(Epoch first_epoch, Epoch epoch,
                                  std::span<const WorkerId> holders) {
  acquire_ = {.first_epoch = first_epoch, .epoch = epoch};
  for (const WorkerId& holder : holders) acquire_.holder_tags.push_back(get_worker_tag(holder));
  merge_source_successor(successor_);
}

void RollbackGuard::merge_source_watermark(Revision watermark) {
  acquire_.source_watermark = std::max(acquire_.source_watermark, watermark);
}

void RollbackGuard::merge_source_successor(Successor successor) {
  // A ledger can name the target of a later acquire, which has superseded this one.
  const Epoch epoch = successor >> worker_tag_bits;
  if (acquire_.first_epoch == 0 || epoch < acquire_.first_epoch || epoch > acquire_.epoch) return;
  if (std::ranges::count(acquire_.holder_tags, successor & worker_tag_mask) == 0) {
    acquire_.has_unknown_successor = true;
  }
}

bool RollbackGuard::can_use_sa(Revision creation_revision, bool has_counters) const {
  if (acquire_.has_unknown_successor) return false;
  return has_counters || creation_revision == 0 ||
         creation_revision > std::max(deletion_watermark_, acquire_.source_watermark);
}

}  // namespace ipsecgw
