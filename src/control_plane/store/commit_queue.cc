#include "control_plane/store/commit_queue.h"

#include <algorithm>

#include "control_plane/store/reencryption.h"

namespace ipsecgw {
namespace {

// Also bounds the share of the store that the scheduler takes from the shards. See
// journal/scheduler-commits.md.
constexpr std::size_t max_sent_batch_count = 8;
constexpr std::size_t max_response_count = 64;
// A larger change, such as a network with thousands of routes, has a transaction to itself.
constexpr std::size_t max_shared_byte_count = Transaction::max_byte_count / 4;
constexpr Duration retry_delay = 50ms;

bool have_common_key(const Transaction& first, const Transaction& second) {
  return std::ranges::find_first_of(first.writes, second.writes, {}, &StoreWrite::key,
                                    &StoreWrite::key) != first.writes.end();
}

std::size_t count_stored_bytes(const Change& change) {
  return get_byte_count(change.transaction) +
         (change.audit_entry ? change.audit_entry->ByteSizeLong() : 0);
}

}  // namespace

CommitQueue::CommitQueue(ControllerContext& context, Lease lease)
    : context_(context), lease_(std::move(lease)), send_timer_(context.loop) {
  for (const auto& [key, entry] : context.state.scheduler_commits.get_entries()) {
    last_sequence_number_ = std::max(last_sequence_number_, entry.record.sequence_number());
  }
  const auto& audit_records = context.state.audit_log.get_entries();
  if (!audit_records.empty()) last_audit_key_ = audit_records.rbegin()->first;
}

void CommitQueue::enqueue_change(Change change) {
  // The model does not follow the writes of `store rotate-key`.
  reencrypt_writes(context_.state, context_.master_key, context_.random, change.transaction);
  bool has_queued_key = false;
  for (const StoreWrite& write : change.transaction.writes) {
    if (++queued_write_counts_[write.key] > 1) has_queued_key = true;
  }
  if (!can_extend_last_batch(change) ||
      (has_queued_key && have_common_key(batches_.back().transaction, change.transaction))) {
    batches_.push_back({.kind = change.kind, .transaction = lease_.create_transaction()});
  }
  Batch& batch = batches_.back();
  if (has_queued_key || queued_write_counts_.contains(change.parent_key) ||
      batch.kind != change.kind) {
    batch.kind = ChangeKind::serial;
  }
  batch.byte_count += count_stored_bytes(change);
  if (change.audit_entry) *batch.audit_record.add_entries() = std::move(*change.audit_entry);
  for (StoreWrite& write : change.transaction.writes) {
    batch.transaction.writes.push_back(std::move(write));
  }
  if (change.response) *batch.record.add_responses() = std::move(*change.response);
  if (!send_timer_.is_pending()) send_timer_.start_once(0s, [this] { send_ready_batches(); });
}

bool CommitQueue::can_extend_last_batch(const Change& change) const {
  if (batches_.empty()) return false;
  const Batch& batch = batches_.back();
  return !batch.is_sent &&
         static_cast<std::size_t>(batch.record.responses_size()) < max_response_count &&
         batch.transaction.writes.size() + change.transaction.writes.size() <= max_write_count &&
         batch.byte_count + count_stored_bytes(change) <= max_shared_byte_count;
}

void CommitQueue::send_ready_batches() {
  auto batch = batches_.begin();
  for (std::size_t index = 0; index < max_sent_batch_count && batch != batches_.end();
       ++index, ++batch) {
    const bool commutes = batch->kind != ChangeKind::serial && batch->kind == batches_.front().kind;
    if (index > 0 && !commutes) return;
    if (std::exchange(batch->is_sent, true)) continue;
    add_commit_record(*batch);
    // It is already a batch and one of few, so it need not wait behind the shards' handshakes.
    batch->transaction.priority = CommitPriority::placement;
    commit_batch(batch);
  }
}

void CommitQueue::add_commit_record(Batch& batch) {
  batch.record.set_sequence_number(++last_sequence_number_);
  const auto key = static_cast<std::uint32_t>(last_sequence_number_ % commit_record_count);
  context_.state.scheduler_commits.add_put(batch.transaction, key, batch.record);
  ++queued_write_counts_[batch.transaction.writes.back().key];
  if (batch.audit_record.entries().empty()) return;
  context_.state.audit_log.add_put(batch.transaction, ++last_audit_key_, batch.audit_record);
  ++queued_write_counts_[batch.transaction.writes.back().key];
}

void CommitQueue::commit_batch(std::list<Batch>::iterator batch) {
  context_.store.commit_transaction(
      batch->transaction, scope_.bind_callback([this, batch](CommitOutcome outcome) {
        if (outcome == CommitOutcome::unknown) {
          context_.loop.post_delayed_task(
              retry_delay, scope_.bind_callback([this, batch] { commit_batch(batch); }));
          return;
        }
        batch->is_complete = true;
        remove_complete_batches();
        send_ready_batches();
      }));
}

// Only from the front, so that later batches never wrap around to the record of a stalled one.
void CommitQueue::remove_complete_batches() {
  for (; !batches_.empty() && batches_.front().is_complete; batches_.pop_front()) {
    for (const StoreWrite& write : batches_.front().transaction.writes) {
      if (--queued_write_counts_[write.key] == 0) queued_write_counts_.erase(write.key);
    }
  }
}

}  // namespace ipsecgw
