#include "control_plane/restore/restore.h"

#include <thread>

#include "control_plane/restore/live_restore.h"
#include "control_plane/restore/restore_requests.h"
#include "control_plane/restore/store_replacement.h"
#include "control_plane/scheduler/response_index.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/record_rewrite.h"
#include "shared/common/asio_event_loop.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// Covers a takeover of the scheduler, and then the timeout of its requests.
constexpr Duration batch_timeout = 30s;
constexpr Duration batch_poll_interval = 10ms;

Expected<std::unique_ptr<StoreSnapshot>> read_snapshot(StoreClient& client,
                                                       const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(auto entries, read_key_range(client, endpoint,
                                                {std::string(store_key_prefix),
                                                 std::string(first_unmirrored_key)}));
  auto snapshot = std::make_unique<StoreSnapshot>();
  StoreUpdate update;
  for (etcd::KeyValue& entry : entries) {
    update.revision = std::max(update.revision, entry.mod_revision());
    if (entry.key() == cluster_record_key) {
      snapshot->cluster_revision = entry.mod_revision();
      snapshot->is_cluster_record_damaged = !decode_cluster_record(entry.value());
      if (snapshot->is_cluster_record_damaged) continue;
    }
    update.events.push_back({entry.key(), std::move(*entry.mutable_value()),
                             entry.create_revision(), entry.mod_revision()});
  }
  RETURN_IF_ERROR(snapshot->state.apply_update(update));
  return snapshot;
}

// The other end is RequestBatchRunner.
Expected<proto::RequestBatchRecord> run_request_batch(StoreClient& client, const Endpoint& endpoint,
                                                      const proto::RequestBatchRecord& batch) {
  const std::string key = get_table_prefix("request_batch");
  etcd::TxnRequest submission;
  add_put_operation(submission, key, encode_record(key, batch));
  ASSIGN_OR_RETURN(const auto submitted,
                   client.call_method(endpoint, etcd_methods::txn, submission));
  const TimePoint deadline = Clock::now() + batch_timeout;
  etcd::RangeRequest request;
  request.set_key(key);
  etcd::RangeResponse response;
  do {
    std::this_thread::sleep_for(batch_poll_interval);
    ASSIGN_OR_RETURN(response, client.call_method(endpoint, etcd_methods::range, request));
    if (response.kvs().empty()) response.add_kvs();
  } while (response.kvs(0).mod_revision() == submitted.header().revision() &&
           Clock::now() < deadline);

  const etcd::KeyValue& entry = response.kvs(0);
  proto::RequestBatchRecord result;
  const bool is_unanswered = entry.mod_revision() == submitted.header().revision();
  if (!is_unanswered &&
      (decode_record(key, entry.value(), result) != RecordStatus::intact ||
       std::ranges::none_of(result.responses(), [&](const proto::AdminResponse& answer) {
         return to_request_id(answer.request_id()) == to_request_id(batch.requests(0).request_id());
       }))) {
    return make_error(ErrorCode::failed_precondition, "another restore has started");
  }
  etcd::TxnRequest deletion;
  add_revision_comparison(deletion, key, entry.mod_revision());
  deletion.add_success()->mutable_delete_range()->set_key(key);
  RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, deletion));
  if (!is_unanswered) return result;
  return make_error(ErrorCode::unavailable,
                    "no controller has answered within {:g} s; a store that has tenants is "
                    "restored through the controllers, so start them",
                    to_seconds(batch_timeout));
}

Expected<void> restore_authority(StoreClient& client, const Endpoint& endpoint,
                                 const LoadedBackup& backup, const ClusterState& stored,
                                 RevivedCredentials revived) {
  const proto::GatewayAuthorityRecord* authority = find_restored_authority(backup, stored, revived);
  if (authority == nullptr) return {};
  Transaction transaction;
  stored.gateway_authority.add_put(transaction, "", *authority);
  ASSIGN_OR_RETURN(const auto count, commit_in_batches(client, endpoint, stored, {transaction}));
  if (count > 0) return {};
  return make_error(ErrorCode::aborted,
                    "the gateway authority or the master key has changed; run the restore again");
}

