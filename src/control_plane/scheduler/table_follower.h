#pragma once

#include <absl/container/btree_set.h>

#include "control_plane/store/table.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Keeps a copy of a table's records up to date, one record at a time. A record is unloaded as soon
// as it changes, and loaded again later. So the copy is always a subset of the table, and keeps
// every rule of uniqueness that the table does.
template <typename Key, typename Record>
class TableFollower {
 public:
  using Visitor = std::function<void(const Record&)>;

  // on_change is called when load_next_record() gets new work.
  TableFollower(const Table<Key, Record>& table, Visitor load_record, Visitor unload_record,
                Task on_change)
      : table_(table), load_record_(std::move(load_record)) {
    subscription_ = table.add_listener(
        [this, unload_record = std::move(unload_record), on_change = std::move(on_change)](
            const Key& key, const auto* previous, const auto*) {
          if (!is_scanned_ && (!last_key_ || *last_key_ < key)) return;
          if (changed_keys_.insert(key).second && previous != nullptr)
            unload_record(previous->record);
          on_change();
        });
  }
  TableFollower(const TableFollower&) = delete;
  TableFollower& operator=(const TableFollower&) = delete;

  // Returns false if the copy is complete.
  bool load_next_record() {
    if (!is_scanned_) {
      const auto& entries = table_.get_entries();
      const auto entry = last_key_ ? entries.upper_bound(*last_key_) : entries.begin();
      is_scanned_ = entry == entries.end();
      if (is_scanned_) return true;
      last_key_ = entry->first;
      load_record_(entry->second.record);
      return true;
    }
    if (changed_keys_.empty()) return false;
    const Record* record = table_.find_record(*changed_keys_.begin());
    changed_keys_.erase(changed_keys_.begin());
    if (record != nullptr) load_record_(*record);
    return true;
  }

 private:
  const Table<Key, Record>& table_;
  Visitor load_record_;
  std::optional<Key> last_key_;  // Of the first scan.
  bool is_scanned_ = false;
  absl::btree_set<Key> changed_keys_;
  Subscription subscription_;
};

}  // namespace ipsecgw
