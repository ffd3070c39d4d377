#include "control_plane/shard/write_behind_queue.h"

namespace ipsecgw {

template <typename Record>
WriteBehindQueue<Record>::WriteBehindQueue(ControllerContext& context,
                                           const Table<TunnelIndex, Record>& table,
                                           ShardTelemetry& telemetry)
    : context_(context), table_(table), telemetry_(telemetry) {
  subscription_ =
      table.add_listener([this](TunnelIndex index, const auto* /*previous*/, const auto* current) {
        if (current == nullptr || !current->is_unstored || !held_shards_[get_shard_index(index)]) {
          return;
        }
        waiting_indexes_.insert(index);
        schedule_writes(is_store_answering_ ? 0s : retry_delay);
      });
}

template <typename Record>
void WriteBehindQueue<Record>::set_shard_held(ShardIndex shard_index, bool is_held) {
  held_shards_[shard_index] = is_held;
  has_new_shard_ |= is_held;
  schedule_writes(0s);
}

template <typename Record>
void WriteBehindQueue<Record>::schedule_writes(Duration delay) {
  if (!timer_.is_pending()) timer_.start_once(delay, [this] { start_writes(); });
}

template <typename Record>
void WriteBehindQueue<Record>::start_writes() {
  if (std::exchange(has_new_shard_, false)) waiting_indexes_ = table_.get_unstored_keys();
  while (!waiting_indexes_.empty() &&
         written_indexes_.size() < (is_store_answering_ ? max_write_count : 1)) {
    auto position = waiting_indexes_.upper_bound(last_index_);
    if (position == waiting_indexes_.end()) position = waiting_indexes_.begin();
    last_index_ = *position;
    waiting_indexes_.erase(position);
    start_write(last_index_);
  }
}

template <typename Record>
void WriteBehindQueue<Record>::start_write(TunnelIndex index) {
  const Stored<Record>* entry = table_.find_entry(index);
  if (entry == nullptr || !entry->is_unstored || !held_shards_[get_shard_index(index)] ||
      !written_indexes_.insert(index).second) {
    return;
  }
  Transaction transaction{.conditions = {context_.state.tunnels.get_condition(index)}};
  table_.add_put(transaction, index, entry->record);
  const auto handle_outcome = [this, index](CommitOutcome outcome) {
    telemetry_.count_commit(outcome);
    written_indexes_.erase(index);
    waiting_indexes_.insert(index);  // The record may have changed meanwhile.
    is_store_answering_ = outcome != CommitOutcome::unknown;
    schedule_writes(is_store_answering_ ? 0s : retry_delay);
  };
  context_.store.commit_transaction(std::move(transaction), scope_.bind_callback(handle_outcome));
}

template class WriteBehindQueue<proto::PlacementRecord>;
template class WriteBehindQueue<proto::SessionRecord>;

}  // namespace ipsecgw
