#include "simulator/enumeration.h"

namespace ipsecgw::simulator {
namespace {

std::vector<Rekey> list_rekeys() {
  std::vector<Rekey> rekeys;
  for (const SaKind sa_kind : {SaKind::child, SaKind::ike}) {
    for (const Initiator initiator : {Initiator::peer, Initiator::gateway, Initiator::both}) {
      rekeys.push_back({sa_kind, initiator});
    }
  }
  return rekeys;
}

// Includes a margin for the time from the start of script to its first step.
Duration measure_duration(const Script& script) {
  const ScriptResult run = run_script(script);
  IPSECGW_CHECK(!run.steps.empty(), "{} has no step: {}", script.to_string(), run.result.violation);
  const Duration duration = run.steps.rbegin()->first - run.steps.begin()->first;
  return (duration / step_interval + 8) * step_interval;
}

}  // namespace

std::vector<Script> list_interleaving_scripts() {
  std::vector<Script> scripts;
  for (const Operation operation : {Operation::move, Operation::node_crash}) {
    const Duration duration = measure_duration({.operation = operation});
    for (const Rekey& rekey : list_rekeys()) {
      // A standby's copy has only child SAs.
      if (operation == Operation::node_crash && rekey.sa_kind == SaKind::ike) continue;
      const Duration rekey_duration = measure_duration({.rekey = rekey});
      for (Duration offset = -duration; offset <= rekey_duration; offset += step_interval) {
        scripts.push_back({.seed = scripts.size(),
                           .rekey = rekey,
                           .operation = operation,
                           .operation_offset = offset});
      }
    }
  }
  return scripts;
}

std::vector<Script> list_takeover_scripts() {
  std::vector<Script> scripts;
  for (const Operation operation :
       {Operation::creation, Operation::deletion, Operation::reconnection, Operation::move,
        Operation::drain, Operation::failover, Operation::node_crash, Operation::standby_drain}) {
    scripts.push_back({.seed = scripts.size(), .operation = operation});
  }
  for (const Rekey& rekey : list_rekeys())
    scripts.push_back({.seed = scripts.size(), .rekey = rekey});
  scripts.push_back({.seed = scripts.size(), .rekey = Rekey{}, .has_liveness_checks = true});
  return scripts;
}

std::vector<ScriptedFault> list_faults(const ProtocolSteps& steps, FaultModel model) {
  using Kind = ScriptedFault::Kind;
  std::vector<ScriptedFault> faults;
  for (const auto& [time, participants] : steps) {
    if (model == FaultModel::participant_crash) {
      for (const std::string& name : participants) faults.push_back({Kind::crash, name, time});
      continue;
    }
    for (std::size_t index = 0; index < ClusterOptions().controller_count; ++index) {
      for (const Kind kind : {Kind::crash, Kind::pause})
        faults.push_back({kind, fmt::format("controller{}", index), time});
    }
  }
  return faults;
}

RunResult enumerate_faults(Script script, FaultModel model, bool is_verbose) {
  auto [total, steps] = run_script(script);
  for (const ScriptedFault& fault : list_faults(steps, model)) {
    if (!total.violation.empty()) break;
    script.fault = fault;
    total.merge(run_script(script).result);
  }
  if (total.violation.empty()) return total;
  if (is_verbose) std::ignore = run_script(script, is_verbose);
  total.violation += fmt::format(" [{}]", script.to_string());
  return total;
}

}  // namespace ipsecgw::simulator
