#include "control_plane/restore/live_restore.h"

#include "control_plane/restore/restore_requests.h"
#include "control_plane/scheduler/dry_run.h"
#include "control_plane/scheduler/response_index.h"
#include "control_plane/scheduler/retired_vnis.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Requests = std::vector<proto::AdminRequest>;

constexpr int max_batch_request_count = 256;
constexpr std::size_t max_batch_byte_count = 256'000;
// Of plans that were cut short by a refusal, in a row and without any change in between.
constexpr int max_stalled_plan_count = 3;
constexpr int max_plan_count = 100;
constexpr Duration plan_retry_interval = 1s;
constexpr Duration vni_release_timeout = 5s;

Error describe_refusal(const proto::AdminRequest& request, const Error& error) {
  return {error.code, "",
          fmt::format("{} of '{}' is refused: {}", request.audit_entry().operation(),
                      request.audit_entry().resource(), error.to_string())};
}

const proto::AdminRequest& get_change(const proto::AdminRequest& request) {
  return request.conditional().request();
}

bool is_tenant_write(const proto::AdminRequest& request) {
  return get_change(request).has_create_tenant() || get_change(request).has_update_tenant();
}

Expected<void> check_vnis_released(const ClusterState& state, const Requests& requests) {
  std::set<std::string> new_tenants;
  for (const proto::AdminRequest& request : requests) {
    const proto::AdminRequest& change = get_change(request);
    if (change.has_create_tenant()) new_tenants.insert(change.create_tenant().name());
    if (!change.has_create_network()) continue;
    const proto::NetworkRecord& network = change.create_network();
    const Expected<void> status =
        check_vni_released(state, network, new_tenants.contains(network.tenant()));
    if (!status) return make_unexpected(describe_refusal(request, status.error()));
  }
  return {};
}

std::size_t count_machines(const ClusterState& state) {
  return state.frontends.get_entries().size() +
         std::ranges::count_if(state.nodes.get_entries(), [&](const auto& entry) {
           return state.is_owner_active(entry.first);
         });
}

// Placement is random, so in a nearly full pool one dry run can refuse commitments that fit.
constexpr int max_placement_attempt_count = 4;

// The machines that a restore has asked the autoscaler for.
struct PoolGrowth {
  std::size_t step_count = 0;
  std::size_t target_count = 0;  // For count_machines(), at the end of the step.
  TimePoint deadline;
  bool has_ended = false;  // The pool is at its maximum, or its machines do not start.
};

class LiveRestore {
 public:
  LiveRestore(EventLoop& loop, const LiveStoreAccess& store, const LoadedBackup& backup,
              const RestoreOptions& options)
      : loop_(loop), store_(store), backup_(backup), options_(options) {}

  Expected<std::size_t> apply_configuration() {
    ASSIGN_OR_RETURN(Requests requests, plan_requests());
    RETURN_IF_ERROR(record_restore());
    // Only the scheduler knows them, and it has just named them.
    if (!withdrawn_frontends_.empty()) {
      ASSIGN_OR_RETURN(requests, plan_requests());
    }
    const Expected<void> status = run_plans(std::move(requests));
    if (status) return change_count_;
    // The caller repeats an aborted restore, which would forget these changes.
    return make_error(
        status.error().code == ErrorCode::aborted ? ErrorCode::unavailable : status.error().code,
        "the restore has stopped after {} changes, so run it again: {}", change_count_,
        status.error().to_string());
  }

 private:
  // Returns requests that the scheduler accepts now, with the machines that run.
  Expected<Requests> plan_requests() {
    PoolGrowth growth;
    int refusal_count = 0;
    for (TimePoint vni_deadline = TimePoint::max();; store_.wait_for(plan_retry_interval)) {
      ASSIGN_OR_RETURN(const ClusterState* state, store_.read_state());
      ASSIGN_OR_RETURN(Requests planned, plan_restore_requests(backup_, *state, options_.revived));
      Expected<Requests> requests = order_requests(*state, std::move(planned));
      const TimePoint time = loop_.get_time();
      if (requests) {
        const Expected<void> status = check_vnis_released(*state, *requests);
        if (status) return requests;
        vni_deadline = std::min(vni_deadline, time + vni_release_timeout);
        if (time >= vni_deadline) return make_unexpected(status.error());
        continue;
      }
      if (!shortage_) return requests;
      if (options_.pool.max_node_count == 0 || growth.has_ended) {
        if (++refusal_count == max_placement_attempt_count) return requests;
        continue;
      }
      RETURN_IF_ERROR(continue_growth(count_machines(*state), *shortage_, growth));
    }
  }

  // Returns requests in an order in which the scheduler accepts each. One that is refused, such as
  // a lower quota, is tried again after the others.
  Expected<Requests> order_requests(const ClusterState& state, Requests requests) {
    if (requests.empty()) return requests;
    DryRun dry_run({loop_, random_, state, backup_.keys.master_key, options_.peer_address_rules},
                   options_.pool, /*tenant=*/"");
    dry_run.set_withdrawn_frontends(withdrawn_frontends_);
    while (dry_run.load_next_record()) {
    }
    Requests ordered;
    while (!requests.empty()) {
      const std::size_t previous_count = ordered.size();
      std::optional<Error> first_refusal;
      for (proto::AdminRequest& request : std::exchange(requests, {})) {
        const Expected<void> outcome = dry_run.check_request(request);
        if (!outcome && !first_refusal) {
          first_refusal = describe_refusal(request, outcome.error());
          shortage_ = dry_run.get_shortage();
        }
        (outcome ? ordered : requests).push_back(std::move(request));
      }
      if (first_refusal && ordered.size() == previous_count) return make_unexpected(*first_refusal);
    }
    return ordered;
  }

