// Takes the nodes that the autoscaler starts and stops through their stored phases:
//
//   stopped -> STARTING -> running -> DRAINING -> STOPPING -> stopped
//
// A start that fails or times out also leads to STOPPING, so that no machine is left half started.
#pragma once

#include "control_plane/membership/owner_references.h"
#include "control_plane/placement/reservation_table.h"
#include "control_plane/scheduler/provisioner.h"
#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

// It calls the provisioner only once the mirror shows the phase. So a deposed scheduler acts on no
// new decision, and a successor finds every operation that may be unfinished. The provisioner may
// begin one only shortly after the mirror, and so the lease, was confirmed to be current.
class NodeLifecycle {
 public:
  NodeLifecycle(ControllerContext& context, ReservationTable& reservations, CommitQueue& commits,
                Provisioner& provisioner);
  NodeLifecycle(const NodeLifecycle&) = delete;
  NodeLifecycle& operator=(const NodeLifecycle&) = delete;
  ~NodeLifecycle() { provisioner_.cancel_operations(); }

  // Returns draining nodes to service, and then starts others. After failed starts it backs off,
  // and adds fewer than count.
  void add_nodes(std::size_t count);
  // The nodes' tunnels have been reassigned. Each node stops when nothing depends on it.
  void retire_nodes(const std::set<std::string>& names);

  // A drain or undrain by the operator needs this check, and then replaces the nodes' phases.
  [[nodiscard]] Expected<void> check_not_stopping(const std::set<std::string>& names) const;
  void release_nodes(const std::set<std::string>& names);

  // A node with unstored traffic counts is not stopped.
  void handle_node_status(const proto::NodeStatus& status);

  // Call periodically.
  void advance_phases();

  // Omits starts that have used half of their timeout, so that other nodes start beside them.
  [[nodiscard]] std::size_t count_starting_nodes() const;
  [[nodiscard]] const std::set<std::string>& get_managed_names() const { return managed_names_; }

 private:
  struct Transition {
    proto::ScalingPhase phase = proto::SCALING_PHASE_NONE;
    TimePoint deadline;  // For the start, or for the next attempt to stop.
    bool is_requested = false;
    std::optional<Expected<void>> outcome;
    CallbackScope scope;
  };

  void begin_transition(const std::string& name, proto::ScalingPhase phase);
  void set_phase(const std::string& name, proto::ScalingPhase phase);
  void advance_start(const std::string& name, Transition& transition);
  void advance_stop(const std::string& name, Transition& transition);
  [[nodiscard]] Provisioner::Callback begin_request(Transition& transition);
  [[nodiscard]] bool is_drained(const std::string& name) const;
  void move_to_end_of_start_order(const std::string& name);
  void schedule_advance();
  void renew_permission();

  EventLoop& loop_;
  Store& store_;
  const ClusterState& state_;
  ReservationTable& reservations_;
  const PoolOptions& options_;
  CommitQueue& commits_;
  Provisioner& provisioner_;
  OwnerReferences references_;
  std::set<std::string> managed_names_;
  std::vector<std::string> start_order_;  // By number, except that nodes that failed come last.
  std::map<std::string, Transition> transitions_;
  std::set<std::string> names_with_unstored_traffic_;
  Duration start_backoff_{};
  TimePoint next_start_time_;
  Timer advance_timer_;
  Timer permission_timer_{loop_};
  std::vector<Subscription> subscriptions_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
