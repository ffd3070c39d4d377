#include "simulator/takeover_runs.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"
#include "simulator/availability_monitor.h"
#include "simulator/faults.h"

namespace ipsecgw::simulator {
namespace {

// The goal for an outage without controllers.
constexpr Duration max_takeover_time = 1s;

std::vector<OwnerId> list_failed_owners(const Cluster& cluster) {
  std::vector<OwnerId> owners;
  for (const FrontendProcess& frontend : cluster.frontends) {
    std::ranges::copy(
        frontend.get_program()->get_forwarder().get_table().list_unconfirmed_failures(),
        std::back_inserter(owners));
  }
  return owners;
}

void expect_traffic_within(Simulation& simulation, Duration timeout) {
  const TimePoint start_time = simulation.cluster.loop.get_time();
  simulation.run_for(timeout);
  for (const TunnelId id : simulation.fleet.get_open_tunnels()) {
    if (simulation.fleet.has_delivered_since(id, start_time)) continue;
    simulation.cluster.trace.report_violation("P3", "tunnel t{} has not resumed within {:g} s", id,
                                              to_seconds(timeout));
  }
}

void fail_node_without_controllers(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  cluster.trace.count_event("faults: node without controllers");
  const AvailabilityMonitor monitor(cluster, simulation.fleet);
  const Task start_controllers = crash_processes(cluster, list_processes(cluster.controllers));
  simulation.run_for(sampler.sample_duration(1s));
  const Task end_fault =
      sampler.sample_value({crash_processes, pause_processes, isolate_processes})(
          cluster, {&sampler.sample_element(cluster.nodes)});
  simulation.run_for(100ms);  // Packets that were in flight have arrived.
  expect_traffic_within(simulation, max_takeover_time - 100ms);
  const bool returns_first = sampler.sample_bool();
  (returns_first ? end_fault : start_controllers)();
  simulation.run_for(sampler.sample_duration(2s));
  (returns_first ? start_controllers : end_fault)();
  simulation.wait_for_convergence();
}

void restart_frontends_without_controllers(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  cluster.trace.count_event("faults: front ends without controllers");
  const AvailabilityMonitor monitor(cluster, simulation.fleet);
  const Task start_controllers = crash_processes(cluster, list_processes(cluster.controllers));
  Task start_node;
  for (Process& frontend : cluster.frontends) {
    crash_processes(cluster, {&frontend})();
    simulation.run_for(4s);
    if (start_node) continue;
    start_node = crash_processes(cluster, {&sampler.sample_element(cluster.nodes)});
    simulation.run_for(sampler.sample_duration(2s) + max_takeover_time);
  }
  expect_traffic_within(simulation, max_takeover_time);
  start_controllers();
  simulation.run_for(sampler.sample_duration(2s));
  start_node();
  simulation.wait_for_convergence();
}

// Two sides that do not reach each other. The other processes reach both.
struct Partition {
  [[nodiscard]] bool is_reachable(const Process* first, const Process* second) const {
    const auto is_cut = [&](const Process* left, const Process* right) {
      return std::ranges::count(sides[0], left) != 0 && std::ranges::count(sides[1], right) != 0;
    };
    return !is_cut(first, second) && !is_cut(second, first);
  }

