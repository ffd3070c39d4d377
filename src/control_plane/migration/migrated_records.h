// The records of a store or backup of an earlier release, as the conversions see them.
//
// To add a conversion, define convert_NAME(MigratedRecords&) in conversions/NN_NAME.cc. Conversions
// run in the order of NN, in memory, and always on the original records, so one need not be
// idempotent or deterministic. Messages that no other code knows any more are in
// conversions/*.proto.
#pragma once

#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/store/table.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw::migration {

// A key is the part of the store key after its table's prefix. Conversions do not see a damaged
// record. It keeps its value, and so stays damaged.
class MigratedRecords {
 public:
  // master_key and random must outlive this object.
  MigratedRecords(const std::vector<StoreEvent>& legacy_entries, const MasterKey* master_key,
                  RandomSource& random);

  // Null for a backup, which has no SA, and whose records have no revisions.
  [[nodiscard]] const MasterKey* get_master_key() const { return master_key_; }
  [[nodiscard]] RandomSource& get_random() const { return random_; }

  // Record may be the current message or an earlier one. Either keeps the fields that it lacks.
  // The revisions are those before the migration, which changes the mod_revision of every record.
  template <typename Record>
  [[nodiscard]] std::map<std::string, Stored<Record>> read_table(std::string_view table) const {
    const std::string prefix = get_table_prefix(table);
    std::map<std::string, Stored<Record>> records;
    for (auto position = entries_.lower_bound(prefix);
         position != entries_.end() && position->first.starts_with(prefix); ++position) {
      const Entry& entry = position->second;
      Stored<Record> stored{Record(), entry.create_revision, entry.mod_revision};
      if (entry.serialized_record && stored.record.ParseFromString(*entry.serialized_record)) {
        records.emplace_hint(records.end(), position->first.substr(prefix.size()),
                             std::move(stored));
      }
    }
    return records;
  }

  // Calls update(key, Stored<Record>&) for each record, and keeps what it leaves.
  template <typename Record>
  void update_table(std::string_view table, const auto& update) {
    for (auto& [key, stored] : read_table<Record>(table)) {
      update(key, stored);
      put_record(table, key, stored.record);
    }
  }

  void put_record(std::string_view table, std::string_view key,
                  const google::protobuf::Message& record);
  void erase_record(std::string_view table, std::string_view key);
  // Also erases the damaged records.
  void erase_table(std::string_view table);
  // Removes top-level fields from each record of table.
  void erase_fields(std::string_view table, std::initializer_list<int> field_numbers);

  // Runs every conversion, and returns a write for each key whose value changes, sorted by key.
  [[nodiscard]] std::vector<StoreWrite> convert_records();

 private:
  struct Entry {
    std::optional<std::string> serialized_record;  // nullopt if it is damaged or erased.
    Revision create_revision = 0;                  // Both are zero for a new record.
    Revision mod_revision = 0;
    bool is_erased = false;
  };

  void update_entries(std::string_view table, const std::function<void(Entry&)>& update);

  const MasterKey* master_key_;
  RandomSource& random_;
  std::map<std::string, Entry> entries_;  // By store key.
};

}  // namespace ipsecgw::migration
