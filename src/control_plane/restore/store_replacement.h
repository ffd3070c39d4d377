// Writes a backup as it is, under a new cluster generation. That discards every SA.
#pragma once

#include "control_plane/restore/opened_backup.h"
#include "control_plane/store_admin/store_client.h"

namespace ipsecgw {

// What a command has read of the store.
struct StoreSnapshot {
  ClusterState state;             // Without the cluster record if that is damaged.
  Revision cluster_revision = 0;  // Of that record. Zero if it is absent.
  bool is_cluster_record_damaged = false;
};

// Deletes every record except the lists of members and retired VNIs, because a member that is cut
// off keeps forwarding. Fails with aborted if a tenant or the cluster record has changed since
// stored. If it is interrupted, controllers wait until it is run again. The first write also stores
// store_generation, so controllers that require it never use the store without the backup.
[[nodiscard]] Expected<void> replace_store(
    StoreClient& client, const Endpoint& endpoint, const StoreSnapshot& stored,
    const OpenedBackup& backup, const proto::AuditEntry& audit_entry,
    const std::optional<proto::StoreGeneration>& store_generation);

// Keeps the store's configuration and history, and replaces only its cluster record.
[[nodiscard]] Expected<void> replace_cluster_record(StoreClient& client, const Endpoint& endpoint,
                                                    const StoreSnapshot& stored,
                                                    const RestoreKeys& keys);

}  // namespace ipsecgw
