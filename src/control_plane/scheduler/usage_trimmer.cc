#include "control_plane/scheduler/usage_trimmer.h"

namespace ipsecgw {
namespace {

constexpr Duration trim_interval = 10s;
// What a key costs in etcd's index and in a controller's copy, besides its value.
constexpr std::size_t key_overhead_size = 256;

std::size_t get_stored_size(const Stored<proto::UsageRecord>* entry) {
  if (entry == nullptr) return 0;
  return key_overhead_size + entry->record.rows().size() +
         sizeof(std::uint32_t) * entry->record.row_offsets_size();
}

}  // namespace

UsageTrimmer::UsageTrimmer(ControllerContext& context, Lease lease, UsageRetention retention)
    : context_(context), lease_(std::move(lease)), retention_(retention), timer_(context.loop) {
  subscription_ = context.state.usage.watch_entries(
      [this](const UsageKey& key, const auto* previous, const auto* current) {
        if (key.chunk_key == discard_marker_chunk_key) return;
        const std::size_t growth =
            get_stored_size(current) - get_stored_size(previous);  // Modular.
        byte_count_ += growth;
        if ((hour_byte_counts_[key.unix_hour] += growth) == 0)
          hour_byte_counts_.erase(key.unix_hour);
      });
  timer_.start_periodic(trim_interval, [this] { discard_oldest_records(); });
}

// An hour may take several transactions. The first writes the marker, which hides the rest.
void UsageTrimmer::discard_oldest_records() {
  if (hour_byte_counts_.empty()) return;
  const auto& table = context_.state.usage;
  const UsageKey marker_key{hour_byte_counts_.begin()->first, discard_marker_chunk_key};
  if (table.find_entry(marker_key) == nullptr && byte_count_ <= retention_.max_byte_count &&
      hour_byte_counts_.size() <= retention_.max_hour_count) {
    return;
  }
  Transaction transaction = lease_.create_transaction();
  table.add_put(transaction, marker_key, {});
  for (const auto& [key, entry] : table.get_entries()) {
    if (key >= marker_key || transaction.conditions.size() == Transaction::max_operation_count)
      break;
    table.add_delete(transaction, key);
  }
  context_.store.commit_transaction(std::move(transaction), [](CommitOutcome /*outcome*/) {});
}

}  // namespace ipsecgw
