#include "control_plane/store_admin/record_rewrite.h"

#include <algorithm>

#include "control_plane/connection_log/log_chunks.h"
#include "control_plane/store/usage_log.h"
#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {
namespace {

// A rekey of any one tunnel fails its whole batch, which then waits for the next pass.
constexpr int max_batch_count = 32;
constexpr std::size_t max_rewrite_batch_size = 256'000;

}  // namespace

Expected<StoreUpdate> load_state(StoreClient& client, const Endpoint& endpoint,
                                 ClusterState& state) {
  ASSIGN_OR_RETURN(const auto entries,
                   read_key_range(client, endpoint, get_prefix_range(store_key_prefix)));
  StoreUpdate snapshot;
  for (const proto::etcd::KeyValue& entry : entries) {
    snapshot.revision = std::max(snapshot.revision, entry.mod_revision());
    snapshot.events.push_back(
        {entry.key(), entry.value(), entry.create_revision(), entry.mod_revision()});
  }
  RETURN_IF_ERROR(state.apply_update(snapshot));
  const proto::ClusterRecord* cluster = state.cluster.find_record("");
  if (cluster == nullptr || cluster->is_restoring()) {
    return make_error(ErrorCode::failed_precondition, "the store is empty or is being restored");
  }
  return snapshot;
}

Expected<std::size_t> commit_in_batches(StoreClient& client, const Endpoint& endpoint,
                                        const ClusterState& state,
                                        const std::vector<Transaction>& transactions) {
  std::size_t write_count = 0;
  for (auto transaction = transactions.begin(); transaction != transactions.end();) {
    proto::etcd::TxnRequest request;
    add_revision_comparison(request, cluster_record_key,
                            state.cluster.get_condition("").mod_revision);
    for (; transaction != transactions.end() && request.success_size() < max_batch_count &&
           request.ByteSizeLong() < max_rewrite_batch_size;
         ++transaction) {
      for (const StoreCondition& condition : transaction->conditions) {
        add_revision_comparison(request, condition.key, condition.mod_revision);
      }
      for (const StoreWrite& write : transaction->writes) {
        if (write.value) {
          add_put_operation(request, write.key, *write.value);
        } else {
          request.add_success()->mutable_delete_range()->set_key(write.key);
        }
      }
    }
    ASSIGN_OR_RETURN(const auto response, client.call_method(endpoint, etcd_methods::txn, request));
    if (response.succeeded()) write_count += request.success_size();
  }
  return write_count;
}

Expected<std::vector<std::string>> discard_damaged_records(StoreClient& client,
                                                           const Endpoint& endpoint) {
  ClusterState state;
  ASSIGN_OR_RETURN(const StoreUpdate snapshot, load_state(client, endpoint, state));
  std::vector<Transaction> transactions = state.plan_damage_removal();
  for (const StoreEvent& event : snapshot.events) {
    const auto is_damaged = [&](std::string_view table, auto record) {
      return event.key.starts_with(get_table_prefix(table)) &&
             decode_record(event.key, event.value.value(), record) == RecordStatus::damaged;
    };
    if (is_damaged(usage_record_table, proto::UsageRecord()) ||
        is_damaged(log_chunk_table, proto::ConnectionLogChunk())) {
      transactions.push_back({{{event.key, event.mod_revision}}, {{event.key, std::nullopt}}});
    }
  }
  std::vector<std::string> keys;
  for (const Transaction& transaction : transactions) {
    ASSIGN_OR_RETURN(const auto count, commit_in_batches(client, endpoint, state, {transaction}));
    if (count > 0) keys.push_back(transaction.writes.front().key);
  }
  return keys;
}

}  // namespace ipsecgw
