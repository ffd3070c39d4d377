#include "control_plane/scheduler/usage_trimmer.h"

#include "control_plane/scheduler/deleted_tunnels.h"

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
  names_subscription_ = context.state.deleted_tunnels.watch_entries(
      [this](const std::string& key, const auto* /*previous*/, const auto* current) {
        if (current == nullptr) return;
        name_deadlines_.emplace_back(context_.loop.get_time() + DeletedTunnels::retention, key);
      });
  timer_.start_periodic(trim_interval, [this] {
    discard_oldest_records();
    discard_expired_names();
  });
}

void UsageTrimmer::discard_expired_names() {
  const auto& table = context_.state.deleted_tunnels;
  while (!name_deadlines_.empty() && table.find_entry(name_deadlines_.front().second) == nullptr) {
    name_deadlines_.pop_front();
  }
  std::set<std::string> keys;
  for (const auto& [deadline, key] : name_deadlines_) {
    if (deadline > context_.loop.get_time() ||
        keys.size() + 1 == Transaction::max_operation_count) {
      break;
    }
    keys.insert(key);
  }
  if (keys.empty()) return;
  Transaction transaction = lease_.create_transaction();
  for (const std::string& key : keys) table.add_delete(transaction, key);
  context_.store.commit_transaction(std::move(transaction),
                                    scope_.bind_callback([this](CommitOutcome outcome) {
                                      if (outcome == CommitOutcome::committed)
                                        discard_expired_names();
                                    }));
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
