#pragma once

#include "control_plane/placement/reservation_table.h"
#include "control_plane/scheduler/machine_lifecycle.h"

namespace ipsecgw {

// A node's tunnels must be reassigned before retire_machine(). It stops when nothing depends on it.
class NodeLifecycle final : public MachineLifecycle {
 public:
  NodeLifecycle(ControllerContext& context, ReservationTable& reservations, CommitQueue& commits,
                Provisioner& provisioner);

  // A drain or undrain by the operator needs this check, and then replaces the nodes' phases.
  [[nodiscard]] Expected<void> check_not_stopping(const std::set<std::string>& names) const;
  void release_nodes(const std::set<std::string>& names);

  // A node with unstored traffic counts is not stopped.
  void handle_node_status(const proto::NodeStatus& status);

  [[nodiscard]] const std::set<std::string>& get_managed_names() const { return managed_names_; }

 private:
  [[nodiscard]] bool is_member(const std::string& name) const override;
  [[nodiscard]] bool is_withheld(const std::string& name) const override;
  [[nodiscard]] bool is_drained(const std::string& name) const override;
  [[nodiscard]] bool finish_stop(const std::string& name) override;
  void handle_transition(const std::string& name, proto::ScalingPhase phase) override;
  void handle_phase_write(const std::string& name, bool is_draining) override;

  ReservationTable& reservations_;
  std::set<std::string> managed_names_;
  std::set<std::string> names_with_unstored_traffic_;
  Subscription node_subscription_;
};

}  // namespace ipsecgw
