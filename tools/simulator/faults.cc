#include "simulator/faults.h"

#include <absl/strings/str_join.h>

namespace ipsecgw::simulator {
namespace {

void apply_action(Cluster& cluster, const Processes& targets, std::string_view name,
                  void (Process::*action)()) {
  cluster.trace.print_event("fault: {} {}", name, format_names(targets));
  for (Process* target : targets) (target->*action)();
}

Task combine_tasks(Task first, Task second) {
  return [first = std::move(first), second = std::move(second)] {
    first();
    second();
  };
}

}  // namespace

Task crash_processes(Cluster& cluster, const Processes& targets) {
  // Otherwise their machines fail with them.
  if (cluster.sampler.sample_bool()) {
    for (const Process* target : targets) {
      cluster.network.get_control_network().close_connections(target->get_name());
    }
  }
  apply_action(cluster, targets, "crash", &Process::crash_process);
  return
      [&cluster, targets] { apply_action(cluster, targets, "restart", &Process::start_process); };
}

Task pause_processes(Cluster& cluster, const Processes& targets) {
  apply_action(cluster, targets, "pause", &Process::pause_process);
  return
      [&cluster, targets] { apply_action(cluster, targets, "resume", &Process::resume_process); };
}

Task isolate_processes(Cluster& cluster, const Processes& targets) {
  cluster.trace.print_event("fault: isolate {}", format_names(targets));
  const AddressSet addresses = collect_addresses(targets);
  return combine_tasks(
      add_two_way_fault(cluster.network, {.sources = addresses,
                                          .destinations = collect_other_addresses(cluster, targets),
                                          .loss_ratio = 1}),
      cluster.store.add_fault(
          {.clients = addresses, .unknown_ratio = 1, .is_watch_stalled = true}));
}

Task add_two_way_fault(Network& network, LinkFault fault) {
  Task end_forward_fault = network.add_fault(fault);
  std::swap(fault.sources, fault.destinations);
  return combine_tasks(std::move(end_forward_fault), network.add_fault(std::move(fault)));
}

Task roll_back_store(Cluster& cluster, const StoreUpdate& snapshot, const Processes& restarted) {
  cluster.trace.print_event("fault: the store returns to revision {}", snapshot.revision);
  cluster.trace.count_event("faults: store rollback");
  cluster.store.roll_back(snapshot);
  crash_processes(cluster, restarted)();
  Processes controllers = list_processes(cluster.controllers);
  std::erase_if(controllers,
                [&](Process* process) { return std::ranges::count(restarted, process) != 0; });
  return [&cluster, controllers] { crash_processes(cluster, controllers)(); };
}

Processes list_domain_processes(const Cluster& cluster, const std::string& failure_domain) {
  Processes processes = cluster.get_processes();
  std::erase_if(processes, [&](const Process* process) {
    return process->get_failure_domain() != failure_domain;
  });
  return processes;
}

AddressSet collect_addresses(const Processes& processes) {
  AddressSet addresses;
  for (const Process* process : processes) addresses.insert(process->get_address());
  return addresses;
}

AddressSet collect_other_addresses(const Cluster& cluster, const Processes& excluded) {
  AddressSet addresses = collect_addresses(cluster.get_processes());
  addresses.insert(external_address);
  for (const Process* process : excluded) addresses.erase(process->get_address());
  return addresses;
}

std::string format_names(const Processes& processes) {
  return absl::StrJoin(processes, ",", [](std::string* text, const Process* process) {
    *text += process->get_name();
  });
}

}  // namespace ipsecgw::simulator
