#include "control_plane/store_admin/record_set.h"

#include "shared/common/log.h"

namespace ipsecgw {

RecordSet::RecordSet(RecordValues record_values) : values(std::move(record_values)) {
  for (const auto& [key, value] : values) {
    StoreUpdate update;
    update.revision = 1;
    update.events.push_back({key, value, update.revision, update.revision});
    if (!state.apply_update(update)) log_warning("store record {key} is unreadable", key);
  }
}

bool has_common_audit_record(const ClusterState& backup, const ClusterState& stored) {
  for (const auto& [key, entry] : backup.audit_log.get_entries()) {
    const proto::AuditRecord* record = stored.audit_log.find_record(key);
    if (record != nullptr && record->SerializeAsString() == entry.record.SerializeAsString()) {
      return true;
    }
  }
  return false;
}

}  // namespace ipsecgw
