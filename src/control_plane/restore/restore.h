// `store restore`. It never combines two histories: a live store keeps its own, and an empty one
// gets the backup's. See journal/restore-without-merge.md.
#pragma once

#include "control_plane/restore/restore_options.h"
#include "control_plane/store_admin/backup.h"

namespace ipsecgw {

struct RestoreResult {
  bool has_discarded_sas = false;
  std::size_t change_count = 0;  // Of a live store.
};

// endpoint is that of a member with a quorum.
[[nodiscard]] Expected<RestoreResult> restore_backup(StoreClient& client, const Endpoint& endpoint,
                                                     const BackupStream& backup,
                                                     const RestoreOptions& options);

}  // namespace ipsecgw
