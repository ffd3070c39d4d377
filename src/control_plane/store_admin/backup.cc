#include "control_plane/store_admin/backup.h"

#include <algorithm>
#include <thread>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/restored_master_key.h"
#include "control_plane/store_admin/restored_members.h"
#include "control_plane/store_admin/tunnel_order.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr std::size_t max_operation_count =
    127;  // etcd's limit, less the write of the cluster record.
constexpr std::size_t max_batch_size = 256'000;
constexpr Duration vni_release_timeout = 3s;
constexpr Duration vni_poll_interval = 100ms;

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

tl::unexpected<Error> make_unfinished_error(const std::string& cause) {
  return make_error(ErrorCode::unavailable, "the restore has not finished, so run it again: {}",
                    cause);
}

Expected<etcd::RangeResponse> read_cluster_key(StoreClient& client, const Endpoint& endpoint) {
  etcd::RangeRequest request;
  request.set_key(std::string(cluster_record_key));
  return client.call_method(endpoint, etcd_methods::range, request);
}

// Returns a backup without records.
Expected<proto::Backup> read_cluster_record(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const auto response, read_cluster_key(client, endpoint));
  proto::Backup backup;
  backup.set_revision(response.header().revision());
  const auto cluster = decode_cluster_record(response.kvs().empty() ? "" : response.kvs(0).value());
  if (!cluster) {
    return make_error(ErrorCode::failed_precondition, "no controller has initialized the store");
  }
  *backup.mutable_cluster() = *cluster;
  return backup;
}

struct StoredRecords {
  RecordValues values;
  std::vector<StoredKey> keys;    // Those of tunnels are sorted by age.
  Revision cluster_revision = 0;  // That of the cluster record.
};

// Omits the tables of the generation. Zero means the latest revision.
Expected<StoredRecords> read_records(StoreClient& client, const Endpoint& endpoint,
                                     Revision revision) {
  if (revision == 0) {
    ASSIGN_OR_RETURN(const auto response, read_cluster_key(client, endpoint));
    revision = response.header().revision();
  }
  StoredRecords records;
  for (const KeyRange& range : list_ranges_except(generation_table_names)) {
    ASSIGN_OR_RETURN(auto entries, read_key_range(client, endpoint, range, revision));
    sort_tunnels_by_age(entries);
    for (etcd::KeyValue& entry : entries) {
      records.keys.push_back({entry.key(), entry.create_revision()});
      if (entry.key() == cluster_record_key) records.cluster_revision = entry.mod_revision();
      records.values[entry.key()] = std::move(*entry.mutable_value());
    }
  }
  return records;
}

// Each transaction writes the cluster record. The first thereby fences every running controller,
// and each requires the previous write, so a restore mixes with no other one and with no rotation.
class GenerationWriter {
 public:
  GenerationWriter(StoreClient& client, const Endpoint& endpoint, proto::ClusterRecord cluster,
                   Revision cluster_revision)
      : client_(client),
        endpoint_(endpoint),
        cluster_(std::move(cluster)),
        revision_(cluster_revision) {
    SecureRandom random;
    cluster_.set_generation(generate_cluster_generation(random));
  }

  // With is_complete, controllers start at once, and no other call may follow.
  Expected<void> begin_generation(bool is_complete) {
    cluster_.set_is_restoring(!is_complete);
    etcd::TxnRequest request;
    for (const std::string_view table_name : generation_table_names) {
      // A lockout names its user or endpoint by uid, and depends on no SA or process.
      if (table_name == "password_throttles") continue;
      add_deletion(request, get_prefix_range(get_table_prefix(table_name)));
    }
    return commit_request(std::move(request));
  }

  // etcd refuses a request that writes a key twice.
  Expected<void> commit_transactions(const std::vector<Transaction>& transactions) {
    etcd::TxnRequest request;
    std::set<std::string_view> keys;
    std::size_t batch_size = 0;
    for (const Transaction& transaction : transactions) {
      const std::size_t size = get_byte_count(transaction);
      if (!keys.empty() && (transaction.writes.empty() || batch_size + size > max_batch_size ||
                            keys.size() + transaction.writes.size() > max_operation_count ||
                            std::ranges::any_of(transaction.writes, [&](const auto& write) {
                              return keys.contains(write.key);
                            }))) {
        RETURN_IF_ERROR(commit_request(std::exchange(request, {})));
        keys.clear();
        batch_size = 0;
      }
      batch_size += size;
      for (const StoreWrite& write : transaction.writes) {
        keys.insert(write.key);
        if (write.value) {
          add_put_operation(request, write.key, *write.value);
        } else {
          add_deletion(request, {write.key, write.key + '\0'});
        }
      }
    }
    return commit_request(std::move(request));
  }

  Expected<void> finish_generation() {
    cluster_.set_is_restoring(false);
    return commit_request({});
  }

 private:
  Expected<void> commit_request(etcd::TxnRequest request) {
    add_put_operation(request, cluster_record_key, encode_cluster_record(cluster_));
    add_revision_comparison(request, cluster_record_key, revision_);
    const auto response = client_.call_method(endpoint_, etcd_methods::txn, request);
    if (!response) return make_unfinished_error(response.error().message);
    if (!response->succeeded()) {
      return make_unfinished_error("another restore or a key rotation has started");
    }
    revision_ = response->header().revision();
    return {};
  }

