// The store of an earlier release, for tests of the migration and of each conversion.
#pragma once

#include <functional>
#include <map>

#include "control_plane/migration/store_migration.h"
#include "control_plane/store/table.h"

namespace ipsecgw::migration {

enum class LegacyFormat { first, second };

[[nodiscard]] std::string encode_legacy_record(std::string_view store_key,
                                               const google::protobuf::Message& record,
                                               LegacyFormat format = LegacyFormat::second);

// It starts with a cluster record. A key is the part of the store key after its table's prefix.
class LegacyStore final : public MigrationStore {
 public:
  LegacyStore();

  // Each returns the revision of its write.
  Revision put_legacy_record(std::string_view table, std::string_view key,
                             const google::protobuf::Message& record,
                             LegacyFormat format = LegacyFormat::second);
  Revision put_value(const std::string& store_key, const std::string& value);

  [[nodiscard]] Expected<void> run_migration();

  // Returns the intact records of the current format.
  template <typename Record>
  [[nodiscard]] std::map<std::string, Record> read_table(std::string_view table) const {
    const std::string prefix = get_table_prefix(table);
    std::map<std::string, Record> records;
    for (const auto& [key, entry] : entries) {
      Record record;
      if (key.starts_with(prefix) &&
          decode_record(key, entry.value.value(), record) == RecordStatus::intact) {
        records.emplace(key.substr(prefix.size()), std::move(record));
      }
    }
    return records;
  }

  Expected<std::vector<StoreEvent>> read_prefix(std::string_view prefix) override;
  std::vector<std::string> read_copies(const StoreEvent& entry) override;
  Expected<Revision> commit_transaction(const Transaction& transaction) override;

  MasterKey master_key;
  std::map<std::string, StoreEvent> entries;
  std::map<std::string, std::string> other_member_values;  // Where they differ from entries.

 private:
  Revision revision_ = 1;
};

}  // namespace ipsecgw::migration
