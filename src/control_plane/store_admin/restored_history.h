// A restore keeps the store's audit log, idempotency keys, usage and traffic totals, and adds what
// only the backup has.
#pragma once

#include "control_plane/store_admin/restored_tenants.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

[[nodiscard]] bool is_history_key(std::string_view store_key);

// Whether the store wrote record after the backup, or without knowing the backup's latest records.
[[nodiscard]] bool is_later_record(const ClusterState& backup, std::uint32_t key,
                                   const proto::AuditRecord& record);

// Whether the audit logs show that the store never had the backup's latest change. It then started
// empty, from old disks or from an earlier backup. plan_history() makes the result false.
[[nodiscard]] bool has_missed_changes(const ClusterState& backup, const ClusterState& stored);

struct HistoryPlan {
  // To be applied in order. A plan that follows any prefix of them completes the same history.
  std::vector<Transaction> transactions;
  std::uint32_t last_audit_key = 0;  // After all of them.
};

// saved has the records of backup.
[[nodiscard]] HistoryPlan plan_history(const proto::Backup& backup, const RecordSet& saved,
                                       const RecordSet& stored, const RestoredTenants& tenants);

// Stores the names of the tunnels that restored lacks, for the nodes' last reports.
[[nodiscard]] std::vector<Transaction> plan_tunnel_names(const ClusterState& stored,
                                                         const ClusterState& restored);

}  // namespace ipsecgw
