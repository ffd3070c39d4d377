#include "control_plane/membership/edge_monitor.h"

#include <algorithm>

namespace ipsecgw {

EdgeMonitor::EdgeMonitor(EventLoop& loop, Duration failure_timeout)
    : loop_(loop), liveness_(failure_timeout, loop.get_time()), timer_(loop) {
  timer_.start_periodic(liveness_.get_timings().heartbeat_interval, [this] {
    liveness_.advance_time(loop_.get_time());
    for (auto& [name, group] : groups_) evaluate_group(group);
  });
}

std::optional<proto::EdgeDirective> EdgeMonitor::handle_report(const proto::EdgeReport& report) {
  liveness_.advance_time(loop_.get_time());
  Group& group = groups_[report.group()];
  group.frontends[report.token()] = {report, liveness_.get_observed_time()};
  proto::EdgeDirective directive;
  directive.set_has_failed_link(group.withdrawn_machines.contains(report.machine_address()));
  for (int index = 0; index < report.sides_size(); ++index) {
    if (index == std::ssize(group.sides)) group.sides.push_back({LinkFaultLocator(liveness_)});
    Side& side = group.sides[index];
    LinkFaultLocator::Reception reception{.has_traffic = report.sides(index).has_traffic(),
                                          .has_overflow = report.has_overflow()};
    for (const std::uint64_t token : report.sides(index).prober_tokens()) {
      if (const auto prober = group.frontends.find(token); prober != group.frontends.end()) {
        reception.probers.push_back(prober->second.report.machine_address());
      }
    }
    side.locator.record_reception(report.machine_address(), reception);
    for (const MachineId& target : side.locator.list_probe_targets(report.machine_address())) {
      *directive.add_targets() = side.targets.at(target);
    }
  }
  const LivenessTimings& timings = liveness_.get_timings();
  if (liveness_.get_observed_time() < timings.edge_probe_timeout + timings.failure_timeout) {
    return std::nullopt;
  }
  return directive;
}

void EdgeMonitor::update_machines(Group& group, int side_index) {
  Side& side = group.sides[side_index];
  side.targets.clear();
  std::map<MachineId, LinkFaultLocator::MachineStatus> statuses;
  for (const auto& [token, frontend] : group.frontends) {
    const proto::EdgeReport& report = frontend.report;
    if (side_index >= report.sides_size() || !report.sides(side_index).has_probe_endpoint())
      continue;
    LinkFaultLocator::MachineStatus& status = statuses[report.machine_address()];
    status.has_received_probe |= report.sides(side_index).has_received_probe();
    status.holds_virtual_addresses |= report.holds_virtual_addresses();
    proto::EdgeProbeTarget& target = side.targets[report.machine_address()];
    target.set_side_index(side_index);
    *target.mutable_endpoint() = report.sides(side_index).probe_endpoint();
    target.add_tokens(token);
  }
  side.locator.set_machines(statuses);
}

void EdgeMonitor::evaluate_group(Group& group) {
  std::erase_if(group.frontends, [this](const auto& entry) {
    return liveness_.is_silent(entry.second.report_time);
  });
  std::set<MachineId> failed;
  for (int index = 0; index < std::ssize(group.sides); ++index) {
    update_machines(group, index);
    failed.merge(group.sides[index].locator.locate_faults());
  }
  // A trial moves the traffic of both sides, so only one runs, and any verdict overrides it.
  if (failed.empty() && !group.sides.empty()) {
    const auto get_reason = [](const Side& side) { return side.locator.get_trial_reason(); };
    Side& side = *std::ranges::max_element(group.sides, {}, get_reason);
    if (const std::optional<MachineId> machine = side.locator.advance_trial())
      failed.insert(*machine);
  }
  const bool has_survivor = std::ranges::any_of(group.frontends, [&](const auto& entry) {
    const proto::EdgeReport& report = entry.second.report;
    return report.is_ready() && !failed.contains(report.machine_address());
  });
  group.withdrawn_machines = has_survivor ? std::move(failed) : std::set<MachineId>();
}

}  // namespace ipsecgw
