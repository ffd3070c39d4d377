// The in-memory copy of all stored records of one kind.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "control_plane/store/record_codec.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store/record_order.h"
#include "control_plane/store/store.h"
#include "shared/common/error.h"

namespace ipsecgw {

template <typename Record>
struct Stored {
  Record record;
  Revision create_revision = 0;
  Revision mod_revision = 0;
  bool is_damaged = false;  // The stored value is unreadable, and record is a substitute.
  // record is ahead of the store. The revisions are those of the stored value, or zero without one.
  bool is_unstored = false;
};

// Keeps a listener registered until it is destroyed.
using Subscription = std::shared_ptr<void>;

// What ClusterState calls on each of its tables.
class TableUpdater {
 public:
  virtual ~TableUpdater() = default;
  [[nodiscard]] virtual const std::string& get_prefix() const = 0;
  [[nodiscard]] virtual Expected<void> apply_event(const StoreEvent& event) = 0;
  virtual void notify_listeners() = 0;
  // Appends, for each damaged record, a transaction that stores what this table has instead.
  virtual void plan_damage_removal(std::vector<Transaction>& transactions) const = 0;
  [[nodiscard]] virtual std::size_t count_damaged_records() const = 0;
  // Appends the entries after the store key previous_key, or all if that is empty, and subtracts
  // their size from byte_budget. It stops after the entry that exhausts the budget.
  virtual void export_records(std::string_view previous_key, std::ptrdiff_t& byte_budget,
                              std::vector<StoreEvent>& events) const = 0;
  // store_key starts with get_prefix(). Returns zero if it is absent.
  [[nodiscard]] virtual Revision find_revision(std::string_view store_key) const = 0;
};

template <typename Key, typename Record>
class Table final : public TableUpdater {
 public:
  using Entry = Stored<Record>;
  // previous is null for a creation and current for a deletion. Both are valid only in the call.
  using Listener = std::function<void(const Key& key, const Entry* previous, const Entry* current)>;

  // indexer runs as each event is applied, so before any listener.
  explicit Table(std::string_view name, Listener indexer = {});

  // Each returns null if key is absent. The result is valid until the next update.
  [[nodiscard]] const Entry* find_entry(const Key& key) const {
    if constexpr (has_hash_index) {
      const auto iterator = hash_index_.find(key);
      return iterator == hash_index_.end() ? nullptr : iterator->second;
    } else {
      const auto iterator = entries_.find(key);
      return iterator == entries_.end() ? nullptr : &iterator->second;
    }
  }
  [[nodiscard]] const Record* find_record(const Key& key) const {
    const Entry* entry = find_entry(key);
    return entry == nullptr ? nullptr : &entry->record;
  }
  // Starts to load the entry of key into the CPU's cache. Many such calls overlap, unlike the
  // misses of a loop that reads one record after another.
  void prefetch_entry(const Key& key) const {
    constexpr std::size_t cache_line_size = 64;
    const auto* bytes = reinterpret_cast<const char*>(find_entry(key));
    for (std::size_t offset = 0; bytes != nullptr && offset < sizeof(Entry);
         offset += cache_line_size) {
      __builtin_prefetch(bytes + offset);
    }
  }
  [[nodiscard]] const std::map<Key, Entry>& get_entries() const { return entries_; }

  // The mod_revision of each unreadable record. Each is absent from the entries or has a
  // substitute there (damaged_records.h).
  [[nodiscard]] const std::map<Key, Revision>& get_damaged_keys() const { return damaged_keys_; }

  // Merges record into the entry of key without the store, and calls the listeners. Returns false
  // if the entry already covers record. Only for the records of record_order.h, which also decides
  // whether a later store event replaces it. A listener must not call this method.
  bool apply_unstored(const Key& key, const Record& record) requires is_mergeable_record<Record>;
  [[nodiscard]] const absl::btree_set<Key>& get_unstored_keys() const { return unstored_keys_; }

