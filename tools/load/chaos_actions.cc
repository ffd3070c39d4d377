// Episodes of faults, and the recovery that must follow each.
#include <fmt/format.h>

#include <future>

#include "load/action_executor.h"
#include "load/process_metrics.h"
#include "load/progress.h"
#include "shared/common/file.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

using peer::SimulatedTunnel;

// It allows for a peer's fifth retransmission of an IKE request.
constexpr Duration chaos_recovery_timeout = 45s;
constexpr Duration recovery_print_interval = 2s;
// Moves start at even intervals in this time before a fault, so that it meets each of their steps.
constexpr Duration move_lead_time = 30ms;

// Returns the first error, after all tasks have finished.
Expected<void> wait_for_tasks(std::vector<std::future<Expected<void>>> tasks) {
  for (auto& task : tasks) RETURN_IF_ERROR(task.get());
  return {};
}

bool has_logged_kill(std::span<const LocalProcess> processes, pid_t pid) {
  const std::string line_end = fmt::format("killed the hung front end with pid={}\n", pid);
  return std::ranges::any_of(processes, [&](const LocalProcess& process) {
    return process.role == ProcessRole::frontend &&
           read_text_file(process.log_path).value_or("").find(line_end) != std::string::npos;
  });
}

}  // namespace

Expected<Targets> ActionExecutor::execute_action(const scenario::RunChaos& action) {
  scenario::FaultSampler sampler(action, selector_.sample_seed());
  while (Clock::now() + checker::min_fault_observation_time <
         get_start_time() + context_.scenario.duration) {
    ASSIGN_OR_RETURN(const auto faults, resolve_episode(action, sampler.sample_episode()));
    if (faults.empty()) continue;
    const auto inject_faults = [&] { return run_episode(faults, action.move_count); };
    if (faults.size() > 1 || faults.front().action.is_exempt()) {
      RETURN_IF_ERROR(run_exempt_period(inject_faults, /*is_overlapping=*/faults.size() > 1));
    } else {
      const TimePoint end_time =
          Clock::now() + move_lead_time + checker::min_fault_observation_time;
      RETURN_IF_ERROR(inject_faults());
      RETURN_IF_ERROR(sleep_until(context_.stop_token, end_time));
      RETURN_IF_ERROR(wait_for_recovery());
    }
    RETURN_IF_ERROR(execute_action(
        scenario::MoveTunnels{.tunnels = {.count = action.move_count}, .starts_rekey = true}));
  }
  return Targets{.tunnel_ids = context_.all_tunnel_ids};
}

// Targets are selected in advance, so that each fault starts on time.
// A fault that finds no process is left out.
Expected<std::vector<ActionExecutor::ResolvedFault>> ActionExecutor::resolve_episode(
    const scenario::RunChaos& chaos, const scenario::Episode& episode) {
  std::vector<ResolvedFault> faults;
  std::set<std::string> unstoppable_names(chaos.spared_names.begin(), chaos.spared_names.end());
  for (const scenario::TimedFault& timed : episode) {
    const bool stops_processes = timed.fault.stops_processes();
    Expected<ResolvedFault> fault = resolve_fault(timed.fault, [&](const LocalProcess& process) {
      return !stops_processes || !unstoppable_names.contains(process.name);
    });
    if (!fault && fault.error().code == ErrorCode::failed_precondition) continue;
    ASSIGN_OR_RETURN(faults.emplace_back(), std::move(fault));
    faults.back().start_offset = timed.start_offset;
    for (const LocalProcess& process : faults.back().targets.processes) {
      if (stops_processes) unstoppable_names.insert(process.name);
    }
  }
  return faults;
}

Expected<void> ActionExecutor::run_episode(std::span<const ResolvedFault> faults,
                                           std::uint32_t move_count) {
  const TimePoint start_time = Clock::now() + move_lead_time;
  std::vector<std::future<Expected<void>>> tasks;
  for (const ResolvedFault& fault : faults) {
    tasks.push_back(std::async(std::launch::async, [&]() -> Expected<void> {
      RETURN_IF_ERROR(sleep_until(context_.stop_token, start_time + fault.start_offset));
      print_timed_progress(Clock::now() - get_start_time(),
                           fmt::format("{}: {}", fault.action.name,
                                       fmt::join(fault.targets.get_process_names(), ", ")));
      return run_fault(fault, /*is_overlapping=*/faults.size() > 1);
    }));
  }
  RETURN_IF_ERROR(move_tunnels_into_fault(faults.front().targets, start_time, move_count));
  return wait_for_tasks(std::move(tasks));
}

// If the targets include a node, it is the source of half of the moves and the target of the
// others.
Expected<void> ActionExecutor::move_tunnels_into_fault(const Targets& targets, TimePoint fault_time,
                                                       std::uint32_t move_count) {
  ASSIGN_OR_RETURN(TunnelIds ids, selector_.select_tunnels({.count = move_count},
                                                           &SimulatedTunnel::is_acknowledged));
  std::vector<scenario::MoveTunnels> moves(ids.size());
  const auto node = std::ranges::find(targets.processes, ProcessRole::node, &LocalProcess::role);
  const TunnelIds& hosted_ids = targets.hosted_tunnel_ids;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    moves[index].starts_rekey = index % 4 < 2;
    if (node == targets.processes.end()) continue;
    if (index % 2 == 0 || hosted_ids.empty()) {
      moves[index].target_node = node->name;
    } else {
      ids[index] = hosted_ids[selector_.sample_seed() % hosted_ids.size()];
    }
  }
  return run_in_parallel(context_.stop_token, ids.size(), [&](std::size_t index) {
    return sleep_until(context_.stop_token, fault_time - move_lead_time * index / ids.size())
        .map([&] {
          // The fault may make the request fail. The tunnel's packets are checked in either case.
          std::ignore = move_tunnel(ids[index], moves[index]);
        });
  });
}