Expected<RestoreResult> restore_live_store(StoreClient& client, const Endpoint& endpoint,
                                           std::unique_ptr<StoreSnapshot> stored,
                                           const LoadedBackup& backup,
                                           const RestoreOptions& options) {
  const Revision cluster_revision = stored->cluster_revision;
  bool is_snapshot_used = false;
  const auto read_state = [&]() -> Expected<const ClusterState*> {
    if (std::exchange(is_snapshot_used, true)) {
      ASSIGN_OR_RETURN(stored, read_snapshot(client, endpoint));
    }
    if (stored->cluster_revision == cluster_revision) return &stored->state;
    return make_error(ErrorCode::aborted, "a repair or a rotation of the master key has started");
  };
  AsioEventLoop loop;
  const LiveStoreAccess access{read_state,
                               std::bind_front(run_request_batch, std::ref(client), endpoint),
                               [](Duration duration) { std::this_thread::sleep_for(duration); }};
  ASSIGN_OR_RETURN(const std::size_t change_count,
                   apply_backup_configuration(loop, access, backup, options));
  RETURN_IF_ERROR(restore_authority(client, endpoint, backup, stored->state, options.revived));
  return RestoreResult{.change_count = change_count};
}

// No controller starts while that record is damaged, so none could apply a change.
Expected<RestoreResult> restore_cluster_record(StoreClient& client, const Endpoint& endpoint,
                                               const StoreSnapshot& stored,
                                               const LoadedBackup& backup,
                                               RevivedCredentials revived) {
  RETURN_IF_ERROR(replace_cluster_record(client, endpoint, stored, backup.keys));
  const auto requests = plan_restore_requests(backup, stored.state, revived);
  if (requests && requests->empty() &&
      find_restored_authority(backup, stored.state, revived) == nullptr) {
    return RestoreResult{.has_discarded_sas = true};
  }
  return make_error(ErrorCode::failed_precondition,
                    "the damaged cluster record is replaced and every SA discarded, so the "
                    "controllers can start; nothing else is restored: {}",
                    requests ? "to undo the changes since the backup, start them and run the "
                               "restore again"
                             : requests.error().message);
}

Expected<RestoreResult> restore_empty_store(StoreClient& client, const Endpoint& endpoint,
                                            const StoreSnapshot& stored, const OpenedBackup& backup,
                                            const RestoreOptions& options) {
  if (options.revived != RevivedCredentials::all && backup.has_tenant_or_token) {
    return make_error(ErrorCode::failed_precondition,
                      "the store has no record of revocations, so pass `--revive all`, and then "
                      "repeat every revocation since the backup");
  }
  RETURN_IF_ERROR(
      replace_store(client, endpoint, stored, backup,
                    make_restore_audit_entry(backup.stream.header.revision(), options.revived,
                                             std::chrono::system_clock::now()),
                    options.store_generation));
  return RestoreResult{.has_discarded_sas = true};
}

Expected<RestoreResult> attempt_restore(StoreClient& client, const Endpoint& endpoint,
                                        const BackupStream& backup, const RestoreOptions& options) {
  ASSIGN_OR_RETURN(auto stored, read_snapshot(client, endpoint));
  const ClusterState& state = stored->state;
  ASSIGN_OR_RETURN(const OpenedBackup opened, open_backup(backup, state, options.key_versions));
  const proto::ClusterRecord* cluster = state.cluster.find_record("");
  const bool is_successor = is_continuation(*opened.audit_tail, state);
  if ((cluster != nullptr && cluster->is_restoring()) ||
      (!is_successor && !has_tenant_or_token(state))) {
    return restore_empty_store(client, endpoint, *stored, opened, options);
  }
  ASSIGN_OR_RETURN(const LoadedBackup loaded, load_backup(opened));
  if (options.replaces_store) {
    // Fails if the backup has a VNI or an identity of another tenant.
    RETURN_IF_ERROR(plan_restore_requests(loaded, state, RevivedCredentials::all));
    return restore_empty_store(client, endpoint, *stored, opened, options);
  }
  if (stored->is_cluster_record_damaged) {
    return restore_cluster_record(client, endpoint, *stored, loaded, options.revived);
  }
  if (!is_successor) {
    return make_error(ErrorCode::failed_precondition,
                      "the store has tenants, but never had the backup's latest changes, and a "
                      "restore does not merge two histories; to discard the store's configuration, "
                      "audit log, usage and SAs, back it up and pass `--replace --revive all`");
  }
  return restore_live_store(client, endpoint, std::move(stored), loaded, options);
}

}  // namespace

Expected<RestoreResult> restore_backup(StoreClient& client, const Endpoint& endpoint,
                                       const BackupStream& backup, const RestoreOptions& options) {
  // A controller may initialize an empty store during the first attempt.
  Expected<RestoreResult> result = attempt_restore(client, endpoint, backup, options);
  if (result || result.error().code != ErrorCode::aborted) return result;
  return attempt_restore(client, endpoint, backup, options);
}

}  // namespace ipsecgw
