// Applies a backup's configuration to a live store, through the scheduler. It does no I/O itself.
#pragma once

#include <functional>

#include "control_plane/restore/opened_backup.h"
#include "control_plane/restore/restore_options.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

struct LiveStoreAccess {
  // Returns the store's latest state, which stays valid until the next call.
  std::function<Expected<const ClusterState*>()> read_state;
  // Returns batch with its requests replaced by their responses, in any order.
  std::function<Expected<proto::RequestBatchRecord>(const proto::RequestBatchRecord& batch)>
      run_batch;
  std::function<void(Duration)> wait_for;
};

// Returns the number of changes. It first checks all of them as the scheduler would, so a refusal
// changes nothing, unless a concurrent change causes it. The machines that the changes need
// are started, and their VNIs released, before the first change. A repeat finishes an interrupted
// call. loop gives only the time.
[[nodiscard]] Expected<std::size_t> apply_backup_configuration(EventLoop& loop,
                                                               const LiveStoreAccess& store,
                                                               const LoadedBackup& backup,
                                                               const RestoreOptions& options);

// Returns the entry that records the restore in the audit log.
[[nodiscard]] proto::AuditEntry make_restore_audit_entry(Revision backup_revision,
                                                         RevivedCredentials revived, WallTime time);

}  // namespace ipsecgw
