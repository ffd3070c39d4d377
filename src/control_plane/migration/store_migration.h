// Converts the store of an earlier release in place. See journal/one-migration.md.
//
// 1. A marker replaces the cluster record, and each lease is written again. No controller can then
//    start, and one that still runs can commit nothing.
// 2. The records are converted in memory, and the result is stored beside them as a redo log.
// 3. Once the marker says that the log is complete, each chunk of it is applied and deleted in one
//    transaction.
// 4. The converted cluster record replaces the marker.
//
// After an interruption, steps 1 and 2 start again from the unchanged records, and step 3
// continues. Any number of processes may run it at once.
//
// Format 4 only adds fields and tables to format 3. So a store of format 3 needs just one step: its
// cluster record is written again in format 4, which release 0.5.0 refuses.
#pragma once

#include <string_view>
#include <vector>

#include "control_plane/store/store.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw::migration {

// Blocking calls to the store.
class MigrationStore {
 public:
  // Of the conditions and writes of one transaction together. It is etcd's default limit.
  static constexpr std::size_t max_operation_count = 128;

  virtual ~MigrationStore() = default;

  // Returns the keys that start with prefix, at one revision.
  [[nodiscard]] virtual Expected<std::vector<StoreEvent>> read_prefix(std::string_view prefix) = 0;
  // Returns the value that each reachable member has for entry.key at entry.mod_revision.
  [[nodiscard]] virtual std::vector<std::string> read_copies(const StoreEvent& entry) = 0;
  // Returns the revision of the writes, or zero if a condition fails. After an error, transaction
  // may be applied, now or later.
  [[nodiscard]] virtual Expected<Revision> commit_transaction(const Transaction& transaction) = 0;
};

// Whether the store whose cluster record has this value is an earlier release's, or partly
// converted.
[[nodiscard]] bool needs_migration(std::string_view cluster_value);

// Succeeds once the store needs no migration. It changes nothing if master_key is not the store's.
// After ErrorCode::unavailable, the caller tries again.
[[nodiscard]] Expected<void> migrate_store(MigrationStore& store, MasterKey master_key,
                                           RandomSource& random);

}  // namespace ipsecgw::migration
