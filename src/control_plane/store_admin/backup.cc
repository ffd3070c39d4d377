#include "control_plane/store_admin/backup.h"

#include <algorithm>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"
#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr int max_put_count = 127;  // etcd's limit, less the write of the cluster record.
constexpr std::size_t max_batch_size = 256'000;

// Returns the gaps between the tables that belong to one generation.
std::vector<KeyRange> list_configuration_ranges() {
  std::set<KeyRange> omitted_ranges;
  for (const std::string_view table_name : generation_table_names) {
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

// The first transaction empties the store, and the last has no operation.
std::vector<etcd::TxnRequest> plan_restore(const proto::Backup& backup) {
  const KeyRange all_keys = get_prefix_range(store_key_prefix);
  std::vector<etcd::TxnRequest> requests(1);
  add_deletion(requests.back(), {all_keys.first_key, std::string(cluster_record_key)});
  add_deletion(requests.back(), {std::string(cluster_record_key) + '\0', all_keys.end_key});
  std::size_t batch_size = max_batch_size;
  for (const proto::Backup::Record& record : backup.records()) {
    if (batch_size >= max_batch_size || requests.back().success_size() == max_put_count) {
      requests.emplace_back();
      batch_size = 0;
    }
    add_put_operation(requests.back(), record.key(), record.value());
    batch_size += record.ByteSizeLong();
  }
  requests.emplace_back();
  return requests;
}

}  // namespace

Expected<proto::Backup> create_backup(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(proto::Backup backup, read_cluster_record(client, endpoint));
  if (backup.cluster().is_restoring()) {
    return make_error(ErrorCode::failed_precondition, "a restore of the store has not finished");
  }
  for (const KeyRange& range : list_configuration_ranges()) {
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
                              const proto::Backup& backup) {
  proto::ClusterRecord cluster = backup.cluster();
  SecureRandom random;
  cluster.set_generation(generate_cluster_generation(random));
  std::vector<etcd::TxnRequest> requests = plan_restore(backup);
  Revision revision = 0;
  for (etcd::TxnRequest& request : requests) {
    cluster.set_is_restoring(&request != &requests.back());
    add_put_operation(request, cluster_record_key, encode_cluster_record(cluster));
    if (revision != 0) add_revision_comparison(request, cluster_record_key, revision);
    const auto response = client.call_method(endpoint, etcd_methods::txn, request);
    if (!response || !response->succeeded()) {
      return make_error(ErrorCode::unavailable, "the restore has not finished, so run it again: {}",
                        response ? "another restore has started" : response.error().message);
    }
    revision = response->header().revision();
  }
  return {};
}

std::size_t count_records(const proto::Backup& backup, std::string_view table_name) {
  const std::string prefix = get_table_prefix(table_name);
  return std::count_if(backup.records().begin(), backup.records().end(),
                       [&](const auto& record) { return record.key().starts_with(prefix); });
}

}  // namespace ipsecgw
