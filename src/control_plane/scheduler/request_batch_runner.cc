#include "control_plane/scheduler/request_batch_runner.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

RequestBatchRunner::RequestBatchRunner(ControllerContext& context, AdminClient& admin_client)
    : context_(context), admin_client_(admin_client) {
  const auto handle_change = [this](const auto&... /*change*/) { schedule_batch(); };
  subscriptions_ = {context.state.request_batch.watch_entries(handle_change),
                    context.state.leases.add_listener(handle_change)};
}

void RequestBatchRunner::schedule_batch() {
  if (context_.state.request_batch.get_entries().empty()) return;
  start_timer_.start_once(0s, [this] { start_batch(); });
}

void RequestBatchRunner::start_batch() {
  const ClusterState& state = context_.state;
  const proto::RequestBatchRecord* batch = state.request_batch.find_record("");
  const proto::LeaseRecord* lease = state.leases.find_record(scheduler_lease_index);
  if (is_running_ || batch == nullptr || batch->requests().empty() || lease == nullptr ||
      to_incarnation_id(lease->holder()) != context_.transport.get_local_member().incarnation) {
    return;
  }
  is_running_ = true;
  result_.Clear();
  for (const proto::AdminRequest& request : batch->requests()) {
    admin_client_.submit_request(
        request, scope_.bind_callback([this, request_id = to_request_id(request.request_id()),
                                       condition = state.request_batch.get_condition(""),
                                       count = batch->requests_size()](const auto& outcome) {
          *result_.add_responses() = make_admin_response(request_id, outcome);
          if (result_.responses_size() == count) store_responses(condition);
        }));
  }
}

void RequestBatchRunner::store_responses(const StoreCondition& condition) {
  for (const auto& [incarnation, entry] : context_.state.frontends.get_entries()) {
    if (admin_client_.get_frontend_usage().is_ready(incarnation)) continue;
    *result_.add_withdrawn_frontends() = to_proto(incarnation);
  }
  context_.store.commit_transaction(
      {.conditions = {condition},
       .writes = {{condition.key, encode_record(condition.key, result_)}}},
      scope_.bind_callback([this](CommitOutcome /*outcome*/) {
        is_running_ = false;
        schedule_batch();
      }));
}

}  // namespace ipsecgw