Expected<void> ActionExecutor::run_exempt_period(
    const std::function<Expected<void>()>& inject_faults, bool is_overlapping) {
  context_.generator.apply_command(context_.all_tunnel_ids,
                                   [is_overlapping](SimulatedTunnel& tunnel, TimePoint time) {
                                     tunnel.get_checker().begin_exempt_period(time, is_overlapping);
                                   });
  RETURN_IF_ERROR(inject_faults());
  const TimePoint latest_end_time =
      is_overlapping ? TimePoint::max() : Clock::now() + checker::outage_limit;
  // An eviction can still follow from a fault that has just ended.
  RETURN_IF_ERROR(
      sleep_until(context_.stop_token, Clock::now() + checker::recovery_confirmation_time));
  RETURN_IF_ERROR(wait_for_recovery());
  context_.generator.apply_command(
      context_.all_tunnel_ids, [latest_end_time](SimulatedTunnel& tunnel, TimePoint time) {
        tunnel.get_checker().end_exempt_period(std::min(time, latest_end_time));
      });
  return {};
}

Expected<void> ActionExecutor::wait_for_recovery() {
  RETURN_IF_ERROR(wait_for_success([this] {
    return restart_killed_frontends()
        .and_then([this] { return check_membership(); })
        .and_then([this] { return probe_all_tunnels(); });
  }));
  changes_.access_value([](ProcessChanges& changes) { changes.resumed_frontends.clear(); });
  return {};
}

Expected<void> ActionExecutor::restart_killed_frontends() {
  const ProcessChanges changes = changes_.copy_value();
  if (changes.resumed_frontends.empty()) return {};
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, context_.cluster.list_processes());
  for (const LocalProcess& process : processes) {
    const auto resumed = changes.resumed_frontends.find(process.name);
    if (process.pid || resumed == changes.resumed_frontends.end() ||
        changes.is_stopped(process.name)) {
      continue;
    }
    if (!has_logged_kill(processes, resumed->second)) {
      return make_error(ErrorCode::unavailable, "{} has exited, and no sibling has killed pid={}",
                        process.name, resumed->second);
    }
    print_timed_progress(Clock::now() - get_start_time(),
                         fmt::format("restarting {}, which a sibling has killed", process.name));
    RETURN_IF_ERROR(restart_targets({{process}}));
    changes_.access_value(
        [&](ProcessChanges& current) { current.resumed_frontends.erase(process.name); });
  }
  return {};
}

Expected<void> ActionExecutor::wait_for_success(const std::function<Expected<void>()>& check) {
  const TimePoint deadline = Clock::now() + chaos_recovery_timeout;
  TimePoint print_time = Clock::now() + recovery_print_interval;
  Expected<void> status;
  RETURN_IF_ERROR(wait_until(context_.stop_token, deadline, [&] {
    status = check();
    if (!status && Clock::now() >= print_time) {
      print_timed_progress(Clock::now() - get_start_time(),
                           "waiting: " + status.error().to_string());
      print_time = Clock::now() + recovery_print_interval;
    }
    return status || status.error().code == ErrorCode::internal;
  }));
  if (status) return {};
  return make_error(ErrorCode::unavailable, "the cluster did not recover within {}: {}",
                    format_duration(chaos_recovery_timeout), status.error().to_string());
}

Expected<void> ActionExecutor::check_membership() {
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, context_.cluster.list_processes());
  const ProcessChanges changes = changes_.copy_value();
  std::set<std::string> member_names;
  for (const LocalProcess& process : processes) {
    if (changes.is_stopped(process.name)) continue;
    if (!process.pid) return make_error(ErrorCode::internal, "{} has exited", process.name);
    if (process.role == ProcessRole::store && !is_voting(process)) {
      return make_error(ErrorCode::unavailable, "{} does not vote", process.name);
    }
    if (process.role != ProcessRole::store && !changes.draining.contains(process.name)) {
      member_names.insert(process.name);
    }
  }
  return context_.api.check_readiness(std::move(member_names));
}

Expected<void> ActionExecutor::probe_all_tunnels() {
  const TimePoint probe_time = Clock::now();
  TunnelIds ids = context_.all_tunnel_ids;
  RETURN_IF_ERROR(apply_paced_command(context_, ids, [&](SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.schedule_probes(time, probe_time);
  }));
  RETURN_IF_ERROR(wait_until(context_.stop_token, Clock::now() + checker::outage_limit, [&] {
    ids = context_.generator.filter_tunnels(ids, [&](const SimulatedTunnel& tunnel) {
      return tunnel.is_acknowledged() && tunnel.get_checker().find_silent_direction(probe_time);
    });
    return ids.empty();
  }));
  if (ids.empty()) return {};
  return make_error(ErrorCode::unavailable, "{} tunnels, including tunnel-{}, fail their probes",
                    ids.size(), ids.front());
}

TimePoint ActionExecutor::get_start_time() {
  return context_.record.access_value([](const RunRecord& record) { return record.start_time; });
}

}  // namespace ipsecgw::load
