// The actions on the gateway's processes.
#include <csignal>

#include "load/action_executor.h"
#include "load/process_metrics.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

constexpr Duration node_start_timeout = 60s;
constexpr Duration restart_timeout = 5min;
constexpr Duration readiness_poll_interval = 100ms;
// Listing a large pool without a pause would take much of a controller's event loop.
constexpr Duration poll_delay_per_node = 400us;
constexpr Duration election_timeout = 10s;
constexpr int max_election_count = 30;

}  // namespace

Expected<void> revert_process_changes(const RunContext& context, const ProcessChanges& changes) {
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, context.cluster.list_processes());
  for (const LocalProcess& process : processes) {
    const bool was_paused = changes.paused.contains(process.name);
    if (was_paused && process.pid) {
      RETURN_IF_ERROR(context.cluster.get_local().signal_process(process.name, SIGCONT));
    } else if (was_paused || changes.killed.contains(process.name)) {
      RETURN_IF_ERROR(context.cluster.get_local().restart_process(process.name));
    }
  }
  if (!context.barrier.is_first_part()) return {};
  const std::vector<std::string> draining_names(changes.draining.begin(), changes.draining.end());
  return context.api.set_nodes_draining(draining_names, /*is_draining=*/false);
}

Expected<Targets> ActionExecutor::execute_action(const scenario::AddNodes& action) {
  Targets targets{.processes = std::vector<LocalProcess>(action.count)};
  for (LocalProcess& process : targets.processes) {
    ASSIGN_OR_RETURN(process, context_.cluster.get_local().add_node());
  }
  RETURN_IF_ERROR(wait_for_nodes(targets, &NodeStatus::is_active, "active", node_start_timeout));
  return targets;
}

Expected<Targets> ActionExecutor::execute_action(const scenario::DrainNodes& action) {
  const std::set<std::string> draining_names = changes_.copy_value().draining;
  // An earlier event may have drawn a named node at random. Draining it again only waits for it.
  const auto can_drain = [&](const LocalProcess& process) {
    return is_responsive(process) &&
           (action.processes.name || action.processes.selection == scenario::Selection::previous ||
            !draining_names.contains(process.name));
  };
  ASSIGN_OR_RETURN(Targets targets, selector_.select_processes(action.processes, can_drain));
  const std::vector<std::string> names = targets.get_process_names();
  changes_.access_value(
      [&](auto& changes) { changes.draining.insert(names.begin(), names.end()); });
  RETURN_IF_ERROR(wait_for_all_parts("selected"));
  if (!action.waits_for_completion) {
    RETURN_IF_ERROR(context_.api.set_nodes_draining(names, /*is_draining=*/true));
    return targets;
  }
  RETURN_IF_ERROR(observe_moves(targets.tunnel_ids, [&]() -> Expected<std::size_t> {
    if (context_.barrier.is_first_part()) RETURN_IF_ERROR(drain_targets(targets, action.timeout));
    RETURN_IF_ERROR(wait_for_all_parts("drained"));
    return targets.tunnel_ids.size();
  }));
  return targets;
}

Expected<void> ActionExecutor::drain_targets(const Targets& targets, Duration timeout) {
  const std::vector<std::string> names = targets.get_process_names();
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(context_.api.set_nodes_draining(names, /*is_draining=*/true));
  RETURN_IF_ERROR(wait_for_nodes(targets, &NodeStatus::is_drained, "drained", timeout));
  context_.record.access_value([start_time](RunRecord& record) {
    record.max_drain_time = std::max(record.max_drain_time, {Clock::now() - start_time});
  });
  return {};
}

Expected<void> ActionExecutor::wait_for_all_parts(std::string_view step_name) {
  return context_.barrier.wait_for_all_parts(fmt::format("event-{}-{}", event_index_, step_name),
                                             context_.stop_token);
}

Expected<Targets> ActionExecutor::execute_action(const scenario::UndrainNodes& action) {
  const std::set<std::string> draining_names = changes_.copy_value().draining;
  const auto is_draining = [&](const auto& node) { return draining_names.contains(node.name); };
  ASSIGN_OR_RETURN(Targets targets, selector_.select_processes(action.processes, is_draining));
  const std::vector<std::string> names = targets.get_process_names();
  if (context_.barrier.is_first_part()) {
    RETURN_IF_ERROR(context_.api.set_nodes_draining(names, /*is_draining=*/false));
  }
  changes_.access_value([&](ProcessChanges& changes) {
    for (const std::string& name : names) changes.draining.erase(name);
  });
  return targets;
}

Expected<Targets> ActionExecutor::execute_action(const scenario::RestartProcesses& action) {
  ASSIGN_OR_RETURN(Targets targets, selector_.select_processes(
                                        action.processes, [](auto& /*process*/) { return true; }));
  ResolvedFault fault{.action = {.name = "restart", .effect = scenario::Kill{}},
                      .targets = targets};
  std::erase_if(fault.targets.processes,
                [this](const LocalProcess& process) { return !is_responsive(process); });
  limit_probed_tunnels(fault.targets, action.probed_tunnel_count);
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(run_fault(fault, /*is_overlapping=*/false));
  RETURN_IF_ERROR(restart_targets(targets));
  if (action.waits_for_readiness) RETURN_IF_ERROR(measure_restarts(targets, start_time));
  return targets;
}

