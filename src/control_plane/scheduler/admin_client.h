// The API's access to the control plane. Every controller has one.
#pragma once

#include <functional>
#include <map>

#include "control_plane/membership/edge_monitor.h"
#include "control_plane/placement/pool_options.h"
#include "control_plane/scheduler/capacity_client.h"
#include "control_plane/scheduler/frontend_usage_tracker.h"
#include "control_plane/scheduler/liveness_tracker.h"
#include "control_plane/scheduler/path_checker.h"
#include "control_plane/scheduler/response_index.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

class AdminClient {
 public:
  using Callback = std::function<void(const Expected<void>& outcome)>;

  static constexpr Duration request_timeout = 5s;
  static constexpr Duration max_request_duration = 5min;

  // Must not be called from a listener of context.state.
  explicit AdminClient(ControllerContext& context, const PoolOptions& pool_options = {},
                       Duration failure_timeout = {});

  // Pass it every message that the controller receives, heartbeats included. Only those show that a
  // controller is live, because one without the store still sends other messages.
  void handle_message(const Member& sender, const proto::ControlMessage& message);

  // Repeats request to the holder of the scheduler lease until context.state shows its outcome, and
  // then calls callback. Requests with one request_id are applied at most once and get one outcome,
  // across controllers and takeovers. After request_timeout without an answer of both the
  // scheduler and the store, or after max_request_duration, the outcome is ErrorCode::unavailable,
  // and the request may still be applied.
  void submit_request(proto::AdminRequest request, Callback callback);
  // Whether context.state shows that the request with request_id has succeeded.
  [[nodiscard]] bool is_request_applied(const RequestId& request_id) const;

  [[nodiscard]] const ResponseIndex& get_responses() const { return responses_; }
  [[nodiscard]] const LivenessTracker& get_liveness() const { return liveness_; }
  [[nodiscard]] const FrontendUsageTracker& get_frontend_usage() const { return frontend_usage_; }
  [[nodiscard]] const EdgeMonitor& get_edge_monitor() const { return edge_monitor_; }
  // The options by which the scheduler admits commitments.
  [[nodiscard]] const PoolOptions& get_pool_options() const { return pool_options_; }
  [[nodiscard]] PathChecker& get_path_checker() { return path_checker_; }
  [[nodiscard]] CapacityClient& get_capacity_client() { return capacity_client_; }

 private:
  struct PendingRequest {
    explicit PendingRequest(EventLoop& loop) : retry_timer(loop) {}

    proto::ControlMessage message;
    std::vector<Callback> callbacks;
    TimePoint start_time;
    TimePoint deadline;
    Timer retry_timer;
  };

  void send_request(const RequestId& request_id);
  void extend_deadline(const RequestId& request_id);
  void complete_request(const RequestId& request_id, const Expected<void>& outcome);

  ControllerContext& context_;
  PoolOptions pool_options_;
  LivenessTracker liveness_;
  FrontendUsageTracker frontend_usage_{context_};
  EdgeMonitor edge_monitor_;
  std::map<RequestId, PendingRequest> pending_requests_;
  CallbackScope scope_;
  ResponseIndex responses_;
  PathChecker path_checker_{context_};
  CapacityClient capacity_client_{context_};
};

}  // namespace ipsecgw