  StoreClient& client_;
  Endpoint endpoint_;
  proto::ClusterRecord cluster_;
  Revision revision_;
};

struct CheckedStore {
  proto::ClusterRecord restored_cluster;
  Revision cluster_revision = 0;
  bool is_in_service = false;  // Its cluster record is intact, and no restore is unfinished.
};

// Fails if the restore would be refused. A healthy cluster releases a retired VNI meanwhile.
Expected<CheckedStore> check_store(StoreClient& client, const Endpoint& endpoint,
                                   const proto::Backup& backup, const RestoreOptions& options) {
  const auto deadline = std::chrono::steady_clock::now() + vni_release_timeout;
  while (true) {
    const bool is_last_attempt = std::chrono::steady_clock::now() >= deadline;
    ASSIGN_OR_RETURN(StoredRecords stored, read_records(client, endpoint, /*revision=*/0));
    const auto cluster = decode_cluster_record(
        stored.cluster_revision == 0 ? "" : stored.values[std::string(cluster_record_key)]);
    const Expected<RestorePlan> plan =
        plan_restore(backup, std::move(stored.values), stored.keys, options);
    if (plan) {
      return CheckedStore{plan->cluster, stored.cluster_revision,
                          cluster && !cluster->is_restoring()};
    }
    if (plan.error().code != ErrorCode::unavailable || is_last_attempt) {
      return make_unexpected(plan.error());
    }
    std::this_thread::sleep_for(vni_poll_interval);
  }
}

// The remedy for a refusal needs the API, and no controller starts while the cluster record is
// damaged. Returns whether it was, and is replaced.
Expected<bool> replace_damaged_cluster_record(StoreClient& client, const Endpoint& endpoint,
                                              const proto::Backup& backup,
                                              const RestoreOptions& options) {
  ASSIGN_OR_RETURN(const auto response, read_cluster_key(client, endpoint));
  if (response.kvs().empty() || decode_cluster_record(response.kvs(0).value())) return false;
  ASSIGN_OR_RETURN(StoredRecords stored,
                   read_records(client, endpoint, response.header().revision()));
  const RecordSet records(std::move(stored.values));
  ASSIGN_OR_RETURN(
      const RestoredMasterKey master_key,
      select_restored_master_key(backup.cluster(), records.state, options.key_versions));
  GenerationWriter writer(client, endpoint, master_key.cluster, stored.cluster_revision);
  RETURN_IF_ERROR(writer.begin_generation(/*is_complete=*/true));
  return true;
}

}  // namespace

Expected<proto::Backup> create_backup(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(proto::Backup backup, read_cluster_record(client, endpoint));
  if (backup.cluster().is_restoring()) {
    return make_error(ErrorCode::failed_precondition, "a restore of the store has not finished");
  }
  ASSIGN_OR_RETURN(StoredRecords stored, read_records(client, endpoint, backup.revision()));
  for (const auto& [key, create_revision] : stored.keys) {
    if (key == cluster_record_key) continue;
    proto::Backup::Record& record = *backup.add_records();
    record.set_key(key);
    record.set_value(std::move(stored.values.at(key)));
  }
  return backup;
}

Expected<void> restore_backup(StoreClient& client, const Endpoint& endpoint,
                              const proto::Backup& backup, const RestoreOptions& options) {
  // A refusal must precede the first write.
  Expected<CheckedStore> store = check_store(client, endpoint, backup, options);
  if (!store) {
    ASSIGN_OR_RETURN(const bool is_replaced,
                     replace_damaged_cluster_record(client, endpoint, backup, options));
    if (is_replaced) {
      store.error().message.insert(0,
                                   "the damaged cluster record is replaced and every SA discarded, "
                                   "so the controllers can start; nothing else is restored: ");
    }
    return make_unexpected(store.error());
  }
  GenerationWriter writer(client, endpoint, store->restored_cluster, store->cluster_revision);
  RETURN_IF_ERROR(writer.begin_generation(/*is_complete=*/false));

  // Only a read after that fence has every revocation.
  Expected<StoredRecords> fenced = read_records(client, endpoint, /*revision=*/0);
  if (!fenced) return make_unfinished_error(fenced.error().message);
  Expected<RestorePlan> plan =
      plan_restore(backup, std::move(fenced->values), fenced->keys, options);
  if (!plan) {
    // The configuration is unchanged, and the operator needs the API to resolve the refusal.
    if (store->is_in_service) RETURN_IF_ERROR(writer.finish_generation());
    plan.error().message.insert(
        0, "every SA is discarded, but a concurrent change prevents the restore: ");
    return make_unexpected(plan.error());
  }
  RETURN_IF_ERROR(writer.commit_transactions(plan->transactions));
  return writer.finish_generation();
}

std::size_t count_records(const proto::Backup& backup, std::string_view table_name) {
  const std::string prefix = get_table_prefix(table_name);
  return std::count_if(backup.records().begin(), backup.records().end(),
                       [&](const auto& record) { return record.key().starts_with(prefix); });
}

}  // namespace ipsecgw