  // A shortage names only the machines for one request, so each step starts twice as many nodes.
  // The request is repeated, because a new scheduler does not know it.
  Expected<void> continue_growth(std::size_t machine_count, const Shortage& shortage,
                                 PoolGrowth& growth) {
    if (machine_count >= growth.target_count) {
      growth.step_count =
          shortage.lacks_frontend
              ? 1
              : std::max({2 * growth.step_count, shortage.node_count, std::size_t{1}});
      growth.target_count = machine_count + growth.step_count;
      growth.deadline = loop_.get_time() + 2 * options_.pool.start_timeout;
    }
    proto::AdminRequest request;
    request.mutable_grow_pool()->set_node_count(
        static_cast<std::uint32_t>(growth.target_count - machine_count));
    request.mutable_grow_pool()->set_needs_frontend(shortage.lacks_frontend);
    ASSIGN_OR_RETURN(const proto::AdminResponse response, exchange_request(std::move(request)));
    growth.has_ended = !to_outcome(response) || loop_.get_time() >= growth.deadline;
    return {};
  }

  Expected<void> record_restore() {
    proto::AdminRequest request;
    request.set_record_audit_entry(true);
    *request.mutable_audit_entry() =
        make_restore_audit_entry(backup_.revision, options_.revived, loop_.get_wall_time());
    return exchange_request(std::move(request)).and_then(to_outcome);
  }

  Expected<proto::AdminResponse> exchange_request(proto::AdminRequest request) {
    *request.mutable_request_id() = to_proto(RequestId::generate(random_));
    proto::RequestBatchRecord batch;
    *batch.add_requests() = std::move(request);
    ASSIGN_OR_RETURN(const auto result, exchange_batch(batch));
    return result.responses(0);
  }

  Expected<proto::RequestBatchRecord> exchange_batch(const proto::RequestBatchRecord& batch) {
    ASSIGN_OR_RETURN(auto result, store_.run_batch(batch));
    withdrawn_frontends_.clear();
    for (const proto::Id128& id : result.withdrawn_frontends()) {
      withdrawn_frontends_.insert(to_incarnation_id(id));
    }
    return result;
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
  // only one kind of change. A refusal does not hold up other tenants.
  Expected<bool> run_plan(const Requests& requests) {
    blocked_tenants_.clear();
    bool has_written_tenant = false;
    for (auto request = requests.begin(); request != requests.end();) {
      const proto::AdminRequest& first = *request;
      const auto is_same_kind = [&] {
        return request != requests.end() &&
               get_change(*request).change_case() == get_change(first).change_case();
      };
      proto::RequestBatchRecord batch;
      for (std::size_t byte_count = 0;
           is_same_kind() && batch.requests_size() < max_batch_request_count; ++request) {
        if (blocked_tenants_.contains(request->audit_entry().tenant())) continue;
        byte_count += request->ByteSizeLong();
        if (byte_count > max_batch_byte_count && !batch.requests().empty()) break;
        *batch.add_requests() = *request;
      }
      const std::size_t previous_change_count = change_count_;
      if (!batch.requests().empty()) RETURN_IF_ERROR(run_batch(std::move(batch)));
      has_written_tenant |= is_tenant_write(first) && change_count_ > previous_change_count;
      // The conditions of later requests name the revisions of tenants.
      if (has_written_tenant && request != requests.end() && !is_same_kind()) return false;
    }
    return !refusal_;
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
    ASSIGN_OR_RETURN(const auto result, exchange_batch(batch));
    for (const proto::AdminResponse& response : result.responses()) {
      const Expected<void> outcome = to_outcome(response);
      if (outcome) {
        ++change_count_;
        continue;
      }
      const proto::AdminRequest& request = *requests.at(to_request_id(response.request_id()));
      if (!refusal_) refusal_ = describe_refusal(request, outcome.error());
      // Later requests could name a resource that was not deleted or created.
      if (!request.audit_entry().operation().starts_with("update_")) {
        blocked_tenants_.insert(request.audit_entry().tenant());
      }
    }
    return {};
  }

  EventLoop& loop_;
  const LiveStoreAccess& store_;
  const LoadedBackup& backup_;
  const RestoreOptions& options_;
  SecureRandom random_;
  std::set<IncarnationId> withdrawn_frontends_;
  std::optional<Shortage> shortage_;  // What could lift the refusal of the latest dry run.
  std::size_t change_count_ = 0;
  std::set<std::string> blocked_tenants_;  // The current plan omits their further requests.
  std::optional<Error> refusal_;           // The first of the current plan.
};

}  // namespace

Expected<std::size_t> apply_backup_configuration(EventLoop& loop, const LiveStoreAccess& store,
                                                 const LoadedBackup& backup,
                                                 const RestoreOptions& options) {
  return LiveRestore(loop, store, backup, options).apply_configuration();
}

proto::AuditEntry make_restore_audit_entry(Revision backup_revision, RevivedCredentials revived,
                                           WallTime time) {
  proto::AuditEntry entry;
  entry.set_unix_milliseconds(time.time_since_epoch() / 1ms);
  entry.set_is_operator(true);
  entry.set_operation("restore_backup");
  entry.set_details(fmt::format("revision {}, revive {}", backup_revision,
                                revived_credential_names.at(static_cast<std::size_t>(revived))));
  return entry;
}

}  // namespace ipsecgw
