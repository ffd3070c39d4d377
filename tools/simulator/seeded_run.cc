#include "simulator/seeded_run.h"

#include "shared/common/liveness_timings.h"
#include "simulator/availability_monitor.h"
#include "simulator/bgp_run.h"
#include "simulator/convergence.h"
#include "simulator/fault_injector.h"
#include "simulator/lost_network_run.h"
#include "simulator/outside_link_faults.h"
#include "simulator/prefix_run.h"
#include "simulator/site_faults.h"
#include "simulator/split_run.h"
#include "simulator/store_outage_run.h"
#include "simulator/store_rollbacks.h"
#include "simulator/takeover_runs.h"
#include "simulator/tenant_rate_run.h"
#include "simulator/witness_loss_run.h"
#include "simulator/workload.h"

namespace ipsecgw::simulator {
namespace {

// The longest election of etcd, and the client's retry after it.
constexpr Duration store_election_time = 650ms;

// P3 needs a second instance of each role, and controllers in three failure domains.
ClusterOptions sample_cluster_options(std::uint64_t seed, bool is_redundant) {
  Sampler sampler(seed);
  ClusterOptions options{.seed = sampler.sample_bits()};
  options.controller_count = is_redundant ? 3 : sampler.sample_value({1, 2, 3, 3, 3, 5});
  options.frontend_count = is_redundant ? 2 : sampler.sample_value({1, 2, 2, 3});
  options.node_count = is_redundant ? sampler.sample_value({2, 3, 4, 5, 5, 6})
                                    : sampler.sample_value({2, 3, 4, 4, 5, 5, 6, 7});
  options.workers_per_node = sampler.sample_value({1, 1, 1, 2});
  options.domain_count =
      is_redundant ? sampler.sample_integer(3, 6) : sampler.sample_value({1, 2, 3, 3, 4, 5, 7});
  options.node.mtu = sampler.sample_value<std::size_t>({min_node_mtu, default_link_mtu, 9000});
  options.node.ledger.checkpoint_delay = sampler.sample_log_uniform(1ms, 1s);
  options.link_latency = sampler.sample_log_uniform(20us, 2ms);
  options.store_latency = sampler.sample_log_uniform(200us, 10ms);
  options.jitter = sampler.sample_value<Duration>({0s, 50us, 2ms});
  options.direct_path_ratio = sampler.sample_value({0.0, 0.5, 1.0});
  options.has_zones = sampler.sample_bool(0.25);
  if (sampler.sample_bool(0.25)) options.dedicated_scheduler_tunnel_count = 3;
  return options;
}

void inject_overlapping_faults(Simulation& simulation) {
  Sampler& sampler = simulation.cluster.sampler;
  Workload workload(simulation, Workload::Kind::unrestricted);
  simulation.run_for(sampler.sample_duration(300ms));
  {
    const FaultInjector injector(simulation.cluster);
    // Some runs outlast the 9 s after which a worker gives up a claim.
    simulation.run_for(sampler.sample_bool(0.03) ? 15s : sampler.sample_log_uniform(2s, 6s));
  }
  workload.finish_operations();
}

RunResult run_with_outside_link_fault(std::uint64_t seed, bool is_verbose) {
  ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
  options.is_verbose = is_verbose;
  Sampler sampler(options.seed);
  options.frontend_count = sampler.sample_value({2, 2, 3, 5});
  options.has_virtual_addresses = sampler.sample_bool();
  Simulation simulation(options);
  for (std::size_t count = sampler.sample_integer(1, 4); count > 0; --count) {
    simulation.fleet.create_tunnel({});
  }
  simulation.wait_for_convergence();
  const AvailabilityMonitor monitor(simulation.cluster, simulation.fleet);
  simulation.run_for(2s + sampler.sample_duration(1s));
  const Task end_fault =
      cut_outside_links(simulation.cluster, sampler.sample_element(simulation.cluster.frontends),
                        sampler.sample_integer(1, max_direction_mask));
  simulation.run_for(sampler.sample_bool() ? 2 * checker::outage_limit
                                           : sampler.sample_duration(3s));
  end_fault();
  simulation.run_for(checker::outage_limit);
  return simulation.finish_run();
}

void fail_store_leader(Cluster& cluster) {
  cluster.trace.print_event("fault: the store loses its leader");
  cluster.loop.post_delayed_task(
      store_election_time,
      cluster.store.add_fault({.clients = collect_addresses(list_processes(cluster.controllers)),
                               .unknown_ratio = 1,
                               .is_watch_stalled = true}));
}

void inject_isolated_fault(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  Processes targets{sampler.sample_element(cluster.get_processes())};
  if (sampler.sample_bool()) {
    targets = list_domain_processes(cluster, targets.front()->get_failure_domain());
    if (sampler.sample_bool()) fail_store_leader(cluster);
  }
  cluster.trace.count_event("faults: isolated, under P3");
  const Task end_fault =
      sampler.sample_value({crash_processes, pause_processes, isolate_processes})(cluster, targets);
  simulation.run_for(sampler.sample_bool() ? checker::outage_limit + 500ms
                                           : sampler.sample_log_uniform(10ms, 2s));
  cluster.trace.print_event("fault: ends");
  end_fault();
  simulation.run_for(store_election_time);
  simulation.wait_until([&] { return check_membership(cluster); });
}

RunResult run_with_site_fault(std::uint64_t seed, bool is_verbose) {
  ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
  options.is_verbose = is_verbose;
  options.domain_count = site_count;
  Sampler sampler(options.seed);
  options.frontend_count = sampler.sample_value({2, 3, 3, 4, 6});
  options.node_count = sampler.sample_integer(5, 10);
  Simulation simulation(options);
  // Until then, a new controller excuses every silence.
  simulation.run_for(LivenessTimings(options.node.ledger.failure_timeout).reconnection_timeout);
  for (std::size_t count = 0; count < options.node_count; ++count) {
    simulation.fleet.create_tunnel({.packets_per_second = {20, 20}});
  }
  simulation.wait_for_convergence();
  simulation.run_for(sampler.sample_duration(1s));
  inject_site_fault(simulation);
  return simulation.finish_run();
}

// A zone fails with the store's leader, and later a node of another zone.
RunResult run_with_zone_loss(std::uint64_t seed, bool is_verbose) {
  ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
  options.is_verbose = is_verbose;
  options.has_zones = true;
  options.domain_count = options.frontend_count = 3;
  options.node_count = Sampler(options.seed).sample_integer(6, 9);
  Simulation simulation(options);
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  for (std::size_t count = 0; count < options.node_count; ++count) {
    simulation.fleet.create_tunnel({.packets_per_second = {20, 20}});
  }
  simulation.wait_for_convergence();
  simulation.run_for(1s + sampler.sample_duration(1s));
  const AvailabilityMonitor monitor(cluster, simulation.fleet);
  const auto start_fault = [&](const Processes& targets) {
    cluster.trace.count_event("faults: a zone, or a node after it");
    Task end_fault = sampler.sample_value({crash_processes, pause_processes, isolate_processes})(
        cluster, targets);
    simulation.run_for(checker::outage_limit + sampler.sample_duration(1s));
    return end_fault;
  };
  const std::string zone = sampler.sample_element(cluster.nodes).get_failure_domain();
  fail_store_leader(cluster);
  const Task end_zone_fault = start_fault(list_domain_processes(cluster, zone));
  Processes survivors = list_processes(cluster.nodes);
  std::erase_if(survivors, [&](const Process* node) { return node->get_failure_domain() == zone; });
  const Task end_node_fault = start_fault({sampler.sample_element(survivors)});
  end_zone_fault();
  simulation.run_for(sampler.sample_duration(2s));
  end_node_fault();
  return simulation.finish_run();
}

RunResult run_with_prefix_changes(std::uint64_t seed, bool is_verbose) {
  ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/false);
  options.is_verbose = is_verbose;
  // Such a run lasts minutes of virtual time, whose cost grows with the cluster.
  options.controller_count = std::min<std::size_t>(options.controller_count, 2);
  options.node_count = std::min<std::size_t>(options.node_count, 3);
  options.frontend_count = options.workers_per_node = 1;
  Simulation simulation(options);
  return run_prefix_changes(simulation);
}

}  // namespace

