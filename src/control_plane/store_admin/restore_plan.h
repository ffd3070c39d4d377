// Decides what a restore writes. It does no I/O.
#pragma once

#include "control_plane/store_admin/restored_credentials.h"
#include "proto/store_admin.pb.h"
#include "shared/common/time.h"

namespace ipsecgw {

struct RestorePlan {
  proto::ClusterRecord cluster;  // The master key of the result.
  // To be applied in order, each atomically. Their conditions are unused, because the cluster
  // record fences every other writer. Those on either side of an empty one need different
  // revisions.
  std::vector<Transaction> transactions;
};

struct RestoreOptions {
  RevivedCredentials revived = RevivedCredentials::none;
  SecretBytes key_versions;  // Those of master_key_file.
  WallTime time;             // For the audit log.
};

// Plans the replacement of the configuration in stored_values, which omit the generation's tables.
// stored_keys lists their tunnels oldest first.
// If it succeeds, so does a repeat after any prefix of the transactions, with the same result.
[[nodiscard]] Expected<RestorePlan> plan_restore(const proto::Backup& backup,
                                                 RecordValues stored_values,
                                                 std::span<const StoredKey> stored_keys,
                                                 const RestoreOptions& options);

}  // namespace ipsecgw
