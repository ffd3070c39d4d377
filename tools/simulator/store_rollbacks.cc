#include "simulator/store_rollbacks.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "simulator/fault_injector.h"
#include "simulator/workload.h"

namespace ipsecgw::simulator {
namespace {

// Collects states of the store that directly follow a step of a handshake, rekey, move or failover.
class SnapshotCollector {
 public:
  explicit SnapshotCollector(Cluster& cluster) : snapshots_{cluster.store.get_snapshot()} {
    const auto add_snapshot = [this, &cluster](const auto&... /*change*/) {
      if (cluster.sampler.sample_bool(0.3)) snapshots_.push_back(cluster.store.get_snapshot());
    };
    const ClusterState& state = cluster.store.get_state();
    subscriptions_ = {state.sessions.add_listener(add_snapshot),
                      state.placements.add_listener(add_snapshot),
                      state.nodes.add_listener(add_snapshot)};
  }

  [[nodiscard]] const std::vector<StoreUpdate>& get_snapshots() const { return snapshots_; }

 private:
  std::vector<StoreUpdate> snapshots_;
  std::vector<Subscription> subscriptions_;
};

Processes sample_restarted_processes(Cluster& cluster) {
  const Processes& all = cluster.get_processes();
  // A front end of the lost history ignores the epochs of the new one, and so hides its defects.
  Processes all_but_nodes = list_processes(cluster.controllers);
  for (Process& frontend : cluster.frontends) all_but_nodes.push_back(&frontend);
  Processes all_but_some_nodes = all_but_nodes;
  all_but_some_nodes.push_back(&cluster.sampler.sample_element(cluster.nodes));
  return cluster.sampler.sample_value<Processes>({all,
                                                  {},
                                                  cluster.sampler.sample_subset(all),
                                                  all_but_nodes,
                                                  all_but_some_nodes,
                                                  all_but_some_nodes});
}

// Old IKE responses complete the exchanges that the restored state awaits.
void run_with_replays(Simulation& simulation, Duration duration) {
  constexpr Duration replay_interval = 500ms;
  for (; duration > 0s; duration -= replay_interval) {
    simulation.run_for(replay_interval);
    simulation.replayer.replay_ike_messages();
    simulation.replayer.replay_esp_packets();
  }
}

void undrain_nodes(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  for (const NodeProcess& node : cluster.nodes) {
    if (cluster.store.get_state().is_node_draining(node.get_name())) {
      cluster.submit_request(make_set_draining({node.get_name()}, false),
                             [](const auto& /*outcome*/) {});
    }
  }
}

}  // namespace

void inject_store_rollbacks(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  simulation.fleet.allow_unknown_keys();
  Workload workload(simulation, Workload::Kind::fixed_tunnels);
  simulation.wait_until([&]() -> Expected<void> {
    if (simulation.fleet.get_pending_change_count() == 0) return {};
    return make_error(ErrorCode::unavailable, "the first tunnels are not created");
  });
  {
    const SnapshotCollector collector(cluster);
    std::optional<FaultInjector> injector;
    if (sampler.sample_bool(0.7)) injector.emplace(cluster);
    for (std::size_t count = sampler.sample_integer(1, 3); count > 0; --count) {
      simulation.run_for(sampler.sample_log_uniform(500ms, 3s));
      if (sampler.sample_bool(0.3)) injector.reset();
      const StoreUpdate snapshot = sampler.sample_element(collector.get_snapshots());
      const Task restart_controllers =
          roll_back_store(cluster, snapshot, sample_restarted_processes(cluster));
      simulation.run_for(sampler.sample_duration(500ms));
      restart_controllers();
      run_with_replays(simulation, sampler.sample_log_uniform(1s, 4s));
    }
  }
  crash_processes(cluster, cluster.get_processes())();
  workload.finish_operations();
  undrain_nodes(simulation);
  // Otherwise a peer needs minutes to give up an IKE SA whose message IDs the store has lost.
  if (sampler.sample_bool(0.2)) return;
  for (const TunnelId id : simulation.fleet.get_open_tunnels()) {
    simulation.fleet.apply_command(id, &peer::SimulatedTunnel::restart_peer);
  }
}

}  // namespace ipsecgw::simulator
