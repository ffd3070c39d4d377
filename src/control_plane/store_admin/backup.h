// Backup and restore of the configuration. SAs are never restored: their counters have moved on, so
// using them again would repeat sequence numbers. Each endpoint is that of a member with a quorum.
#pragma once

#include "control_plane/store_admin/restore_plan.h"
#include "control_plane/store_admin/store_client.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

// Returns the configuration at one revision, with its secrets still encrypted.
[[nodiscard]] Expected<proto::Backup> create_backup(StoreClient& client, const Endpoint& endpoint);

// Replaces the store's configuration as plan_restore() decides, under a new cluster generation. If
// it is interrupted, controllers wait until it is run again.
[[nodiscard]] Expected<void> restore_backup(StoreClient& client, const Endpoint& endpoint,
                                            const proto::Backup& backup,
                                            const RestoreOptions& options);

[[nodiscard]] std::size_t count_records(const proto::Backup& backup, std::string_view table_name);

}  // namespace ipsecgw
