#pragma once

#include <optional>
#include <vector>

#include "data_plane/edge_probes/probe_format.h"
#include "proto/control.pb.h"
#include "shared/common/liveness_monitor.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

struct EdgeProbe {
  proto::EdgePath path;
  ProbeId id;
};

// A member's side of the test of outside paths: it numbers the probes, reports them, and keeps the
// scheduler's verdict. See EdgeMonitor for the other side. Sans-I/O.
class EdgeProber {
 public:
  struct Round {
    std::vector<EdgeProbe> probes;
    std::optional<proto::ControlMessage> report;  // For every controller.
  };

  EdgeProber(const IncarnationId& member, Role role, Duration failure_timeout, TimePoint start_time)
      : member_(member), role_(role), liveness_(failure_timeout, start_time) {}

  // Call it once per heartbeat_interval. The caller sets every field of report except the interval,
  // the sequence number and the paths' IDs.
  [[nodiscard]] Round start_round(proto::EdgeReport report, TimePoint current_time);
  void handle_directive(const proto::EdgeDirective& directive);

  // The paths are the latest. The verdict is the latest that was not pending, so is_pending is set
  // only until the first.
  [[nodiscard]] const proto::EdgeDirective& get_directive() const { return directive_; }
  [[nodiscard]] bool is_directive_expired() const;

 private:
  [[nodiscard]] int get_rounds_per_report(const proto::EdgeReport& report) const;

  const IncarnationId member_;
  const Role role_;
  LivenessMonitor liveness_;
  std::uint64_t sequence_number_ = 0;
  std::uint64_t next_report_number_ = 0;
  std::string reported_state_;
  proto::EdgeDirective directive_ = make_pending_directive();
  Duration directive_time_{};  // On liveness_.

  static proto::EdgeDirective make_pending_directive();
};

}  // namespace ipsecgw
