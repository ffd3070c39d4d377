// What must hold during an outage of the control plane, and after it.
#include "load/action_executor.h"
#include "load/process_metrics.h"
#include "load/progress.h"

namespace ipsecgw::load {
namespace {

// The time that the last probes of a round get to arrive.
constexpr Duration probe_round_delay = 500ms;

}  // namespace

Expected<Targets> ActionExecutor::execute_action(const scenario::ExpectTraffic& /*action*/) {
  RETURN_IF_ERROR(wait_for_success([this] { return probe_all_tunnels(); }));
  return Targets{.tunnel_ids = context_.all_tunnel_ids};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ExpectFrontends& /*action*/) {
  return wait_for_processes(
      ProcessRole::frontend, [](const LocalProcess& frontend) -> Expected<void> {
        if (is_frontend_healthy(frontend.metrics_endpoint)) return {};
        return make_error(ErrorCode::unavailable, "{} is not healthy", frontend.name);
      });
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ExpectWitnesses& /*action*/) {
  return wait_for_processes(ProcessRole::node, [this](const LocalProcess& node) -> Expected<void> {
    const std::set<std::string> names = fetch_witness_names(node);
    if (names.empty()) return make_error(ErrorCode::unavailable, "{} has no witness", node.name);
    const ProcessChanges changes = changes_.copy_value();
    for (const std::string& name : names) {
      if (!changes.is_stopped(name)) continue;
      return make_error(ErrorCode::unavailable, "{} is still a witness of {}", name, node.name);
    }
    return {};
  });
}

Expected<Targets> ActionExecutor::wait_for_processes(
    ProcessRole role, const std::function<Expected<void>(const LocalProcess&)>& check) {
  Targets targets;
  ASSIGN_OR_RETURN(targets.processes, list_responsive_processes(role));
  for (const LocalProcess& process : targets.processes) {
    RETURN_IF_ERROR(wait_for_success([&] { return check(process); }));
  }
  return targets;
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ExpectRefusal& /*action*/) {
  const std::string name = fmt::format("refused-{:x}", selector_.sample_seed() % (1U << 24U));
  const TimePoint start_time = Clock::now();
  const Expected<void> result = context_.api.create_empty_tenant(name);
  if (result) return make_error(ErrorCode::failed_precondition, "the API accepted a new tenant");
  const std::string& message = result.error().message;
  const bool has_controller =
      selector_
          .choose_processes({.role = ProcessRole::controller},
                            std::bind_front(&ActionExecutor::is_responsive, this))
          .has_value();
  if (result.error().code != ErrorCode::unavailable ||
      (has_controller && message.find("store") == std::string::npos)) {
    return make_error(ErrorCode::failed_precondition,
                      "expected the error `unavailable` with the store as its cause, got: {}",
                      message);
  }
  context_.record.access_value([&](RunRecord& record) {
    record.refused_tenant_names.push_back(name);
    record.max_refusal_time = std::max(record.max_refusal_time, {Clock::now() - start_time});
  });
  return Targets{};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::ExpectConvergence& /*action*/) {
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(wait_for_recovery());
  RETURN_IF_ERROR(wait_for_success([this] { return check_tunnel_placement(); }));
  const std::string accepted_name = fmt::format("accepted-{}", event_index_);
  RETURN_IF_ERROR(context_.api.create_empty_tenant(accepted_name));
  RETURN_IF_ERROR(context_.api.delete_empty_tenant(accepted_name));

  const auto refused_names = context_.record.access_value([&](RunRecord& record) {
    record.max_convergence_time =
        std::max(record.max_convergence_time, {Clock::now() - start_time});
    return record.refused_tenant_names;
  });
  for (const std::string& name : refused_names) {
    ASSIGN_OR_RETURN(const bool exists, context_.api.has_empty_tenant(name));
    if (!exists) continue;
    RETURN_IF_ERROR(context_.api.delete_empty_tenant(name));
    return make_error(ErrorCode::failed_precondition,
                      "the tenant {} was created after the API had refused it", name);
  }
  return Targets{};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::CrashCluster& action) {
  ResolvedFault fault{.action = {.name = "crash", .effect = scenario::Kill{}}};
  ASSIGN_OR_RETURN(fault.targets.processes, list_responsive_processes(std::nullopt));
  // Each role needs the ones before it.
  std::ranges::stable_sort(fault.targets.processes, {}, &LocalProcess::role);
  context_.generator.apply_command(context_.all_tunnel_ids, [](auto& tunnel, TimePoint time) {
    tunnel.get_checker().begin_exempt_period(time, /*has_overlapping_faults=*/true);
  });
  const TimePoint crash_time = Clock::now();
  RETURN_IF_ERROR(run_fault(fault, /*is_overlapping=*/true));
  const TimePoint proof_time = Clock::now();
  RETURN_IF_ERROR(restart_targets(fault.targets));
  RETURN_IF_ERROR(wait_for_all_tunnels(proof_time, crash_time + action.timeout));
  context_.record.access_value([&](RunRecord& record) {
    record.max_crash_recovery_time =
        std::max(record.max_crash_recovery_time, {Clock::now() - crash_time});
  });
  context_.generator.apply_command(context_.all_tunnel_ids, [](auto& tunnel, TimePoint time) {
    tunnel.get_checker().end_exempt_period(time);
  });
  return Targets{.tunnel_ids = context_.all_tunnel_ids};
}

Expected<void> ActionExecutor::wait_for_all_tunnels(TimePoint proof_time, TimePoint deadline) {
  const auto is_silent = [proof_time](const peer::SimulatedTunnel& tunnel) {
    return tunnel.is_acknowledged() && tunnel.get_checker().find_silent_direction(proof_time);
  };
  for (TunnelIds ids = context_.all_tunnel_ids;;) {
    RETURN_IF_ERROR(
        apply_paced_command(context_, ids, [&](peer::SimulatedTunnel& tunnel, TimePoint time) {
          if (is_silent(tunnel)) tunnel.send_one_probe(time);
        }));
    RETURN_IF_ERROR(sleep_until(context_.stop_token, Clock::now() + probe_round_delay));
    ids = context_.generator.filter_tunnels(ids, is_silent);
    if (ids.empty()) return {};
    const std::string status =
        fmt::format("{} tunnels, including tunnel-{}, fail their probes", ids.size(), ids.front());
    if (Clock::now() > deadline) return make_error(ErrorCode::unavailable, "{}", status);
    print_timed_progress(Clock::now() - get_start_time(), "waiting: " + status);
  }
}

Expected<void> ActionExecutor::check_tunnel_placement() {
  ASSIGN_OR_RETURN(const std::vector<std::string> tunnel_nodes,
                   context_.api.list_up_tunnel_nodes());
  const ProcessChanges changes = changes_.copy_value();
  for (const TunnelId id : context_.generator.filter_tunnels(
           context_.all_tunnel_ids, &peer::SimulatedTunnel::is_acknowledged)) {
    if (tunnel_nodes[id].empty() || changes.is_stopped(tunnel_nodes[id])) {
      return make_error(ErrorCode::unavailable,
                        "the API does not show tunnel-{} as up on a running node", id);
    }
  }
  return {};
}

}  // namespace ipsecgw::load
