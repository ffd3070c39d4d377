#include "control_plane/migration/migrated_records.h"

#include <google/protobuf/message.h>
#include <google/protobuf/unknown_field_set.h>

#include "control_plane/migration/legacy_codec.h"
#include "migration/conversion_list.h"

namespace ipsecgw::migration {

MigratedRecords::MigratedRecords(const std::vector<StoreEvent>& legacy_entries,
                                 const MasterKey* master_key, RandomSource& random)
    : master_key_(master_key), random_(random) {
  for (const StoreEvent& entry : legacy_entries) {
    entries_[entry.key] = {decode_legacy_record(entry.key, entry.value.value_or("")),
                           entry.create_revision, entry.mod_revision};
  }
}

void MigratedRecords::put_record(std::string_view table, std::string_view key,
                                 const google::protobuf::Message& record) {
  Entry& entry = entries_[get_table_prefix(table).append(key)];
  entry.serialized_record = record.SerializeAsString();
  entry.is_erased = false;
}

void MigratedRecords::erase_record(std::string_view table, std::string_view key) {
  const auto position = entries_.find(get_table_prefix(table).append(key));
  if (position != entries_.end()) position->second = {.is_erased = true};
}

void MigratedRecords::erase_table(std::string_view table) {
  update_entries(table, [](Entry& entry) { entry = {.is_erased = true}; });
}

void MigratedRecords::erase_fields(std::string_view table,
                                   std::initializer_list<int> field_numbers) {
  update_entries(table, [&](Entry& entry) {
    google::protobuf::UnknownFieldSet fields;
    if (!entry.serialized_record || !fields.ParseFromString(*entry.serialized_record)) return;
    for (const int number : field_numbers) fields.DeleteByNumber(number);
    fields.SerializeToString(&*entry.serialized_record);
  });
}

void MigratedRecords::update_entries(std::string_view table,
                                     const std::function<void(Entry&)>& update) {
  const std::string prefix = get_table_prefix(table);
  for (auto position = entries_.lower_bound(prefix);
       position != entries_.end() && position->first.starts_with(prefix); ++position) {
    update(position->second);
  }
}

std::vector<StoreWrite> MigratedRecords::convert_records() {
  run_conversions(*this);
  std::vector<StoreWrite> writes;
  for (const auto& [key, entry] : entries_) {
    if (entry.is_erased) {
      writes.push_back({key, std::nullopt});
    } else if (entry.serialized_record) {
      writes.push_back({key, encode_serialized_record(key, *entry.serialized_record)});
    }
  }
  return writes;
}

}  // namespace ipsecgw::migration
