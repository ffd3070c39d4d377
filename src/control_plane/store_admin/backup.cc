#include "control_plane/store_admin/backup.h"

#include <algorithm>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"
#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr int max_operation_count = 127;  // etcd's limit, less the write of the cluster record.
constexpr std::size_t max_batch_size = 256'000;

// Returns the gaps between the tables.
std::vector<KeyRange> list_ranges_except(std::span<const std::string_view> table_names) {
  std::set<KeyRange> omitted_ranges;
  for (const std::string_view table_name : table_names) {
    omitted_ranges.insert(get_prefix_range(get_table_prefix(table_name)));
  }
  std::vector<KeyRange> ranges{get_prefix_range(store_key_prefix)};
  for (const KeyRange& omitted : omitted_ranges) {
    ranges.push_back({omitted.end_key, std::exchange(ranges.back().end_key, omitted.first_key)});
  }
  return ranges;
}

void add_deletion(etcd::TxnRequest& request, const KeyRange& range) {
  etcd::DeleteRangeRequest& deletion = *request.add_success()->mutable_delete_range();
  deletion.set_key(range.first_key);
  deletion.set_range_end(range.end_key);
}

// Returns a backup without records.
Expected<proto::Backup> read_cluster_record(StoreClient& client, const Endpoint& endpoint) {
  etcd::RangeRequest request;
  request.set_key(std::string(cluster_record_key));
  ASSIGN_OR_RETURN(const auto response, client.call_method(endpoint, etcd_methods::range, request));
  proto::Backup backup;
  backup.set_revision(response.header().revision());
  const auto cluster = decode_cluster_record(response.kvs().empty() ? "" : response.kvs(0).value());
  if (!cluster) {
    return make_error(ErrorCode::failed_precondition, "no controller has initialized the store");
  }
  *backup.mutable_cluster() = *cluster;
  return backup;
}

Expected<StoredCredentials> read_credentials(StoreClient& client, const Endpoint& endpoint) {
  StoredCredentials credentials;
  for (const std::string_view table_name : credential_table_names) {
    const KeyRange range = get_prefix_range(get_table_prefix(table_name));
    ASSIGN_OR_RETURN(const auto entries, read_key_range(client, endpoint, range));
    for (const etcd::KeyValue& entry : entries) credentials[entry.key()] = entry.value();
  }
  return credentials;
}

// The credentials stay until they are overwritten, because a repeat of the restore needs them.
etcd::TxnRequest plan_clearing() {
  std::vector kept_names(credential_table_names.begin(), credential_table_names.end());
  kept_names.emplace_back("cluster");
  etcd::TxnRequest request;
  for (const KeyRange& range : list_ranges_except(kept_names)) add_deletion(request, range);
  return request;
}

std::vector<etcd::TxnRequest> plan_writes(const proto::Backup& backup, StoredCredentials stored) {
  std::vector<etcd::TxnRequest> requests;
  std::size_t batch_size = max_batch_size;
  const auto select_request = [&](std::size_t operation_size) -> etcd::TxnRequest& {
    if (batch_size >= max_batch_size || requests.back().success_size() == max_operation_count) {
      requests.emplace_back();
      batch_size = 0;
    }
    batch_size += operation_size;
    return requests.back();
  };
  for (const proto::Backup::Record& record : backup.records()) {
    add_put_operation(select_request(record.ByteSizeLong()), record.key(), record.value());
    stored.erase(record.key());
  }
  for (const auto& [key, value] : stored)
    add_deletion(select_request(key.size()), {key, key + '\0'});
  return requests;
}

}  // namespace

Expected<proto::Backup> create_backup(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(proto::Backup backup, read_cluster_record(client, endpoint));
  if (backup.cluster().is_restoring()) {
    return make_error(ErrorCode::failed_precondition, "a restore of the store has not finished");
  }
  for (const KeyRange& range : list_ranges_except(generation_table_names)) {
    ASSIGN_OR_RETURN(const auto entries,
                     read_key_range(client, endpoint, range, backup.revision()));
    for (const etcd::KeyValue& entry : entries) {
      if (entry.key() == cluster_record_key) continue;
      proto::Backup::Record& record = *backup.add_records();
      record.set_key(entry.key());
      record.set_value(entry.value());
    }
  }
  return backup;
}

// Each transaction writes the cluster record. The first thereby fences every running controller,
// and each later one requires its predecessor's write, so two restores cannot mix.
Expected<void> restore_backup(StoreClient& client, const Endpoint& endpoint,
                              const proto::Backup& backup, const BackupFilter& filter_backup) {
  proto::ClusterRecord cluster = backup.cluster();
  SecureRandom random;
  cluster.set_generation(generate_cluster_generation(random));
  cluster.set_is_restoring(true);
  Revision revision = 0;
  const auto commit_request = [&](etcd::TxnRequest request) -> Expected<void> {
    add_put_operation(request, cluster_record_key, encode_cluster_record(cluster));
    if (revision != 0) add_revision_comparison(request, cluster_record_key, revision);
    ASSIGN_OR_RETURN(const auto response, client.call_method(endpoint, etcd_methods::txn, request));
    if (!response.succeeded()) return make_error(ErrorCode::aborted, "another restore has started");
    revision = response.header().revision();
    return {};
  };
  const auto replace_records = [&]() -> Expected<void> {
    RETURN_IF_ERROR(commit_request(plan_clearing()));
    // Only a read after that fence has every revocation.
    ASSIGN_OR_RETURN(StoredCredentials stored, read_credentials(client, endpoint));
    ASSIGN_OR_RETURN(const auto restored, filter_backup(backup, stored));
    for (etcd::TxnRequest& request : plan_writes(restored, std::move(stored))) {
      RETURN_IF_ERROR(commit_request(std::move(request)));
    }
    cluster.set_is_restoring(false);
    return commit_request({});
  };
  // A refusal must precede the first write.
  ASSIGN_OR_RETURN(const StoredCredentials credentials, read_credentials(client, endpoint));
  RETURN_IF_ERROR(filter_backup(backup, credentials));
  if (const Expected<void> status = replace_records(); !status) {
    return make_error(ErrorCode::unavailable, "the restore has not finished, so run it again: {}",
                      status.error().message);
  }
  return {};
}

std::size_t count_records(const proto::Backup& backup, std::string_view table_name) {
  const std::string prefix = get_table_prefix(table_name);
  return std::count_if(backup.records().begin(), backup.records().end(),
                       [&](const auto& record) { return record.key().starts_with(prefix); });
}

}  // namespace ipsecgw
