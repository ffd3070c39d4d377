// Failure detection between controllers.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "control_plane/store/controller_context.h"
#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Two controllers are connected if each receives the other's heartbeats. A controller is silent
// unless it is connected to this one or to one of this one's connections, so one broken link does
// not make two controllers take leases from each other in turn. A controller that cannot reach the
// store sends no heartbeats, because it cannot use its leases.
class ControllerMonitor {
 public:
  static constexpr Duration tick_interval = 50ms;

  ControllerMonitor(ControllerContext& context, Duration failure_timeout);

  // Call every tick_interval.
  void handle_tick();
  void handle_heartbeat(const IncarnationId& sender, const proto::ControllerHeartbeat& heartbeat);

  [[nodiscard]] bool is_store_reachable() const { return is_store_reachable_; }
  // Whether the store has been unreachable for longer than an election of its leader takes.
  [[nodiscard]] bool has_lost_store() const;

  // Returns for how long each controller has been connected. This one has Duration::max().
  [[nodiscard]] std::map<IncarnationId, Duration> get_connection_durations() const;

  // Counts only time in which this controller ran and reached the store.
  [[nodiscard]] Duration get_silence_duration(const IncarnationId& controller) const;

 private:
  // Values of liveness_.
  struct Peer {
    std::optional<Duration> last_heartbeat_time;
    std::optional<Duration> connection_start_time;
    Duration last_evidence_time{};
  };

  void check_store();
  void expire_peers();
  void send_heartbeat();

  ControllerContext& context_;
  IncarnationId incarnation_;
  LivenessMonitor liveness_;
  Duration observation_start_time_{};
  std::map<IncarnationId, Peer> peers_;
  bool is_store_reachable_ = true;
  Duration store_contact_time_{};
  std::optional<Duration> store_check_start_time_;
  Timer store_check_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
