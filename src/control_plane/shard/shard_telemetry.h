#pragma once

#include <map>
#include <string_view>

#include "control_plane/connection_log/connection_recorder.h"
#include "control_plane/ike/step.h"
#include "control_plane/shard/tunnel_event_log.h"
#include "proto/configuration.pb.h"
#include "shared/common/event_loop.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

// The counters, the rate-limited log and the tunnel events of one controller's shards. Each `kind`
// and `reason` is a metric label, and must be a string literal.
class ShardTelemetry {
 public:
  static constexpr std::size_t max_log_lines_per_second = 20;

  explicit ShardTelemetry(ControllerContext& context)
      : loop_(context.loop),
        state_(context.state),
        event_log_(context),
        endpoint_event_log_(context, TunnelEventLog::Subject::endpoint),
        connection_recorder_(context) {}

  void count_acquire(std::string_view kind) { ++acquire_counts_[kind]; }
  void count_commit(CommitOutcome outcome);
  void count_refused_message(std::string_view reason) { ++refused_message_counts_[reason]; }

  // Each counts, and logs what an administrator can act on.
  void report_refused_handshake(std::string_view reason, const Endpoint& peer,
                                std::string_view description);
  void report_ike_event(const proto::TunnelRecord& tunnel, const ike::Event& event);
  [[nodiscard]] TunnelEventLog& get_event_log() { return event_log_; }
  [[nodiscard]] TunnelEventLog& get_endpoint_event_log() { return endpoint_event_log_; }

  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  using Counts = std::map<std::string_view, std::uint64_t>;

  void record_session_event(const proto::TunnelRecord& tunnel, const ike::Event& event);
  void report_stale_revocation_list(const proto::TunnelRecord& tunnel);
  void log_failure(std::string_view message);

  const EventLoop& loop_;
  const ClusterState& state_;
  TunnelEventLog event_log_;
  TunnelEventLog endpoint_event_log_;
  ConnectionRecorder connection_recorder_;
  Counts acquire_counts_;
  Counts commit_counts_;
  Counts refused_message_counts_;
  Counts ike_event_counts_;

  TimePoint log_window_end_time_;
  std::size_t window_line_count_ = 0;
  std::size_t suppressed_line_count_ = 0;
};

}  // namespace ipsecgw
