#include "control_plane/scheduler/admin_client.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Both controllers spend time on each byte of a copy. If large requests were repeated as often as
// small ones, a tenant's copies would arrive faster than the scheduler can discard them.
//
// Thousands of sign-ins may wait for probes at once. The scheduler keeps those (WaitingSignIns), so
// their interval doubles. It starts higher if pending_count shows a backlog at the scheduler, which
// repeats would enlarge.
Duration get_retry_interval(const proto::ControlMessage& message, Duration elapsed_time,
                            std::int64_t pending_count) {
  constexpr Duration backoff_per_pending_request = 2ms;
  const Duration sign_in_backoff = std::min<Duration>(
      std::max(elapsed_time, (pending_count - 1) * backoff_per_pending_request), 900ms);
  const Duration backoff = message.admin_request().has_open_session() ? sign_in_backoff : 0s;
  return 100ms + backoff + static_cast<std::int64_t>(message.ByteSizeLong() / 1000) * 2ms;
}

// Only the scheduler's verdicts count.
void send_edge_directive(ControllerContext& context, const IncarnationId& member,
                         proto::EdgeDirective directive) {
  const auto* lease = context.state.leases.find_record(scheduler_lease_index);
  if (lease == nullptr ||
      to_incarnation_id(lease->holder()) != context.transport.get_local_member().incarnation) {
    return;
  }
  directive.set_scheduler_epoch(lease->epoch());
  proto::ControlMessage message;
  *message.mutable_edge_directive() = std::move(directive);
  context.transport.send_message(member, std::move(message));
}

// A later tenant of the same name must not see the entry.
void set_audit_tenant(const ClusterState& state, proto::AdminRequest& request) {
  if (!request.has_audit_entry()) return;
  const proto::TenantRecord* tenant = state.tenants.find_record(request.audit_entry().tenant());
  const auto& change = request.has_conditional() ? request.conditional().request() : request;
  const std::uint64_t uid = tenant != nullptr ? tenant->uid() : change.create_tenant().uid();
  request.mutable_audit_entry()->set_tenant_uid(uid);
}

}  // namespace

AdminClient::AdminClient(ControllerContext& context, const PoolOptions& pool_options,
                         Duration failure_timeout)
    : context_(context),
      pool_options_(pool_options),
      liveness_(context, failure_timeout),
      edge_monitor_(context.loop, failure_timeout,
                    std::bind_front(send_edge_directive, std::ref(context))),
      responses_(context.state, [this](const proto::AdminResponse& response) {
        complete_request(to_request_id(response.request_id()), to_outcome(response));
      }) {}

void AdminClient::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_edge_report()) return edge_monitor_.handle_report(sender, message.edge_report());
  if (message.has_capacity_report())
    return capacity_client_.handle_report(message.capacity_report());
  if (message.has_admin_progress()) {
    extend_deadline(to_request_id(message.admin_progress().request_id()));
  }
  if (message.has_frontend_status())
    frontend_usage_.handle_status(sender.incarnation, message.frontend_status());
  if (message.has_node_status()) {
    liveness_.record_node_status(sender, message.node_status());
  } else if (message.has_connection_closed()) {
    // A node's silence is what shows that its tunnels' last counts cannot arrive.
    if (sender.role != Role::node) liveness_.record_disconnection(sender);
  } else if (sender.role == Role::node || message.has_frontend_status() ||
             message.has_controller_heartbeat()) {
    liveness_.record_message(sender);
  }
}

void AdminClient::submit_request(proto::AdminRequest request, Callback callback) {
  const RequestId request_id = to_request_id(request.request_id());
  PendingRequest& pending = pending_requests_.try_emplace(request_id, context_.loop).first->second;
  set_audit_tenant(context_.state, request);
  *pending.message.mutable_admin_request() = std::move(request);
  pending.callbacks.push_back(std::move(callback));
  pending.start_time = context_.loop.get_time();
  pending.deadline = pending.start_time + request_timeout;
  if (const proto::AdminResponse* response = responses_.find_response(request_id)) {
    complete_request(request_id, to_outcome(*response));
  } else if (const StoreDiagnosis store = context_.store.get_diagnosis();
             store.is_full && pending.callbacks.size() == 1) {
    complete_request(request_id,
                     make_error(ErrorCode::unavailable, "this attempt changed nothing, because {}",
                                store.cause));
  } else {
    send_request(request_id);
  }
}

bool AdminClient::is_request_applied(const RequestId& request_id) const {
  const proto::AdminResponse* response = responses_.find_response(request_id);
  return response != nullptr && to_outcome(*response).has_value();
}

void AdminClient::send_request(const RequestId& request_id) {
  PendingRequest& pending = pending_requests_.at(request_id);
  if (context_.loop.get_time() >= pending.deadline) {
    complete_request(request_id,
                     make_error(ErrorCode::unavailable,
                                "the scheduler stored no outcome within {:.0f} s; the change may "
                                "still be applied",
                                to_seconds(pending.deadline - pending.start_time)));
    return;
  }
  if (const auto* lease = context_.state.leases.find_record(scheduler_lease_index)) {
    context_.transport.send_message(to_incarnation_id(lease->holder()), pending.message);
  }
  pending.retry_timer.start_once(
      get_retry_interval(pending.message, context_.loop.get_time() - pending.start_time,
                         std::ssize(pending_requests_)),
      [this, request_id] { send_request(request_id); });
}

// A scheduler also reports progress while its commits wait for a store that is down.
void AdminClient::extend_deadline(const RequestId& request_id) {
  const TimePoint time = context_.loop.get_time();
  const auto entry = pending_requests_.find(request_id);
  if (entry == pending_requests_.end() || entry->second.deadline + 1s > time + request_timeout) {
    return;
  }
  context_.store.probe_watch(scope_.bind_callback([this, request_id, time](bool is_synchronized) {
    const auto current = pending_requests_.find(request_id);
    if (!is_synchronized || current == pending_requests_.end()) return;
    PendingRequest& pending = current->second;
    pending.deadline = std::clamp(time + request_timeout, pending.deadline,
                                  pending.start_time + max_request_duration);
  }));
}

void AdminClient::complete_request(const RequestId& request_id, const Expected<void>& outcome) {
  const auto entry = pending_requests_.extract(request_id);
  if (entry.empty()) return;
  // Posted, so that a callback runs after every listener has seen the update.
  for (Callback& callback : entry.mapped().callbacks) {
    context_.loop.post_task(
        scope_.bind_callback([callback = std::move(callback), outcome] { callback(outcome); }));
  }
}

}  // namespace ipsecgw
