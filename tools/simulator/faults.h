// Faults of a set of processes. Each function starts one and returns the task that ends it.
#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

using Processes = std::vector<Process*>;

[[nodiscard]] Task crash_processes(Cluster& cluster, const Processes& targets);
[[nodiscard]] Task pause_processes(Cluster& cluster, const Processes& targets);
// The targets still reach each other, but no other process, no peer and not the store.
[[nodiscard]] Task isolate_processes(Cluster& cluster, const Processes& targets);
// Applies fault in its own direction and in the opposite one.
[[nodiscard]] Task add_two_way_fault(Network& network, LinkFault fault);

// Returns the store to snapshot, which no process notices, and restarts those of `restarted`. The
// other controllers act on their copies of the lost history until the result restarts them too.
[[nodiscard]] Task roll_back_store(Cluster& cluster, const StoreUpdate& snapshot,
                                   const Processes& restarted);

[[nodiscard]] Processes list_domain_processes(const Cluster& cluster,
                                              const std::string& failure_domain);
[[nodiscard]] AddressSet collect_addresses(const Processes& processes);
// Includes external_address.
[[nodiscard]] AddressSet collect_other_addresses(const Cluster& cluster, const Processes& excluded);
[[nodiscard]] std::string format_names(const Processes& processes);

template <typename RoleProcess>
[[nodiscard]] Processes list_processes(std::deque<RoleProcess>& role_processes) {
  Processes processes;
  for (Process& process : role_processes) processes.push_back(&process);
  return processes;
}

}  // namespace ipsecgw::simulator
