// Every interval and timeout of failure detection, derived from the one that is configured.
#pragma once

#include <algorithm>

#include "shared/common/time.h"

namespace ipsecgw {

struct LivenessTimings {
  explicit constexpr LivenessTimings(Duration timeout) : failure_timeout(timeout) {}

  // The silence after which an observer reports a member.
  Duration failure_timeout;
  // Between ledger heartbeats, probes, and a front end's statuses.
  Duration heartbeat_interval = failure_timeout / 4;
  // Longer, because nodes are many, and their witnesses and the front ends also observe them.
  Duration node_status_interval = failure_timeout;
  // A status is overdue this long after the end of its interval.
  Duration status_margin = failure_timeout / 2;
  // The most that one stall of the observer adds to a silence. Two stay below failure_timeout.
  Duration max_clock_step = failure_timeout / 3;

  // A worker is steady once its rounds have arrived for steady_duration with no gap above
  // steady_max_gap. It then has traffic and spare CPU time, so its witnesses report it after
  // steady_timeout, which exceeds the period of a CPU quota. Its first heartbeat after the traffic
  // ends is late enough to be a gap.
  Duration steady_duration = 3 * failure_timeout;
  Duration steady_max_gap = failure_timeout / 12;
  Duration steady_heartbeat_delay = failure_timeout / 8;
  Duration steady_timeout =
      std::min(failure_timeout, std::max<Duration>(failure_timeout / 2, 150ms));

  // Between a front end's probes of a node that has none of its tunnels.
  Duration idle_probe_interval = 2 * failure_timeout;
  // Between full-size probes of a link that shows no sign of loss.
  Duration loss_probe_interval = 4 * idle_probe_interval;
  // How long a drained node's links stay lossy before that counts as a fault of their own. The
  // probes that end a LossDetector's verdict take 16 times failure_timeout.
  Duration idle_measurement_time = 20 * failure_timeout;
  // A node answers a front end only after the scheduler has named that front end to it.
  Duration first_response_timeout = 5 * failure_timeout;

  // The silence on a control connection after which its other end counts as unreachable.
  Duration control_timeout = 2 * failure_timeout;
  Duration node_control_timeout = 3 * node_status_interval;
  // A connection attempt that a fault has stalled times out after 3 s, and a backoff follows it.
  Duration reconnection_timeout = 5s;

  // How long a report must last unless others confirm it. By then every observer has reported the
  // same fault, also of idle nodes.
  Duration settle_time = idle_probe_interval + failure_timeout;
  // The same for a node that only the scheduler misses, counted from its last status.
  Duration node_silence_settle_time = control_timeout + settle_time;
  // A member that was evicted for broken links stays out until new probes have had time to fail.
  Duration min_hold_down = first_response_timeout + control_timeout;
  // The hold-down doubles if the member is evicted again within hold_down_reset_time.
  Duration max_hold_down = 1min;
  Duration hold_down_reset_time = 20 * failure_timeout;

  // Ends a claim or a request to a rival that gets no answer, although the controllers hear the
  // processes that it asks. If they do not, they report the loss much sooner.
  Duration seal_timeout = 30 * failure_timeout;

  // The silence after which a front end kills a sibling, which cannot be undone.
  Duration watchdog_timeout = 4 * failure_timeout;

  // How long a front end's health checks pass after both of its threads last ran.
  Duration health_lifetime = 2 * failure_timeout;
  // How long a front end behind a load balancer sends for the nodes while it receives nothing.
  Duration ingress_timeout = 3 * failure_timeout;
  // How long a front end stays withdrawn without a scheduler. It covers a takeover.
  Duration edge_directive_lifetime = 10 * failure_timeout;

  // How long an observer keeps the state of a silent member.
  Duration retention_time = 100 * failure_timeout;
};

}  // namespace ipsecgw
