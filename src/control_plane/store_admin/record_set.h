// The records of a backup, or those of the store that a restore replaces.
#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

using RecordValues = std::map<std::string, std::string>;  // By store key.

struct StoredKey {
  std::string key;
  Revision create_revision = 0;
};

struct RecordSet {
  // state omits a record that would stop a controller.
  explicit RecordSet(RecordValues record_values);

  RecordValues values;
  ClusterState state;
};

// Returns null if the record is absent or damaged.
template <typename Key, typename Record>
[[nodiscard]] const Record* find_intact_record(const Table<Key, Record>& table, const Key& key) {
  const Stored<Record>* entry = table.find_entry(key);
  return entry == nullptr || entry->is_damaged ? nullptr : &entry->record;
}

[[nodiscard]] bool has_common_audit_record(const ClusterState& backup, const ClusterState& stored);

}  // namespace ipsecgw
