// Takes the machines that the autoscaler starts and stops through their stored phases:
//
//   stopped -> STARTING -> running -> DRAINING -> STOPPING -> stopped
//
// A start that fails or times out also leads to STOPPING, so that no machine is left half started.
#pragma once

#include "control_plane/placement/pool_options.h"
#include "control_plane/scheduler/provisioner.h"
#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

// It calls the provisioner only once the mirror shows the phase. So a deposed scheduler acts on no
// new decision, and a successor finds every operation that may be unfinished. The provisioner may
// begin one only shortly after the mirror, and so the lease, was confirmed to be current.
//
// A subclass for each role says when its process is a member of the cluster, and when it may stop.
class MachineLifecycle {
 public:
  MachineLifecycle(const MachineLifecycle&) = delete;
  MachineLifecycle& operator=(const MachineLifecycle&) = delete;
  virtual ~MachineLifecycle() { provisioner_.cancel_operations(); }

  // Returns draining machines to service, and then starts others. After failed starts it backs off,
  // and adds fewer than count.
  void add_machines(std::size_t count);
  // The machine stops as soon as is_drained().
  void retire_machine(const std::string& name) { set_phase(name, proto::SCALING_PHASE_DRAINING); }

  // Call periodically.
  void advance_phases();

  // Omits starts that have used half of their timeout, so that other machines start beside them.
  [[nodiscard]] std::size_t count_starting_machines() const;
  [[nodiscard]] proto::ScalingPhase get_phase(const std::string& name) const;

 protected:
  using PhaseTable = Table<std::string, proto::NodeSettingsRecord>;

  // names are in the order in which the machines start. The subclass then calls resume_phases().
  MachineLifecycle(ControllerContext& context, const PhaseTable& phases,
                   std::vector<std::string> names, const PoolOptions& options, CommitQueue& commits,
                   Provisioner& provisioner);

  void resume_phases();
  // Replaces the phase in memory only.
  void begin_transition(const std::string& name, proto::ScalingPhase phase);
  void handle_member_loss(const std::string& name);
  void schedule_advance();

  const ClusterState& state_;

 private:
  struct Transition {
    proto::ScalingPhase phase = proto::SCALING_PHASE_NONE;
    TimePoint deadline;  // For the start, or for the next attempt to stop.
    bool is_requested = false;
    std::optional<Expected<void>> outcome;
    CallbackScope scope;
  };

  [[nodiscard]] virtual bool is_member(const std::string& name) const = 0;
  // Whether an operator keeps the machine out of service.
  [[nodiscard]] virtual bool is_withheld(const std::string& /*name*/) const { return false; }
  [[nodiscard]] virtual bool is_drained(const std::string& /*name*/) const { return true; }
  // Called after the provisioner has stopped the machine, until the cluster has forgotten it and
  // the result is true.
  [[nodiscard]] virtual bool finish_stop(const std::string& name) = 0;
  virtual void handle_transition(const std::string& /*name*/, proto::ScalingPhase /*phase*/) {}
  virtual void handle_phase_write(const std::string& /*name*/, bool /*is_draining*/) {}

  void set_phase(const std::string& name, proto::ScalingPhase phase);
  void advance_start(const std::string& name, Transition& transition);
  void advance_stop(const std::string& name, Transition& transition);
  [[nodiscard]] Provisioner::Callback begin_request(Transition& transition);
  void move_to_end_of_start_order(const std::string& name);
  void renew_permission();

  EventLoop& loop_;
  Store& store_;
  const PhaseTable& phases_;
  const PoolOptions& options_;
  CommitQueue& commits_;
  Provisioner& provisioner_;
  std::vector<std::string> start_order_;  // Machines that failed come last.
  std::map<std::string, Transition> transitions_;
  Duration start_backoff_{};
  TimePoint next_start_time_;
  Timer advance_timer_{loop_};
  Timer permission_timer_{loop_};
  Subscription phase_subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
