#include "scenario/event.h"

#include <algorithm>

namespace ipsecgw::scenario {
namespace {

template <typename... Effects>
bool has_fault_effect(const Event& event) {
  const auto has_effect = [](const InjectFault& fault) {
    return (std::holds_alternative<Effects>(fault.effect) || ...);
  };
  if (const auto* chaos = std::get_if<RunChaos>(&event.action)) {
    return std::ranges::any_of(chaos->faults, has_effect);
  }
  const auto* fault = std::get_if<InjectFault>(&event.action);
  return fault != nullptr && has_effect(*fault);
}

}  // namespace

bool InjectFault::is_exempt() const {
  const auto* links = std::get_if<FailLinks>(&effect);
  if (links == nullptr) return std::holds_alternative<Starve>(effect);
  const fault::Impairment& impairment = links->fault.impairment;
  return links->fault.traffic != fault::LinkTraffic::control && !impairment.is_partition() &&
         (impairment.loss_ratio > 0 || impairment.reordering_ratio > 0);
}

bool requires_fault_environment(const Event& event) {
  return has_fault_effect<FailLinks, JumpClock, DelaySyncs>(event);
}

bool delays_syncs(const Event& event) { return has_fault_effect<DelaySyncs>(event); }

bool requires_local_cluster(const Event& event) {
  const Action& action = event.action;
  return std::holds_alternative<AddNodes>(action) || std::holds_alternative<FloodTunnel>(action) ||
         std::holds_alternative<RestartProcesses>(action) ||
         std::holds_alternative<ResumeProcesses>(action) ||
         std::holds_alternative<ElectLeader>(action) ||
         std::holds_alternative<MeasureRecovery>(action) ||
         std::holds_alternative<ExpectFrontends>(action) ||
         std::holds_alternative<ExpectWitnesses>(action) ||
         std::holds_alternative<ExpectRefusal>(action) ||
         std::holds_alternative<ExpectConvergence>(action) ||
         std::holds_alternative<CrashCluster>(action) ||
         std::holds_alternative<MeasureStoreWrites>(action) ||
         std::holds_alternative<MeasureControllers>(action) ||
         std::holds_alternative<InjectFault>(action) || std::holds_alternative<RunChaos>(action);
}

bool requires_single_part(const Event& event) {
  const auto depends_on_tunnels = [&event](const auto* action) {
    return action != nullptr &&
           (action->processes.selection == Selection::busiest || event.repeat_count != 1U);
  };
  return depends_on_tunnels(std::get_if<DrainNodes>(&event.action)) ||
         depends_on_tunnels(std::get_if<UndrainNodes>(&event.action));
}

}  // namespace ipsecgw::scenario
