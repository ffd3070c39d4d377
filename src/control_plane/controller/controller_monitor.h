// Failure detection between controllers.
#pragma once

#include <map>
#include <vector>

#include "control_plane/store/controller_context.h"
#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Two controllers are connected if each receives the other's heartbeats. A controller is silent
// unless it is connected to this one or to one of this one's connections, so one broken link does
// not make two controllers take work from each other in turn. It maintains
// context.is_store_reachable.
class ControllerMonitor {
 public:
  static constexpr Duration tick_interval = 50ms;

  struct Connection {
    IncarnationId controller;
    Duration duration{};  // Duration::max() for this controller.
    bool accepts_shards = false;
    bool is_store_reachable = false;
    bool is_dedicated_scheduler = false;
  };

  // controller_count is the configured number, live or not.
  ControllerMonitor(ControllerContext& context, Duration failure_timeout,
                    std::size_t controller_count);

  // Call every tick_interval.
  void handle_tick();
  // Returns whether the sender is connected.
  bool handle_heartbeat(const IncarnationId& sender, const proto::ControllerHeartbeat& heartbeat);
  void handle_subscription(const proto::SteeringSubscription& subscription);
  [[nodiscard]] proto::ControllerHeartbeat create_heartbeat() const;

  // Whether the store has been unreachable for longer than an election of its leader takes.
  [[nodiscard]] bool has_lost_store() const;
  // Returns the start of the latest probe that has found the mirror synchronized with the store.
  [[nodiscard]] TimePoint get_synchronization_time() const { return synchronization_time_; }
  // Of controllers that do not hear each other, those with the highest rank serve the tunnels. It
  // is higher with the store, and then with more connections.
  [[nodiscard]] std::uint32_t get_rank() const;
  // Whether a front end keeps hearing a silent controller that outranks this one.
  [[nodiscard]] bool is_isolated() const;
  // False while it is isolated, or lacks the store and what a connected controller has read there.
  [[nodiscard]] bool accepts_shards() const;
  [[nodiscard]] bool hears_frontend() const;

  // Includes this controller.
  [[nodiscard]] std::vector<Connection> list_connections() const;
  // Counts only time in which this controller ran.
  [[nodiscard]] Duration get_silence_duration(const IncarnationId& controller) const;
  // Also counts the time for which controller has lacked the store while this one reached it.
  [[nodiscard]] Duration get_store_silence_duration(const IncarnationId& controller) const;

 private:
  // Every time is a value of liveness_.
  struct Peer {
    std::optional<Duration> last_heartbeat_time;
    std::optional<Duration> connection_start_time;
    Duration last_evidence_time{};
    Duration last_store_evidence_time{};
    bool accepts_shards = false;
    bool is_store_reachable = false;
    bool is_dedicated_scheduler = false;
    Revision revision = 0;
  };

  struct Interval {
    Duration start_time;
    Duration end_time;
  };

  void check_store();
  void expire_peers();

  ControllerContext& context_;
  std::size_t controller_count_;
  IncarnationId incarnation_;
  LivenessMonitor liveness_;
  std::map<IncarnationId, Peer> peers_;
  Duration store_contact_time_{};
  Duration store_failure_time_{};
  Duration current_mirror_time_{};  // The latest at which no peer was known to be ahead.
  std::optional<Duration> frontend_contact_time_;
  std::optional<Interval> outranked_interval_;  // Of the latest run of such reports.
  std::optional<Duration> store_check_start_time_;
  TimePoint synchronization_time_ = TimePoint::min();
  Timer store_check_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
