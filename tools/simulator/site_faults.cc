#include "simulator/site_faults.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "simulator/availability_monitor.h"
#include "simulator/convergence.h"
#include "simulator/eviction_monitor.h"

namespace ipsecgw::simulator {
namespace {

// Long enough for an evicted member to return too early, and to be evicted again.
constexpr Duration fault_duration = 8s;
// TCP connections neither stall nor return together. A busy one, as of a front end, stalls first.
constexpr Duration max_stall_skew = 450ms;
constexpr Duration max_reconnection_skew = 3s;
constexpr Duration degraded_node_timeout = 5s;

Processes list_site_processes(const Cluster& cluster, std::size_t site_index) {
  return list_domain_processes(cluster,
                               cluster.controllers[site_index % site_count].get_failure_domain());
}

Task cut_links(Cluster& cluster, const Processes& first, const Processes& second,
               std::optional<Channel> channel) {
  cluster.trace.print_event("fault: links {} <-> {}", format_names(first), format_names(second));
  return add_two_way_fault(cluster.network, {.sources = collect_addresses(first),
                                             .destinations = collect_addresses(second),
                                             .channel = channel,
                                             .loss_ratio = 1});
}

void repair_fault(Simulation& simulation, Duration delay, const Task& end_fault) {
  simulation.run_for(delay);
  simulation.cluster.trace.print_event("fault: ends");
  end_fault();
  simulation.run_for(1s);
  simulation.wait_until([&] { return check_membership(simulation.cluster); });
}

void partition_sites(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  cluster.trace.count_event("faults: site partition");
  const std::size_t index = cluster.sampler.sample_integer(1, site_count);
  const Processes first = list_site_processes(cluster, index);
  const Processes second = list_site_processes(cluster, index + 1);
  const AvailabilityMonitor availability(cluster, simulation.fleet);
  const EvictionMonitor evictions(cluster, {first, second});
  repair_fault(simulation, fault_duration, cut_links(cluster, first, second, std::nullopt));
}

void isolate_controllers_during_drain(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  cluster.trace.count_event("faults: controllers cut off");
  const AvailabilityMonitor availability(cluster, simulation.fleet);
  // A front end that reconnects later than a sibling withdraws until then.
  const EvictionMonitor evictions(cluster, {list_processes(cluster.frontends)});
  const std::string& node = sampler.sample_element(cluster.nodes).get_name();
  bool is_draining = false;
  simulation.fleet.apply_change(make_set_draining({node}, true), [&] { is_draining = true; });
  while (!is_draining && !cluster.trace.has_violation()) simulation.run_for(1ms);
  simulation.run_for(sampler.sample_log_uniform(100us, 200ms));

  const AddressSet controllers = collect_addresses(list_processes(cluster.controllers));
  const auto direction = sampler.sample_value<std::string_view>({"<->", "->", "<-"});
  const auto cut_off_members = [&](const Processes& members) {
    cluster.trace.print_event("fault: links {} {} controllers", format_names(members), direction);
    LinkFault fault{
        .sources = collect_addresses(members), .destinations = controllers, .loss_ratio = 1};
    if (direction == "<-") std::swap(fault.sources, fault.destinations);
    return direction == "<->" ? add_two_way_fault(cluster.network, fault)
                              : cluster.network.add_fault(fault);
  };
  const Task repair_frontends = cut_off_members(list_processes(cluster.frontends));
  simulation.run_for(sampler.sample_duration(max_stall_skew));
  const Task repair_nodes = cut_off_members(list_processes(cluster.nodes));
  repair_fault(simulation, fault_duration, [&] {
    repair_nodes();
    simulation.run_for(sampler.sample_duration(max_reconnection_skew));
    repair_frontends();
  });
  simulation.fleet.apply_change(make_set_draining({node}, false), [] {});
}

// The front end still reaches most nodes, so its own health check passes.
void separate_frontend_from_two_sites(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  cluster.trace.count_event("faults: front end links");
  const Processes frontend{&cluster.sampler.sample_element(cluster.frontends)};
  const std::size_t index = cluster.sampler.sample_integer(1, cluster.nodes.size() - 1);
  const Processes nodes{&cluster.nodes[index - 1], &cluster.nodes[index]};
  const AvailabilityMonitor availability(cluster, simulation.fleet);
  const EvictionMonitor evictions(cluster, {frontend, nodes});
  repair_fault(simulation, fault_duration, cut_links(cluster, frontend, nodes, Channel::datagram));
}

// The node's links lose 30% of the datagrams, or every large one, in one direction or both.
void degrade_node(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  cluster.trace.count_event("faults: degraded node");
  Process& node = sampler.sample_element(cluster.nodes);
  LinkFault fault{.sources = {node.get_address()},
                  .destinations = collect_other_addresses(cluster, {&node}),
                  .channel = Channel::datagram,
                  .loss_ratio = sampler.sample_value({0.3, 0.0})};
  if (fault.loss_ratio == 0) fault.max_payload_size = cluster.options.node.mtu - 100;
  if (sampler.sample_bool()) std::swap(fault.sources, fault.destinations);
  cluster.trace.print_event("fault: {} is degraded, loss_ratio={}", node.get_name(),
                            fault.loss_ratio);
  const EvictionMonitor evictions(cluster, {{&node}});
  const Task end_fault = sampler.sample_bool() ? add_two_way_fault(cluster.network, fault)
                                               : cluster.network.add_fault(fault);
  simulation.run_for(degraded_node_timeout);
  const AvailabilityMonitor availability(cluster, simulation.fleet);
  for (Duration time = degraded_node_timeout; time < fault_duration;
       time += AvailabilityMonitor::sample_interval) {
    if (!evictions.is_out_of_service(node)) {
      cluster.trace.report_violation("Eviction", "{} is in service after {:g} s of packet loss",
                                     node.get_name(), to_seconds(time));
    }
    simulation.run_for(AvailabilityMonitor::sample_interval);
  }
  repair_fault(simulation, 0s, end_fault);
}

}  // namespace

void inject_site_fault(Simulation& simulation) {
  simulation.cluster.sampler.sample_value({partition_sites, isolate_controllers_during_drain,
                                           separate_frontend_from_two_sites,
                                           degrade_node})(simulation);
}

}  // namespace ipsecgw::simulator
