#include "control_plane/store_admin/backup.h"

#include <algorithm>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"
#include "control_plane/store/reconnections.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/tunnel_order.h"

namespace ipsecgw {
namespace {

// Returns a backup without records.
Expected<proto::Backup> begin_backup(StoreClient& client, const Endpoint& endpoint) {
  proto::etcd::RangeRequest request;
  request.set_key(std::string(cluster_record_key));
  ASSIGN_OR_RETURN(const auto response, client.call_method(endpoint, etcd_methods::range, request));
  const auto cluster = decode_cluster_record(response.kvs().empty() ? "" : response.kvs(0).value());
  if (!cluster) {
    return make_error(ErrorCode::failed_precondition, "no controller has initialized the store");
  }
  if (cluster->is_restoring()) {
    return make_error(ErrorCode::failed_precondition, "a restore of the store has not finished");
  }
  proto::Backup backup;
  backup.set_revision(response.header().revision());
  *backup.mutable_cluster() = *cluster;
  return backup;
}

void add_reconnections(const std::vector<proto::etcd::KeyValue>& sessions, proto::Backup& backup) {
  std::map<std::string, std::string> values;
  for (const proto::etcd::KeyValue& session : sessions) {
    if (auto write = plan_reconnection(session.key(), session.value())) {
      values[write->key] = std::move(*write->value);
    }
  }
  for (const proto::Backup::Record& record : backup.records()) values.erase(record.key());
  for (const auto& [key, value] : values) {
    proto::Backup::Record& record = *backup.add_records();
    record.set_key(key);
    record.set_value(value);
  }
}

}  // namespace

Expected<proto::Backup> create_backup(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(proto::Backup backup, begin_backup(client, endpoint));
  for (const KeyRange& range : list_ranges_except(generation_table_names)) {
    ASSIGN_OR_RETURN(auto entries, read_key_range(client, endpoint, range, backup.revision()));
    sort_tunnels_by_age(entries);
    for (proto::etcd::KeyValue& entry : entries) {
      if (entry.key() == cluster_record_key) continue;
      proto::Backup::Record& record = *backup.add_records();
      record.set_key(entry.key());
      record.set_value(std::move(*entry.mutable_value()));
    }
  }
  ASSIGN_OR_RETURN(const auto sessions,
                   read_key_range(client, endpoint, get_prefix_range(get_table_prefix("sessions")),
                                  backup.revision()));
  add_reconnections(sessions, backup);
  return backup;
}

std::size_t count_records(const proto::Backup& backup, std::string_view table_name) {
  const std::string prefix = get_table_prefix(table_name);
  return std::count_if(backup.records().begin(), backup.records().end(),
                       [&](const auto& record) { return record.key().starts_with(prefix); });
}

}  // namespace ipsecgw
