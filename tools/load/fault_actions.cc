// The injection and observation of one fault.
#include <csignal>

#include "fault/cpu_starvation.h"
#include "fault/process_wrapper.h"
#include "load/action_executor.h"
#include "load/process_metrics.h"
#include "load/usage_check.h"

namespace ipsecgw::load {

using peer::SimulatedTunnel;

Expected<Targets> ActionExecutor::execute_action(const scenario::InjectFault& action) {
  ASSIGN_OR_RETURN(const ResolvedFault fault,
                   resolve_fault(action, std::bind_front(&ActionExecutor::is_responsive, this)));
  const auto inject_fault = [&] { return run_fault(fault, /*is_overlapping=*/false); };
  RETURN_IF_ERROR(action.is_exempt() ? run_exempt_period(inject_fault, /*is_overlapping=*/false)
                                     : inject_fault());
  return fault.targets;
}

Expected<ActionExecutor::ResolvedFault> ActionExecutor::resolve_fault(
    const scenario::InjectFault& action, const TargetSelector::ProcessFilter& is_eligible) {
  ResolvedFault fault{.action = action};
  ASSIGN_OR_RETURN(fault.targets, selector_.select_processes(action.processes, is_eligible));
  limit_probed_tunnels(fault.targets, action.probed_tunnel_count);
  fault.leader_count = std::ranges::count_if(fault.targets.processes, is_leader);
  if (const auto* links = std::get_if<scenario::FailLinks>(&action.effect)) {
    const auto is_other = [&](const LocalProcess& process) {
      return !fault.targets.has_process(process.name);
    };
    ASSIGN_OR_RETURN(fault.peers, selector_.choose_processes(links->peers, is_other));
    if (fault.peers.empty()) fault.peers = fault.targets.processes;
  }
  return fault;
}

// Sampling keeps the order.
void ActionExecutor::limit_probed_tunnels(Targets& targets, std::optional<std::uint32_t> count) {
  if (!count) return;
  const TunnelIds ids = std::exchange(targets.tunnel_ids, {});
  std::sample(ids.begin(), ids.end(), std::back_inserter(targets.tunnel_ids), *count,
              peer::RandomEngine(selector_.sample_seed()));
}

Expected<void> ActionExecutor::run_fault(const ResolvedFault& fault, bool is_overlapping) {
  if (fault.targets.processes.empty()) return {};
  const TimePoint fault_time = Clock::now();
  ASSIGN_OR_RETURN(const fault::Repair repair,
                   std::visit([&](const auto& effect) { return apply_effect(effect, fault); },
                              fault.action.effect));
  observe_fault(fault, fault_time, is_overlapping);
  if (!fault.action.duration) return {};
  Expected<void> status = sleep_until(context_.stop_token, fault_time + *fault.action.duration);
  RETURN_IF_ERROR(repair());
  extend_observation(Clock::now() + checker::recovery_confirmation_time);
  return status;
}

Expected<fault::Repair> ActionExecutor::apply_effect(const scenario::Kill& /*effect*/,
                                                     const ResolvedFault& fault) {
  RETURN_IF_ERROR(signal_targets(fault.targets, SIGKILL));
  return fault::Repair([this, &fault] { return restart_targets(fault.targets); });
}

Expected<fault::Repair> ActionExecutor::apply_effect(const scenario::Pause& /*effect*/,
                                                     const ResolvedFault& fault) {
  RETURN_IF_ERROR(signal_targets(fault.targets, SIGSTOP));
  return fault::Repair([this, &fault] { return resume_targets(fault.targets); });
}

Expected<fault::Repair> ActionExecutor::apply_effect(const scenario::FailLinks& effect,
                                                     const ResolvedFault& fault) {
  return fault::inject_link_fault(context_.cluster.get_local(), effect.fault,
                                  fault.targets.processes, fault.peers);
}

Expected<fault::Repair> ActionExecutor::apply_effect(const scenario::JumpClock& effect,
                                                     const ResolvedFault& fault) {
  return fault::jump_clocks(context_.cluster.get_local().get_state_directory(),
                            fault.targets.processes, effect.offset);
}

Expected<fault::Repair> ActionExecutor::apply_effect(const scenario::DelaySyncs& effect,
                                                     const ResolvedFault& fault) {
  ASSIGN_OR_RETURN(const fault::Repair repair,
                   fault::delay_syncs(context_.cluster.get_local().get_state_directory(),
                                      fault.targets.processes, effect.delay));
  const std::vector<std::string> names = fault.targets.get_process_names();
  changes_.access_value(
      [&](ProcessChanges& changes) { changes.with_slow_disk.insert(names.begin(), names.end()); });
  return fault::Repair([this, repair, names] {
    changes_.access_value([&](ProcessChanges& changes) {
      for (const std::string& name : names) changes.with_slow_disk.erase(name);
    });
    return repair();
  });
}

Expected<fault::Repair> ActionExecutor::apply_effect(const scenario::Starve& effect,
                                                     const ResolvedFault& fault) {
  return fault::starve_processes(fault.targets.processes, effect.competitor_count);
}

void ActionExecutor::observe_fault(const ResolvedFault& fault, TimePoint fault_time,
                                   bool is_overlapping) {
  // Any tunnel may be affected, for example because its node lost a witness.
  context_.generator.apply_command(context_.all_tunnel_ids,
                                   [fault_time](SimulatedTunnel& tunnel, TimePoint /*time*/) {
                                     tunnel.record_fault(fault_time);
                                   });
  const auto probe_tunnels = [&](std::span<const TunnelId> ids, Duration delay) {
    context_.generator.apply_command(ids, [&](SimulatedTunnel& tunnel, TimePoint /*time*/) {
      tunnel.probe_after_fault(fault_time, delay);
    });
  };
  const std::span<const TunnelId> slowest_first = fault.targets.tunnel_ids;
  const std::size_t unprobed_count = slowest_first.size() / unprobed_share_divisor;
  probe_tunnels(slowest_first.subspan(unprobed_count), 0s);
  probe_tunnels(slowest_first.first(unprobed_count), checker::outage_limit);
  extend_observation(fault_time + checker::min_fault_observation_time);

  const FaultRecord entry{.name = fault.action.name,
                          .process_names = fault.targets.get_process_names(),
                          .peer_names = Targets{fault.peers}.get_process_names(),
                          .time = fault_time,
                          .duration = fault.action.duration,
                          .is_overlapping = is_overlapping,
                          .is_exempt = is_overlapping || fault.action.is_exempt()};
  context_.record.access_value([&](RunRecord& record) { record.faults.push_back(entry); });
  if (fault.action.stops_processes()) record_stopped_processes(fault, fault_time);
}

void ActionExecutor::record_stopped_processes(const ResolvedFault& fault, TimePoint fault_time) {
  const TunnelIds& ids = fault.targets.hosted_tunnel_ids;
  std::atomic<std::uint64_t> packet_count = 0;
  context_.generator.apply_command(ids, [&](SimulatedTunnel& tunnel, TimePoint /*time*/) {
    packet_count += tunnel.get_checker().count_delivered_packets({fault_time - 1s, fault_time});
  });
  context_.generator.apply_command(
      fault.targets.independent_tunnel_ids, [&](SimulatedTunnel& tunnel, TimePoint /*time*/) {
        if (tunnel.get_handshake_end_time() < fault.targets.selection_time) {
          tunnel.get_checker().declare_independence(fault_time);
        }
      });
  context_.placements.forget_nodes(fault.targets.get_process_names());
  if (context_.scenario.compares_usage) excuse_recent_usage(fault.targets, fault_time);
  context_.record.access_value([&](RunRecord& record) {
    record.failed_leader_count += fault.leader_count;
    record.failed_over_tunnel_count += ids.size();
    if (ids.empty()) return;
    record.failed_node_packets_per_second =
        std::max(record.failed_node_packets_per_second, {packet_count.load()});
  });
}

void ActionExecutor::excuse_recent_usage(const Targets& targets, TimePoint fault_time) {
  const checker::TimeRange period{fault_time - max_unreported_usage_age, Clock::now()};
  std::vector<std::uint64_t> counts(context_.plan.tunnels.size());
  for (const TunnelIds* ids : {&targets.hosted_tunnel_ids, &targets.unlocated_tunnel_ids}) {
    context_.generator.apply_command(*ids, [&](SimulatedTunnel& tunnel, TimePoint /*time*/) {
      counts[tunnel.get_id()] = tunnel.get_checker().count_delivered_packets(period);
    });
  }
  context_.record.access_value([&](RunRecord& record) {
    for (const TunnelId id : context_.all_tunnel_ids) record.excused_usage_counts[id] += counts[id];
  });
}

}  // namespace ipsecgw::load