RunResult run_seed(std::uint64_t seed, bool is_verbose) {
  if (seed % 64 == 37) {
    ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
    options.is_verbose = is_verbose;
    return run_with_lost_network(options);
  }
  if (seed % 64 == 53) {
    ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
    options.is_verbose = is_verbose;
    return run_with_store_outage(options, /*duration=*/20s);
  }
  if (seed % 64 == 19) {
    ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
    options.is_verbose = is_verbose;
    Simulation simulation(options);
    return run_tenant_rates(simulation, inject_isolated_fault);
  }
  if (seed % 64 == 35) {
    ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
    options.is_verbose = is_verbose;
    return run_with_bgp(options);
  }
  if (seed % 32 == 27) {
    ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
    options.is_verbose = is_verbose;
    return run_with_witness_losses(options);
  }
  if (seed % 32 == 17) {
    ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
    options.is_verbose = is_verbose;
    return run_with_split(options);
  }
  if (seed % 32 == 11) return run_with_zone_loss(seed, is_verbose);
  if (seed % 16 == 13) {
    ClusterOptions options = sample_cluster_options(seed, /*is_redundant=*/true);
    options.is_verbose = is_verbose;
    return run_with_takeover(options);
  }
  if (seed % 16 == 2) return run_with_site_fault(seed, is_verbose);
  if (seed % 16 == 10) return run_with_outside_link_fault(seed, is_verbose);
  if (seed % 16 == 7) return run_with_prefix_changes(seed, is_verbose);
  const bool has_isolated_faults = seed % 4 == 0;
  ClusterOptions options = sample_cluster_options(seed, has_isolated_faults);
  options.is_verbose = is_verbose;
  Simulation simulation(options);
  if (seed % 8 == 6) {
    inject_store_rollbacks(simulation);
    return simulation.finish_run();
  }
  if (!has_isolated_faults) {
    inject_overlapping_faults(simulation);
    return simulation.finish_run();
  }
  Sampler& sampler = simulation.cluster.sampler;
  const AvailabilityMonitor monitor(simulation.cluster, simulation.fleet);
  Workload workload(simulation, Workload::Kind::steady);
  for (std::size_t count = sampler.sample_integer(1, 2); count > 0; --count) {
    simulation.run_for(100ms + sampler.sample_duration(2s));
    inject_isolated_fault(simulation);
  }
  workload.finish_operations();
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