  // Calls listener for each later change, after every table has applied the whole update.
  // A listener must not call this method, because its scan would count the pending changes twice.
  [[nodiscard]] Subscription add_listener(Listener listener) const {
    auto subscription = std::make_shared<Listener>(std::move(listener));
    listeners_.push_back(subscription);
    return subscription;
  }

  // As add_listener(), after calling listener for each present entry as for a creation.
  [[nodiscard]] Subscription watch_entries(Listener listener) const {
    for (const auto& [key, entry] : entries_) listener(key, nullptr, &entry);
    return add_listener(std::move(listener));
  }

  // Returns the condition that key is as this table has it now, or is still absent.
  [[nodiscard]] StoreCondition get_condition(const Key& key) const {
    StoreCondition condition{prefix_ + format_key(key)};
    if (const Entry* entry = find_entry(key)) {
      condition.mod_revision = entry->mod_revision;
    } else if (const auto damaged = damaged_keys_.find(key); damaged != damaged_keys_.end()) {
      condition.mod_revision = damaged->second;
    }
    return condition;
  }

  // Each adds the write and get_condition(key) to transaction.
  void add_put(Transaction& transaction, const Key& key, const Record& record) const {
    add_write(transaction, key, encode_record(prefix_ + format_key(key), record));
  }
  void add_delete(Transaction& transaction, const Key& key) const {
    add_write(transaction, key, std::nullopt);
  }

  [[nodiscard]] const std::string& get_prefix() const override { return prefix_; }

  [[nodiscard]] Revision find_revision(std::string_view store_key) const override {
    Key key{};
    return parse_key(store_key.substr(prefix_.size()), key) ? get_condition(key).mod_revision : 0;
  }

  [[nodiscard]] Expected<void> apply_event(const StoreEvent& event) override;
  void plan_damage_removal(std::vector<Transaction>& transactions) const override;
  void export_records(std::string_view previous_key, std::ptrdiff_t& byte_budget,
                      std::vector<StoreEvent>& events) const override;
  [[nodiscard]] std::size_t count_damaged_records() const override { return damaged_keys_.size(); }

  void notify_listeners() override {
    if (changes_.empty()) return;
    std::erase_if(listeners_, [](const auto& listener) { return listener.expired(); });
    const auto listeners = listeners_;
    for (const Change& change : std::exchange(changes_, {})) {
      for (const auto& weak_listener : listeners) {
        if (const auto listener = weak_listener.lock()) {
          (*listener)(change.key, change.previous.get(), find_entry(change.key));
        }
      }
    }
  }

 private:
  friend class ClusterState;

  // Each step of a tunnel looks up five records, and a tree costs a cache miss per level.
  static constexpr bool has_hash_index = std::is_same_v<Key, std::uint32_t>;
  using HashIndex = absl::flat_hash_map<std::uint32_t, Entry*>;

  struct Change {
    Key key;
    std::unique_ptr<Entry> previous;  // Null for a creation.
  };

  void add_write(Transaction& transaction, const Key& key, std::optional<std::string> value) const {
    transaction.conditions.push_back(get_condition(key));
    transaction.writes.push_back({transaction.conditions.back().key, std::move(value)});
  }

  [[nodiscard]] Entry* find_mutable_entry(const Key& key);
  // nullopt erases the entry.
  void replace_entry(const Key& key, std::optional<Entry> current);
  // The next event of key then replaces its unstored record, whatever their order.
  void abandon_unstored(const Key& key);
  // Erases the abandoned records that no event has replaced.
  void erase_abandoned_entries();

  // Returns nullopt for a deletion, and for a damaged record that has no substitute.
  [[nodiscard]] Expected<std::optional<Entry>> read_entry(const Key& key, const StoreEvent& event);

  std::string prefix_;
  Listener indexer_;
  std::map<Key, Entry> entries_;
  std::conditional_t<has_hash_index, HashIndex, std::monostate> hash_index_;
  std::map<Key, Revision> damaged_keys_;
  absl::btree_set<Key> unstored_keys_;
  std::vector<Key> abandoned_keys_;
  std::vector<Change> changes_;
  mutable std::vector<std::weak_ptr<Listener>> listeners_;
};

}  // namespace ipsecgw
