#include "simulator/witness_loss_run.h"

#include "simulator/availability_monitor.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

// The detection of a witness's failure, two tries of candidates that have failed before, and a
// copy.
constexpr Duration witness_replacement_time = 1200ms;

// Returns null if standby is the only node among the witnesses.
Process* sample_witness(Cluster& cluster, const NodeProcess& owner, const Process* standby) {
  Processes witnesses;
  for (const proto::Witness& witness : owner.get_program()->get_witness_set().witnesses()) {
    if (!witness.is_tie_breaker()) witnesses.push_back(&cluster.get_process(witness.name()));
  }
  std::erase(witnesses, standby);
  return witnesses.empty() ? nullptr : cluster.sampler.sample_element(witnesses);
}

}  // namespace

RunResult run_with_witness_losses(ClusterOptions options) {
  options.node_count = 7;
  Simulation simulation(options);
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  simulation.fleet.create_tunnel({.packets_per_second = {20, 20}});
  simulation.wait_for_convergence();
  simulation.run_for(1s);
  if (cluster.trace.has_violation()) return cluster.trace.get_result();
  const proto::PlacementRecord placement =
      cluster.store.get_state().placements.get_entries().begin()->second.record;
  NodeProcess& owner = *std::ranges::find(
      cluster.nodes, cluster.find_node(placement.worker())->get_name(), &Process::get_name);
  const Process* standby = cluster.find_node(placement.standby());

  std::optional<AvailabilityMonitor> monitor(std::in_place, cluster, simulation.fleet);
  const Processes controllers = list_processes(cluster.controllers);
  const Task end_outage = sampler.sample_bool()
                              ? crash_processes(cluster, controllers)
                              : cluster.store.add_fault({.clients = collect_addresses(controllers),
                                                         .unknown_ratio = 1,
                                                         .is_watch_stalled = true});
  std::vector<Task> end_faults;
  for (std::size_t count = sampler.sample_integer(2, 3); count > 0; --count) {
    simulation.run_for(sampler.sample_duration(300ms));
    if (Process* witness = sample_witness(cluster, owner, standby)) {
      cluster.trace.count_event("faults: a witness, without controllers or the store");
      end_faults.push_back(sampler.sample_value(
          {crash_processes, pause_processes, isolate_processes})(cluster, {witness}));
    }
    simulation.run_for(witness_replacement_time);
  }
  simulation.run_for(checker::outage_limit - witness_replacement_time);
  monitor.reset();

  if (sampler.sample_bool(0.75)) end_faults.push_back(crash_processes(cluster, {&owner}));
  simulation.run_for(sampler.sample_duration(1s));
  end_outage();
  simulation.run_for(sampler.sample_duration(4s));
  for (const Task& end_fault : end_faults) end_fault();
  simulation.wait_for_convergence();
  monitor.emplace(cluster, simulation.fleet);  // It reports every earlier renegotiation.
  simulation.run_for(2 * AvailabilityMonitor::sample_interval);
  monitor.reset();
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
