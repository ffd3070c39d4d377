#include "control_plane/restore/live_restore.h"

#include "control_plane/restore/restore_requests.h"
#include "control_plane/scheduler/dry_run.h"
#include "control_plane/scheduler/response_index.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Requests = std::vector<proto::AdminRequest>;

constexpr int max_batch_request_count = 256;
constexpr std::size_t max_batch_byte_count = 256'000;
// Of plans that were cut short by a refusal, in a row and without any change in between.
constexpr int max_stalled_plan_count = 3;
constexpr int max_plan_count = 100;

Error describe_refusal(const proto::AdminRequest& request, const Error& error) {
  return {error.code, "",
          fmt::format("{} of '{}' is refused: {}", request.audit_entry().operation(),
                      request.audit_entry().resource(), error.to_string())};
}

// Returns requests in an order in which the scheduler accepts each. One that is refused, such as a
// lower quota, is tried again after the others.
Expected<Requests> order_requests(const ModelContext& context, const PoolOptions& pool,
                                  Requests requests) {
  if (requests.empty()) return requests;
  DryRun dry_run(context, pool, /*tenant=*/"");
  if (pool.max_node_count > 0) dry_run.ignore_capacity();  // The autoscaler can add to it.
  while (dry_run.load_next_record()) {
  }
  Requests ordered;
  while (!requests.empty()) {
    const std::size_t previous_count = ordered.size();
    std::optional<Error> first_refusal;
    for (proto::AdminRequest& request : std::exchange(requests, {})) {
      const Expected<void> outcome = dry_run.check_request(request);
      if (!outcome && !first_refusal) first_refusal = describe_refusal(request, outcome.error());
      (outcome ? ordered : requests).push_back(std::move(request));
    }
    if (first_refusal && ordered.size() == previous_count) return make_unexpected(*first_refusal);
  }
  return ordered;
}

const proto::AdminRequest& get_change(const proto::AdminRequest& request) {
  return request.conditional().request();
}

bool is_tenant_write(const proto::AdminRequest& request) {
  return get_change(request).has_create_tenant() || get_change(request).has_update_tenant();
}

class LiveRestore {
 public:
  LiveRestore(EventLoop& loop, const LiveStoreAccess& store, const OpenedBackup& backup,
              const RestoreOptions& options)
      : loop_(loop), store_(store), backup_(backup), options_(options) {}

  Expected<std::size_t> apply_configuration() {
    ASSIGN_OR_RETURN(Requests requests, plan_requests());
    RETURN_IF_ERROR(record_restore());
    const Expected<void> status = run_plans(std::move(requests));
    if (status) return change_count_;
    return make_error(status.error().code,
                      "the restore has stopped after {} changes, so run it again: {}",
                      change_count_, status.error().to_string());
  }

 private:
  Expected<Requests> plan_requests() {
    ASSIGN_OR_RETURN(const ClusterState* state, store_.read_state());
    ASSIGN_OR_RETURN(Requests requests, plan_restore_requests(backup_, *state, options_.revived));
    return order_requests(
        {loop_, random_, *state, backup_.keys.master_key, options_.peer_address_rules},
        options_.pool, std::move(requests));
  }

  Expected<void> record_restore() {
    proto::RequestBatchRecord batch;
    proto::AdminRequest& request = *batch.add_requests();
    *request.mutable_request_id() = to_proto(RequestId::generate(random_));
    request.set_record_audit_entry(true);
    *request.mutable_audit_entry() =
        make_restore_audit_entry(backup_.backup, options_.revived, loop_.get_wall_time());
    ASSIGN_OR_RETURN(const auto result, store_.run_batch(batch));
    return to_outcome(result.responses(0));
  }

  Expected<void> run_plans(Requests requests) {
    for (int plan_count = 0, stalled_count = 0; plan_count < max_plan_count; ++plan_count) {
      const std::size_t previous_change_count = change_count_;
      refusal_.reset();
      ASSIGN_OR_RETURN(const bool is_complete, run_plan(requests));
      if (is_complete) return {};
      stalled_count = change_count_ == previous_change_count ? stalled_count + 1 : 0;
      if (refusal_ && stalled_count == max_stalled_plan_count) return make_unexpected(*refusal_);
      ASSIGN_OR_RETURN(requests, plan_requests());
    }
    return make_error(ErrorCode::aborted, "the configuration keeps changing");
  }

  // Returns false if the rest must be planned again. The scheduler may reorder a batch, so each has
  // only one kind of change.
  Expected<bool> run_plan(const Requests& requests) {
    for (auto request = requests.begin(); request != requests.end();) {
      const proto::AdminRequest& first = *request;
      const auto is_same_kind = [&] {
        return request != requests.end() &&
               get_change(*request).change_case() == get_change(first).change_case();
      };
      proto::RequestBatchRecord batch;
      for (std::size_t byte_count = 0;
           is_same_kind() && batch.requests_size() < max_batch_request_count; ++request) {
        byte_count += request->ByteSizeLong();
        if (byte_count > max_batch_byte_count && !batch.requests().empty()) break;
        *batch.add_requests() = *request;
      }
      RETURN_IF_ERROR(run_batch(std::move(batch)));
      if (refusal_ || (is_tenant_write(first) && request != requests.end() && !is_same_kind())) {
        return false;
      }
    }
    return true;
  }

  Expected<void> run_batch(proto::RequestBatchRecord batch) {
    std::map<RequestId, const proto::AdminRequest*> requests;
    for (proto::AdminRequest& request : *batch.mutable_requests()) {
      const auto request_id = RequestId::generate(random_);
      *request.mutable_request_id() = to_proto(request_id);
      request.mutable_audit_entry()->set_unix_milliseconds(
          loop_.get_wall_time().time_since_epoch() / 1ms);
      requests[request_id] = &request;
    }
    ASSIGN_OR_RETURN(const auto result, store_.run_batch(batch));
    for (const proto::AdminResponse& response : result.responses()) {
      if (const Expected<void> outcome = to_outcome(response)) {
        ++change_count_;
      } else if (!refusal_) {
        refusal_ =
            describe_refusal(*requests.at(to_request_id(response.request_id())), outcome.error());
      }
    }
    return {};
  }

  EventLoop& loop_;
  const LiveStoreAccess& store_;
  const OpenedBackup& backup_;
  const RestoreOptions& options_;
  SecureRandom random_;
  std::size_t change_count_ = 0;
  std::optional<Error> refusal_;  // The first of the current plan.
};

}  // namespace

Expected<std::size_t> apply_backup_configuration(EventLoop& loop, const LiveStoreAccess& store,
                                                 const OpenedBackup& backup,
                                                 const RestoreOptions& options) {
  return LiveRestore(loop, store, backup, options).apply_configuration();
}

proto::AuditEntry make_restore_audit_entry(const proto::Backup& backup, RevivedCredentials revived,
                                           WallTime time) {
  proto::AuditEntry entry;
  entry.set_unix_milliseconds(time.time_since_epoch() / 1ms);
  entry.set_is_operator(true);
  entry.set_operation("restore_backup");
  entry.set_details(fmt::format("revision {}, revive {}", backup.revision(),
                                revived_credential_names.at(static_cast<std::size_t>(revived))));
  return entry;
}

}  // namespace ipsecgw
