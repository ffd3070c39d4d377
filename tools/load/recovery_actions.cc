// The measurement of the gateway's recovery from the latest fault.
#include "load/action_executor.h"
#include "load/process_metrics.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

constexpr Duration recovery_timeout = 30s;
// A poll reads the controllers' metrics, which must take little of their time.
constexpr int pause_per_poll_time = 4;

// Each returns whether the recovery is complete, and then stores its times in fault.
bool measure_failover(const LocalProcess& controller, FaultRecord& fault) {
  const WallTime fault_time = std::chrono::system_clock::now() - (Clock::now() - fault.time);
  auto steps = fetch_failover_steps(controller);
  if (steps["evicted"] < fault_time || !steps.contains("reassigned") ||
      !steps.contains("rewitnessed")) {
    return false;
  }
  for (const auto& [name, time] : steps) {
    fault.failover_steps[name] = time - fault_time;
    fault.redundancy_time = std::max(fault.redundancy_time, {time - fault_time});
  }
  return true;
}

bool measure_takeover(std::span<const LocalProcess> controllers, FaultRecord& fault) {
  if (!hold_all_leases(controllers)) return false;
  fault.takeover_time = Clock::now() - fault.time;
  return true;
}

}  // namespace

Expected<Targets> ActionExecutor::execute_action(const scenario::MeasureRecovery& /*action*/) {
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> targets,
                   selector_.choose_processes({.selection = scenario::Selection::previous},
                                              [](auto& /*process*/) { return true; }));
  std::vector<FaultRecord> faults =
      context_.record.access_value([](const RunRecord& record) { return record.faults; });
  const bool are_controllers = std::ranges::count(targets, ProcessRole::controller,
                                                  &LocalProcess::role) == std::ssize(targets);
  if (faults.empty() || targets.empty() ||
      !std::ranges::is_permutation(faults.back().process_names,
                                   Targets{targets}.get_process_names()) ||
      (!are_controllers && (targets.size() != 1 || targets.front().role != ProcessRole::node))) {
    return make_error(ErrorCode::failed_precondition,
                      "`after` must name the latest fault, of one node or of controllers");
  }
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> controllers,
                   list_responsive_processes(ProcessRole::controller));
  if (controllers.empty()) return make_error(ErrorCode::unavailable, "no controller is running");
  const auto measure_recovery = [&]() -> Expected<bool> {
    const TimePoint poll_time = Clock::now();
    if (targets.front().role == ProcessRole::node
            ? measure_failover(controllers.front(), faults.back())
            : measure_takeover(controllers, faults.back())) {
      return true;
    }
    RETURN_IF_ERROR(sleep_until(context_.stop_token,
                                Clock::now() + pause_per_poll_time * (Clock::now() - poll_time)));
    return false;
  };
  ASSIGN_OR_RETURN(
      const bool has_recovered,
      wait_until(context_.stop_token, Clock::now() + recovery_timeout, measure_recovery));
  if (!has_recovered) {
    return make_error(ErrorCode::unavailable, "the loss of {} is not repaired after {}",
                      targets.front().name, format_duration(recovery_timeout));
  }
  context_.record.access_value(
      [&](RunRecord& record) { record.faults[faults.size() - 1] = faults.back(); });
  return Targets{targets};
}

}  // namespace ipsecgw::load
