#pragma once

#include "load/target_selector.h"
#include "load/tunnel_lifecycle.h"
#include "scenario/fault_sampler.h"

namespace ipsecgw::load {

// Resumes, restarts and undrains the processes in changes.
[[nodiscard]] Expected<void> revert_process_changes(const RunContext& context,
                                                    const ProcessChanges& changes);

// Executes the action of one event. Each method blocks until the action is complete, and returns
// what it affected. The files *_actions.cc implement them.
class ActionExecutor {
 public:
  ActionExecutor(const RunContext& context, TunnelLifecycle& lifecycle,
                 Synchronized<ProcessChanges>& changes, TargetSelector selector,
                 std::size_t event_index)
      : context_(context),
        lifecycle_(lifecycle),
        changes_(changes),
        selector_(std::move(selector)),
        event_index_(event_index) {}

  Expected<Targets> execute_action(const scenario::SetLoad& action);
  Expected<Targets> execute_action(const scenario::ShuffleLoad& action);
  Expected<Targets> execute_action(const scenario::OpenTunnels& action);
  Expected<Targets> execute_action(const scenario::CloseTunnels& action);
  Expected<Targets> execute_action(const scenario::MoveTunnels& action);
  Expected<Targets> execute_action(const scenario::RekeyTunnels& action);
  Expected<Targets> execute_action(const scenario::RestartPeers& action);
  Expected<Targets> execute_action(const scenario::RebindNats& action);
  Expected<Targets> execute_action(const scenario::JumpSequenceNumbers& action);
  Expected<Targets> execute_action(const scenario::ProbeTunnels& action);
  Expected<Targets> execute_action(const scenario::ReplayPackets& action);
  [[nodiscard]] Expected<Targets> execute_action(const scenario::ForgePackets& action);
  Expected<Targets> execute_action(const scenario::FloodTunnel& action);

  Expected<Targets> execute_action(const scenario::AddNodes& action);
  Expected<Targets> execute_action(const scenario::DrainNodes& action);
  Expected<Targets> execute_action(const scenario::UndrainNodes& action);
  Expected<Targets> execute_action(const scenario::RestartProcesses& action);
  Expected<Targets> execute_action(const scenario::ResumeProcesses& action);
  Expected<Targets> execute_action(const scenario::ElectLeader& action);

  Expected<Targets> execute_action(const scenario::InjectFault& action);
  Expected<Targets> execute_action(const scenario::ExpectFault& action);
  Expected<Targets> execute_action(const scenario::RunChaos& action);
  Expected<Targets> execute_action(const scenario::MeasureRecovery& action);
  Expected<Targets> execute_action(const scenario::ExpectTraffic& action);
  Expected<Targets> execute_action(const scenario::ExpectFrontends& action);
  Expected<Targets> execute_action(const scenario::ExpectWitnesses& action);
  Expected<Targets> execute_action(const scenario::ExpectRefusal& action);
  Expected<Targets> execute_action(const scenario::ExpectConvergence& action);
  Expected<Targets> execute_action(const scenario::CrashCluster& action);

  Expected<Targets> execute_action(const scenario::ChangeConfiguration& action);
  Expected<Targets> execute_action(const scenario::MeasureControllers& action);
  Expected<Targets> execute_action(const scenario::MeasureLists& action);
  Expected<Targets> execute_action(const scenario::MeasureStoreWrites& action);

  Expected<Targets> execute_action(const scenario::ReplaceRoutes& action);
  Expected<Targets> execute_action(const scenario::ExpectRoutes& action);

 private:
  // One in this many of a fault's tunnels gets no probe before checker::outage_limit, which shows
  // that recovery does not depend on traffic.
  static constexpr std::size_t unprobed_share_divisor = 10;

  // A fault whose selectors have been applied.
  struct ResolvedFault {
    scenario::InjectFault action;
    Targets targets;
    std::vector<LocalProcess> peers;
    std::size_t leader_count = 0;  // Among targets.
    Duration start_offset{};       // In its episode.
  };

