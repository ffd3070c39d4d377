#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Finds the machines whose link has failed on one side of one front-end group.
//
// Each machine probes a few others. Only a path on which probes have stopped raises a suspicion, so
// neither an idle link nor any datagram from an outsider does. Such a path has lost its sender's
// output or its receiver's input. Other paths and the arrival of traffic show which. If nothing
// does, as may happen with two machines, a trial moves the traffic. See journal/outside-links.md.
class LinkFaultLocator {
 public:
  using MachineId = std::string;

  // What one front end of a machine has received since its previous report.
  struct Reception {
    std::vector<MachineId> probers;
    bool has_traffic = false;
    bool has_overflow = false;
  };

  struct MachineStatus {
    bool has_received_probe = false;
    bool holds_virtual_addresses = false;
  };

  // Why a trial runs, in ascending order of priority.
  enum class TrialReason : std::uint8_t { no_traffic, sender_has_traffic, receiver_lost_traffic };

  // liveness must outlive this object.
  explicit LinkFaultLocator(const LivenessMonitor& liveness) : liveness_(liveness) {}

  // Takes the machines that can send and receive probes now.
  void set_machines(const std::map<MachineId, MachineStatus>& statuses);
  [[nodiscard]] std::vector<MachineId> list_probe_targets(const MachineId& sender) const;
  void record_reception(const MachineId& receiver, const Reception& reception);

  // Returns the machines that are known to have failed. Call it once per heartbeat_interval.
  [[nodiscard]] std::set<MachineId> locate_faults();

  // Returns nullopt unless locate_faults() has left a fault that needs a trial.
  [[nodiscard]] std::optional<TrialReason> get_trial_reason() const {
    return trial_ ? std::optional(trial_->reason) : std::nullopt;
  }
  // Returns the machine that the trial withdraws for the next heartbeat_interval, if there is one.
  [[nodiscard]] std::optional<MachineId> advance_trial();

 private:
  // Times are on liveness_.
  struct Machine {
    MachineStatus status;
    Duration status_time{};
    bool has_delivered_probe = false;
    // Of the latest run of traffic that had no gap of failure_timeout.
    Duration traffic_start_time{};
    Duration traffic_time{};
    bool has_failed_input = false;
    bool has_failed_output = false;

    [[nodiscard]] bool has_failed() const { return has_failed_input || has_failed_output; }
  };
  struct Path {
    Duration probe_time;
    bool is_broken = false;
    bool is_ambiguous = false;  // It is broken, and neither end is known to work.
  };
  struct PathEnds {
    MachineId sender;
    MachineId receiver;

    auto operator<=>(const PathEnds&) const = default;
  };
  struct Trial {
    PathEnds ends;
    TrialReason reason;
    Duration duration{};
  };

  void mark_broken_paths();
  void update_verdicts();
  void select_trial();
  [[nodiscard]] std::optional<TrialReason> find_trial_reason(const PathEnds& ends,
                                                             const Path& path) const;
  [[nodiscard]] bool has_traffic_after_break(const Machine& machine, const Path& path) const;
  [[nodiscard]] bool had_steady_traffic_at_break(const Machine& machine, const Path& path) const;

  const LivenessMonitor& liveness_;
  std::map<MachineId, Machine> machines_;
  std::map<PathEnds, Path> paths_;
  std::optional<Trial> trial_;
  Duration next_trial_time_{};
};

}  // namespace ipsecgw
