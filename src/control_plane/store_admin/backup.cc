#include "control_plane/store_admin/backup.h"

#include <set>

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

void add_record(proto::Backup& chunk, const std::string& key, std::string value) {
  proto::Backup::Record& record = *chunk.add_records();
  record.set_key(key);
  record.set_value(std::move(value));
}

// tunnels are sorted by key.
Expected<void> visit_tunnels_by_age(std::vector<proto::etcd::KeyValue> tunnels,
                                    const BackupChunkVisitor& visit_chunk) {
  constexpr int max_chunk_record_count = 256;
  sort_tunnels_by_age(tunnels);
  proto::Backup chunk;
  for (proto::etcd::KeyValue& tunnel : tunnels) {
    add_record(chunk, tunnel.key(), std::move(*tunnel.mutable_value()));
    if (chunk.records_size() == max_chunk_record_count) {
      RETURN_IF_ERROR(visit_chunk(std::exchange(chunk, {})));
    }
  }
  return visit_chunk(std::move(chunk));
}

Expected<void> visit_stored_records(StoreClient& client, const Endpoint& endpoint,
                                    Revision revision, const BackupChunkVisitor& visit_chunk) {
  const std::string tunnel_prefix = get_table_prefix("tunnels");
  const std::string reconnection_prefix = get_table_prefix("reconnections");
  std::vector<proto::etcd::KeyValue> tunnels;
  std::set<std::string> reconnection_keys;
  const auto visit_records = [&](std::vector<proto::etcd::KeyValue> entries) {
    proto::Backup chunk;
    for (proto::etcd::KeyValue& entry : entries) {
      if (entry.key().starts_with(reconnection_prefix)) reconnection_keys.insert(entry.key());
      if (entry.key().starts_with(tunnel_prefix)) {
        tunnels.push_back(std::move(entry));
      } else if (entry.key() != cluster_record_key) {
        add_record(chunk, entry.key(), std::move(*entry.mutable_value()));
      }
    }
    return visit_chunk(std::move(chunk));
  };
  for (const KeyRange& range : list_ranges_except(generation_table_names)) {
    RETURN_IF_ERROR(visit_key_range(client, endpoint, range, revision, visit_records));
  }
  RETURN_IF_ERROR(visit_tunnels_by_age(std::move(tunnels), visit_chunk));

  const auto visit_sessions = [&](const std::vector<proto::etcd::KeyValue>& sessions) {
    proto::Backup chunk;
    for (const proto::etcd::KeyValue& session : sessions) {
      auto write = plan_reconnection(session.key(), session.value());
      if (write && write->value && !reconnection_keys.contains(write->key)) {
        add_record(chunk, write->key, std::move(*write->value));
      }
    }
    return visit_chunk(std::move(chunk));
  };
  return visit_key_range(client, endpoint, get_prefix_range(get_table_prefix("sessions")), revision,
                         visit_sessions);
}

}  // namespace

Expected<BackupStream> create_backup(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const proto::Backup header, begin_backup(client, endpoint));
  return BackupStream{
      header, std::bind_front(visit_stored_records, std::ref(client), endpoint, header.revision())};
}

BackupStream make_backup_stream(proto::Backup backup) {
  const auto chunk = std::make_shared<proto::Backup>();
  chunk->mutable_records()->Swap(backup.mutable_records());
  return {std::move(backup),
          [chunk](const BackupChunkVisitor& visit_chunk) { return visit_chunk(*chunk); }};
}

}  // namespace ipsecgw