  std::array<Processes, 2> sides;
};

// Returns the rule that forbids the failure of record, or an empty string.
std::string_view find_broken_rule(Cluster& cluster, const Partition& partition,
                                  const proto::NodeRecord& record) {
  const Process* owner = &cluster.get_process(record.node().name());
  Processes hearing_witnesses;
  for (const proto::Witness& witness : record.witness_set().witnesses()) {
    Process* process = &cluster.get_process(witness.name());
    if (partition.is_reachable(owner, process)) hearing_witnesses.push_back(process);
  }
  if (hearing_witnesses.size() >= get_write_quorum(record.witness_set().witnesses_size())) {
    return "it has a write quorum";
  }
  const auto may_decide = [&](const Process& frontend) {
    const auto reaches = [&](const Process* node) {
      return partition.is_reachable(&frontend, node);
    };
    const Processes nodes = list_processes(cluster.nodes);
    return 2 * std::ranges::count_if(nodes, reaches) > std::ssize(nodes) && !reaches(owner) &&
           std::ranges::none_of(hearing_witnesses, reaches);
  };
  return std::ranges::any_of(cluster.frontends, may_decide)
             ? ""
             : "each front end with a majority reaches it, or a witness that hears it";
}

void partition_without_controllers(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  cluster.trace.count_event("faults: partition without controllers");
  const Task start_controllers = crash_processes(cluster, list_processes(cluster.controllers));
  Partition partition;
  for (const Processes& role : {list_processes(cluster.frontends), list_processes(cluster.nodes)}) {
    const double bridge_ratio = role.front() == &cluster.nodes.front()
                                    ? sampler.sample_value({0.0, 0.0, 0.3})
                                    : sampler.sample_value({0.0, 0.0, 1.0});
    for (Process* process : role) {
      if (sampler.sample_bool(bridge_ratio)) continue;
      partition.sides.at(sampler.sample_integer(0, 1)).push_back(process);
    }
  }
  cluster.trace.print_event("fault: links {} <-> {}", format_names(partition.sides[0]),
                            format_names(partition.sides[1]));
  const Task end_fault =
      add_two_way_fault(cluster.network, {.sources = collect_addresses(partition.sides[0]),
                                          .destinations = collect_addresses(partition.sides[1]),
                                          .loss_ratio = 1});
  // The first failure changes the majorities, so only that one is checked.
  const TimePoint end_time = cluster.loop.get_time() + 3s;
  while (list_failed_owners(cluster).empty() && cluster.loop.get_time() < end_time &&
         !cluster.trace.has_violation()) {
    simulation.run_for(5ms);
  }
  for (const OwnerId& owner : list_failed_owners(cluster)) {
    const proto::NodeRecord& record = *cluster.store.get_state().nodes.find_record(owner);
    const std::string_view rule = find_broken_rule(cluster, partition, record);
    if (rule.empty()) continue;
    cluster.trace.report_violation("Eviction", "{} is failed, but {}", record.node().name(), rule);
  }
  simulation.run_for(sampler.sample_duration(1s));
  end_fault();
  start_controllers();
}

void cut_all_links_without_controllers(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  cluster.trace.count_event("faults: all links without controllers");
  const Task start_controllers = crash_processes(cluster, list_processes(cluster.controllers));
  const Duration duration = 1s + sampler.sample_duration(2s);
  for (Process& node : cluster.nodes) {
    cluster.loop.post_delayed_task(duration + sampler.sample_duration(500ms),
                                   isolate_processes(cluster, {&node}));
  }
  simulation.run_for(duration + 2s);
  for (const OwnerId& owner : list_failed_owners(cluster)) {
    cluster.trace.report_violation("Eviction", "owner {} is failed while the links return",
                                   owner.to_string());
  }
  expect_traffic_within(simulation, max_takeover_time);
  start_controllers();
}

void fail_node_with_revoked_copies(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  cluster.trace.count_event("faults: node with revoked copies");
  const AvailabilityMonitor monitor(cluster, simulation.fleet);
  MemoryNetwork& network = cluster.network.get_control_network();
  network.set_message_rewriter([](proto::ControlMessage& message) {
    if (!message.has_tunnel_commands()) return;
    auto& copies = *message.mutable_tunnel_commands()->mutable_standbys();
    copies.erase(std::remove_if(copies.begin(), copies.end(),
                                [](const auto& copy) { return !copy.has_sa_set(); }),
                 copies.end());
  });
  const proto::PlacementRecord placement =
      cluster.store.get_state().placements.get_entries().begin()->second.record;
  // A draining node is replaced as a standby.
  const std::string former_standby = cluster.find_node(placement.standby())->get_name();
  simulation.fleet.apply_change(make_set_draining({former_standby}, true), [] {});
  simulation.run_for(2s);
  const Task start_node = crash_processes(cluster, {cluster.find_node(placement.worker())});
  simulation.run_for(100ms);
  expect_traffic_within(simulation, max_takeover_time);
  network.set_message_rewriter([](proto::ControlMessage& /*message*/) {});
  simulation.fleet.apply_change(make_set_draining({former_standby}, false), [] {});
  start_node();
  simulation.wait_for_convergence();
}

}  // namespace

RunResult run_with_takeover(ClusterOptions options) {
  Sampler sampler(options.seed);
  options.node_count = sampler.sample_integer(5, 9);
  options.frontend_count = sampler.sample_integer(2, 3);
  Simulation simulation(options);
  for (std::size_t count = 0; count < options.node_count; ++count) {
    simulation.fleet.create_tunnel({.packets_per_second = {20, 20}});
  }
  simulation.wait_for_convergence();
  // The witness sets and the standbys settle.
  simulation.run_for(4s + sampler.sample_duration(1s));
  sampler.sample_value({fail_node_without_controllers, restart_frontends_without_controllers,
                        partition_without_controllers, partition_without_controllers,
                        cut_all_links_without_controllers,
                        fail_node_with_revoked_copies})(simulation);
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