Expected<void> ActionExecutor::measure_restarts(const Targets& targets, TimePoint start_time) {
  ASSIGN_OR_RETURN(std::vector<LocalProcess> processes, context_.cluster.list_processes());
  std::erase_if(processes, [&](const auto& process) { return !targets.has_process(process.name); });
  for (const LocalProcess& process : processes) {
    while (!is_ready(process)) {
      if (Clock::now() > start_time + restart_timeout) {
        return make_error(ErrorCode::unavailable, "{} is not ready after {}", process.name,
                          format_duration(restart_timeout));
      }
      RETURN_IF_ERROR(sleep_until(context_.stop_token, Clock::now() + readiness_poll_interval));
    }
    context_.record.access_value([&](RunRecord& record) {
      Duration& max_time = record.max_restart_times[process.role];
      max_time = std::max(max_time, Clock::now() - start_time);
    });
  }
  return {};
}

Expected<std::vector<LocalProcess>> ActionExecutor::list_responsive_processes(
    std::optional<ProcessRole> role) {
  return selector_.choose_processes({.role = role, .selection = scenario::Selection::all},
                                    std::bind_front(&ActionExecutor::is_responsive, this));
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ResumeProcesses& action) {
  const std::set<std::string> paused_names = changes_.copy_value().paused;
  const auto is_paused = [&](const auto& process) { return paused_names.contains(process.name); };
  ASSIGN_OR_RETURN(Targets targets, selector_.select_processes(action.processes, is_paused));
  RETURN_IF_ERROR(resume_targets(targets));
  return targets;
}

// Pauses each other leader until it is replaced.
Expected<Targets> ActionExecutor::execute_action(const scenario::ElectLeader& action) {
  ASSIGN_OR_RETURN(
      const auto candidates,
      selector_.choose_processes({action.process_name},
                                 std::bind_front(&ActionExecutor::is_responsive, this)));
  const LocalProcess& candidate = candidates.front();
  Targets deposed;
  for (int election_count = 0; election_count < max_election_count; ++election_count) {
    ASSIGN_OR_RETURN(const LocalProcess leader, wait_for_leader(candidate.role));
    const bool is_elected = leader.name == candidate.name;
    // The store needs a majority. A controller stays paused, or it could win again.
    if (is_elected || candidate.role == ProcessRole::store) {
      RETURN_IF_ERROR(resume_targets(std::exchange(deposed, {})));
      RETURN_IF_ERROR(wait_for_recovery());
    }
    if (is_elected) return Targets{candidates};
    RETURN_IF_ERROR(signal_targets({{leader}}, SIGSTOP));
    deposed.processes.push_back(leader);
  }
  return make_error(ErrorCode::unavailable, "{} won none of {} elections", candidate.name,
                    max_election_count);
}

Expected<LocalProcess> ActionExecutor::wait_for_leader(ProcessRole role) {
  Expected<std::vector<LocalProcess>> leaders;
  RETURN_IF_ERROR(wait_until(context_.stop_token, Clock::now() + election_timeout, [&] {
    leaders = selector_.choose_processes({.role = role, .selection = scenario::Selection::leader},
                                         std::bind_front(&ActionExecutor::is_responsive, this));
    return leaders.has_value();
  }));
  if (leaders) return leaders->front();
  return make_error(ErrorCode::unavailable, "no {} is the leader after {}",
                    get_process_role_name(role), format_duration(election_timeout));
}

Expected<void> ActionExecutor::signal_targets(const Targets& targets, int signal_number) {
  const std::vector<std::string> names = targets.get_process_names();
  changes_.access_value([&](ProcessChanges& changes) {
    (signal_number == SIGSTOP ? changes.paused : changes.killed).insert(names.begin(), names.end());
  });
  return run_in_parallel({}, names.size(), [&](std::size_t index) {
    return context_.cluster.get_local().signal_process(names[index], signal_number);
  });
}

Expected<void> ActionExecutor::restart_targets(const Targets& targets) {
  for (const LocalProcess& process : targets.processes) {
    RETURN_IF_ERROR(context_.cluster.get_local().restart_process(process.name));
    changes_.access_value([&](ProcessChanges& changes) {
      changes.killed.erase(process.name);
      changes.paused.erase(process.name);
    });
  }
  return {};
}

Expected<void> ActionExecutor::resume_targets(const Targets& targets) {
  for (const LocalProcess& process : targets.processes) {
    if (!context_.cluster.get_local().signal_process(process.name, SIGCONT)) {
      RETURN_IF_ERROR(restart_targets({{process}}));
    } else if (process.role == ProcessRole::frontend && process.pid) {
      changes_.access_value(
          [&](ProcessChanges& changes) { changes.resumed_frontends[process.name] = *process.pid; });
    }
    changes_.access_value([&](ProcessChanges& changes) { changes.paused.erase(process.name); });
  }
  return {};
}

Expected<void> ActionExecutor::wait_for_nodes(const Targets& targets, bool NodeStatus::*condition,
                                              std::string_view state_name, Duration timeout) {
  std::vector<std::string> remaining_names = targets.get_process_names();
  const auto poll_nodes = [&]() -> Expected<bool> {
    ASSIGN_OR_RETURN(const std::vector<NodeStatus> nodes, context_.api.list_nodes());
    for (const NodeStatus& node : nodes) {
      if (node.*condition) std::erase(remaining_names, node.name);
    }
    if (remaining_names.empty()) return true;
    RETURN_IF_ERROR(
        sleep_until(context_.stop_token, Clock::now() + std::ssize(nodes) * poll_delay_per_node));
    return false;
  };
  ASSIGN_OR_RETURN(const bool is_done,
                   wait_until(context_.stop_token, Clock::now() + timeout, poll_nodes));
  if (is_done) return {};
  return make_error(ErrorCode::unavailable, "{} is not {} after {}", remaining_names.front(),
                    state_name, format_duration(timeout));
}

bool ActionExecutor::is_responsive(const LocalProcess& process) {
  return context_.cluster.is_running(process) &&
         changes_.access_value(
             [&](const ProcessChanges& changes) { return !changes.is_stopped(process.name); });
}

}  // namespace ipsecgw::load
