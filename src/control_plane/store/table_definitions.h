// The methods of Table that apply and export records. Only cluster_state.cc includes this file, so
// no other one instantiates them.
#pragma once

#include "control_plane/store/damaged_records.h"
#include "control_plane/store/table.h"
#include "shared/common/log.h"
#include "shared/common/text.h"

namespace ipsecgw {

template <typename Key, typename Record>
Table<Key, Record>::Table(std::string_view name, Listener indexer)
    : prefix_(get_table_prefix(name)), indexer_(std::move(indexer)) {}

template <typename Key, typename Record>
auto Table<Key, Record>::read_entry(const Key& key, const StoreEvent& event)
    -> Expected<std::optional<Entry>> {
  damaged_keys_.erase(key);
  if (!event.value) return std::nullopt;
  Entry entry{Record(), event.create_revision, event.mod_revision, /*is_damaged=*/false,
              event.is_unstored};
  const RecordStatus status = decode_record(event.key, *event.value, entry.record);
  if (status == RecordStatus::intact && is_usable_record(key, entry.record)) return entry;
  if (status == RecordStatus::later_format) {
    return make_error(ErrorCode::internal,
                      "record '{}' has a store format after {:d}; upgrade this process", event.key,
                      store_format);
  }
  if (event.key == cluster_record_key) {
    return make_error(ErrorCode::internal, "record '{}' is damaged; run `ipsecgw store restore`",
                      event.key);
  }
  log_error("store record {key} of revision {revision} is damaged, and is not used",
            quote_text(event.key), event.mod_revision);
  damaged_keys_[key] = event.mod_revision;
  entry.record.Clear();
  entry.is_damaged = true;
  if (fill_substitute(key, event.mod_revision, entry.record)) return entry;
  return std::nullopt;
}

template <typename Key, typename Record>
Expected<void> Table<Key, Record>::apply_event(const StoreEvent& event) {
  Key key{};
  if (!parse_key(std::string_view(event.key).substr(prefix_.size()), key)) {
    log_warning("ignoring the malformed store key {key}", quote_text(event.key));
    return {};
  }
  ASSIGN_OR_RETURN(std::optional<Entry> current, read_entry(key, event));
  if constexpr (is_mergeable_record<Record>) {
    if (current && unstored_keys_.contains(key)) {
      if (std::optional<Record> merged = merge_unstored(*find_record(key), &current->record)) {
        current = Entry{std::move(*merged), current->create_revision, current->mod_revision,
                        /*is_damaged=*/false, /*is_unstored=*/true};
      }
    }
  }
  replace_entry(key, std::move(current));
  return {};
}

template <typename Key, typename Record>
bool Table<Key, Record>::apply_unstored(const Key& key,
                                        const Record& record) requires is_mergeable_record<Record> {
  const Entry* previous = find_entry(key);
  std::optional<Record> merged = merge_unstored(record, find_record(key));
  if (!merged) return false;
  replace_entry(key,
                Entry{std::move(*merged), previous != nullptr ? previous->create_revision : 0,
                      get_condition(key).mod_revision, /*is_damaged=*/false, /*is_unstored=*/true});
  notify_listeners();
  return true;
}

template <typename Key, typename Record>
auto Table<Key, Record>::find_mutable_entry(const Key& key) -> Entry* {
  return const_cast<Entry*>(find_entry(key));  // NOLINT(cppcoreguidelines-pro-type-const-cast)
}

template <typename Key, typename Record>
void Table<Key, Record>::replace_entry(const Key& key, std::optional<Entry> current) {
  if (current && current->is_unstored) {
    unstored_keys_.insert(key);
  } else {
    unstored_keys_.erase(key);
  }
  Entry* entry = find_mutable_entry(key);
  if (!current && entry == nullptr) return;
  Change& change = changes_.emplace_back(Change{key});
  if (entry != nullptr) change.previous = std::make_unique<Entry>(std::move(*entry));
  if (!current) {
    entries_.erase(key);
    if constexpr (has_hash_index) hash_index_.erase(key);
  } else if (entry != nullptr) {
    *entry = std::move(*current);
  } else {
    entry = &entries_.emplace(key, std::move(*current)).first->second;
    if constexpr (has_hash_index) hash_index_[key] = entry;
  }
  if (indexer_) indexer_(key, change.previous.get(), find_entry(key));
}

template <typename Key, typename Record>
void Table<Key, Record>::abandon_unstored(const Key& key) {
  if (unstored_keys_.erase(key) != 0) abandoned_keys_.push_back(key);
}

template <typename Key, typename Record>
void Table<Key, Record>::erase_abandoned_entries() {
  for (const Key& key : std::exchange(abandoned_keys_, {})) {
    const Entry* entry = find_entry(key);
    if (entry != nullptr && entry->is_unstored) replace_entry(key, std::nullopt);
  }
}

template <typename Key, typename Record>
void Table<Key, Record>::plan_damage_removal(std::vector<Transaction>& transactions) const {
  for (const auto& [key, revision] : damaged_keys_) {
    if (const Record* substitute = find_record(key)) {
      add_put(transactions.emplace_back(), key, *substitute);
    } else {
      add_delete(transactions.emplace_back(), key);
    }
  }
}

// The damaged records go last, so an export that has reached one of them is complete.
template <typename Key, typename Record>
void Table<Key, Record>::export_records(std::string_view previous_key, std::ptrdiff_t& byte_budget,
                                        std::vector<StoreEvent>& events) const {
  auto position = entries_.begin();
  if (Key key{}; !previous_key.empty() && parse_key(previous_key.substr(prefix_.size()), key)) {
    const Entry* previous = find_entry(key);
    if (damaged_keys_.contains(key) && (previous == nullptr || previous->is_damaged)) return;
    position = entries_.upper_bound(key);
  }
  for (; position != entries_.end(); ++position) {
    const auto& [key, entry] = *position;
    if (entry.is_damaged) continue;
    const std::string store_key = prefix_ + format_key(key);
    events.push_back({store_key, encode_record(store_key, entry.record), entry.create_revision,
                      entry.mod_revision, entry.is_unstored});
    byte_budget -= std::ssize(store_key) + std::ssize(*events.back().value);
    if (byte_budget <= 0) return;
  }
  for (const auto& [key, revision] : damaged_keys_) {
    const Entry* entry = find_entry(key);
    if (entry != nullptr && !entry->is_damaged) continue;
    events.push_back({prefix_ + format_key(key), "", revision, revision});
  }
}

}  // namespace ipsecgw
