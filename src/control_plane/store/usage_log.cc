#include "control_plane/store/usage_log.h"

#include <algorithm>
#include <set>

#include "control_plane/store/compressed_message.h"

namespace ipsecgw {

std::string compress_usage_rows(const proto::UsageRows& rows) { return compress_message(rows); }

Expected<proto::UsageRows> decompress_usage_rows(const proto::UsageBatch& batch) {
  proto::UsageRows rows;
  if (!decompress_message(batch.compressed_rows(), rows)) {
    return make_error(ErrorCode::internal, "the rows of usage batch {:016x} are malformed",
                      batch.id());
  }
  return rows;
}

const proto::UsageStatusRecord& get_usage_status(const ClusterState& state) {
  const proto::UsageStatusRecord* status = state.usage_status.find_record("");
  return status == nullptr ? proto::UsageStatusRecord::default_instance() : *status;
}

std::string get_usage_record_key(std::uint32_t number, std::uint64_t tag) {
  return fmt::format("{}{:010}-{:016x}", get_table_prefix(usage_record_table), number, tag);
}

std::uint32_t get_next_usage_number(const ClusterState& state) {
  const auto& index = state.usage_index.get_entries();
  return std::max(get_usage_status(state).discarded_number(),
                  index.empty() ? 0 : index.rbegin()->first) +
         1;
}

proto::UsageIndexRecord make_usage_index_entry(std::uint64_t tag,
                                               const proto::UsageRecord& record) {
  std::set<std::uint32_t> hours;
  for (const proto::UsageBatch& batch : record.batches()) hours.insert(batch.unix_hour());
  proto::UsageIndexRecord entry;
  entry.set_tag(tag);
  entry.set_byte_count(static_cast<std::uint32_t>(record.ByteSizeLong()));
  entry.mutable_unix_hours()->Add(hours.begin(), hours.end());
  return entry;
}

void add_usage_record(const ClusterState& state, Transaction& transaction, std::uint32_t number,
                      std::uint64_t tag, const proto::UsageRecord& record) {
  const std::string key = get_usage_record_key(number, tag);
  transaction.writes.push_back({key, encode_record(key, record)});
  state.usage_index.add_put(transaction, number, make_usage_index_entry(tag, record));
}

void read_usage_record(Store& store, const ClusterState& state, std::uint32_t number,
                       std::function<void(Expected<proto::UsageRecord>)> callback) {
  const proto::UsageIndexRecord* entry = state.usage_index.find_record(number);
  const std::string key = get_usage_record_key(number, entry == nullptr ? 0 : entry->tag());
  const auto handle_value = [&state, number, key, callback = std::move(callback)](
                                const Expected<std::optional<std::string>>& value) {
    if (!value) return callback(make_unexpected(value.error()));
    proto::UsageRecord record;
    if (!*value && state.usage_index.find_entry(number) == nullptr) {
      return callback(make_error(ErrorCode::failed_precondition,
                                 "usage record {} was discarded during the request", number));
    }
    if (*value && decode_record(key, **value, record) != RecordStatus::intact) {
      return callback(make_error(
          ErrorCode::internal, "record '{}' is damaged; run `ipsecgw store discard-damaged`", key));
    }
    callback(std::move(record));
  };
  store.read_value(key, handle_value);
}

}  // namespace ipsecgw
