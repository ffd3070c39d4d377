// What must hold during an outage of the control plane, and after it.
#include "load/action_executor.h"
#include "load/process_metrics.h"

namespace ipsecgw::load {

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
  ASSIGN_OR_RETURN(targets.processes, selector_.choose_processes(
                                          {.role = role, .selection = scenario::Selection::all},
                                          std::bind_front(&ActionExecutor::is_responsive, this)));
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