  Expected<Targets> command_open_tunnels(const scenario::TunnelSelector& selector,
                                         const peer::TunnelCommand& command);
  Expected<void> move_tunnel(TunnelId id, const scenario::MoveTunnels& action);
  // Has the checker observe ids around move_tunnels, which returns the number that it moved.
  Expected<void> observe_moves(std::span<const TunnelId> ids,
                               const std::function<Expected<std::size_t>()>& move_tunnels);
  void extend_observation(TimePoint end_time);
  Expected<void> wait_for_all_parts(std::string_view step_name);
  Expected<void> drain_targets(const Targets& targets, Duration timeout);
  Expected<void> wait_for_nodes(const Targets& targets, bool NodeStatus::*condition,
                                std::string_view state_name, Duration timeout);
  [[nodiscard]] bool is_responsive(const LocalProcess& process);
  // signal_number is SIGKILL or SIGSTOP.
  Expected<void> signal_targets(const Targets& targets, int signal_number);
  Expected<void> restart_targets(const Targets& targets);
  // Records the time from start_time until each target is ready.
  Expected<void> measure_restarts(const Targets& targets, TimePoint start_time);
  Expected<std::vector<LocalProcess>> list_responsive_processes(std::optional<ProcessRole> role);
  // Restarts a process that was killed while it was paused, as a front end is by its siblings.
  Expected<void> resume_targets(const Targets& targets);
  // Waits until a responsive process of role leads, and returns it.
  Expected<LocalProcess> wait_for_leader(ProcessRole role);

  Expected<ResolvedFault> resolve_fault(const scenario::InjectFault& action,
                                        const TargetSelector::ProcessFilter& is_eligible);
  void limit_probed_tunnels(Targets& targets, std::optional<std::uint32_t> count);
  // Injects fault, has the checker observe it, and repairs it after its duration. Thread-safe.
  Expected<void> run_fault(const ResolvedFault& fault, bool is_overlapping);
  // fault outlives the result of each.
  Expected<fault::Repair> apply_effect(const scenario::Kill& effect, const ResolvedFault& fault);
  Expected<fault::Repair> apply_effect(const scenario::Pause& effect, const ResolvedFault& fault);
  Expected<fault::Repair> apply_effect(const scenario::FailLinks& effect,
                                       const ResolvedFault& fault);
  Expected<fault::Repair> apply_effect(const scenario::JumpClock& effect,
                                       const ResolvedFault& fault);
  Expected<fault::Repair> apply_effect(const scenario::DelaySyncs& effect,
                                       const ResolvedFault& fault);
  static Expected<fault::Repair> apply_effect(const scenario::Starve& effect,
                                              const ResolvedFault& fault);
  // Probes the tunnels until the watched port stops accepting connections. Returns the start of the
  // last attempt that it accepted, which is never after the fault.
  Expected<TimePoint> wait_for_silence(const scenario::ExpectFault& action,
                                       std::span<const TunnelId> slowest_first);
  void observe_fault(const ResolvedFault& fault, TimePoint fault_time, bool is_overlapping);
  void record_stopped_processes(const ResolvedFault& fault, TimePoint fault_time);
  void excuse_recent_usage(const Targets& targets, TimePoint fault_time);

  Expected<std::vector<ResolvedFault>> resolve_episode(const scenario::RunChaos& chaos,
                                                       const scenario::Episode& episode);
  Expected<void> run_episode(std::span<const ResolvedFault> faults, std::uint32_t move_count);
  Expected<void> move_tunnels_into_fault(const Targets& targets, TimePoint fault_time,
                                         std::uint32_t move_count);
  // Suspends P3, P4 and P5 until inject_faults has returned and the cluster has recovered.
  // For a single fault, that ends at most checker::outage_limit after inject_faults has returned.
  Expected<void> run_exempt_period(const std::function<Expected<void>()>& inject_faults,
                                   bool is_overlapping);
  // Calls check until it succeeds, fails with ErrorCode::internal, or has failed for 45 s.
  Expected<void> wait_for_success(const std::function<Expected<void>()>& check);
  // As wait_for_success(), for each responsive process of role.
  Expected<Targets> wait_for_processes(
      ProcessRole role, const std::function<Expected<void>(const LocalProcess&)>& check);
  // Waits until every process is a member again and every tunnel works.
  Expected<void> wait_for_recovery();
  // Fails with ErrorCode::internal if a process has exited that no event stopped.
  Expected<void> check_membership();
  // A sibling may kill a paused front end just after it has resumed. This restarts it, as
  // resume_targets() would have. Fails if one has exited and no sibling has logged such a kill.
  Expected<void> restart_killed_frontends();
  // Fails unless the API shows each acknowledged tunnel as up on a node that no event stopped.
  Expected<void> check_tunnel_placement();
  Expected<void> probe_all_tunnels();
  // Probes each tunnel, one packet at a time, until it has delivered packets sent after proof_time.
  Expected<void> wait_for_all_tunnels(TimePoint proof_time, TimePoint deadline);
  [[nodiscard]] TimePoint get_start_time();

  const RunContext& context_;
  TunnelLifecycle& lifecycle_;
  Synchronized<ProcessChanges>& changes_;
  TargetSelector selector_;
  std::size_t event_index_;
};

}  // namespace ipsecgw::load
