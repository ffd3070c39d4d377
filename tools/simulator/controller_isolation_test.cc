#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "shared/common/proto_conversion.h"
#include "simulator/eviction_monitor.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

// Front ends hash the initiator's SPI, so some of the tunnels would use each controller.
TEST(ControllerIsolationTest, RekeysAvoidControllerThatReachesNoLeaseHolder) {
  constexpr std::size_t tunnel_count = 12;
  Simulation simulation({});
  Cluster& cluster = simulation.cluster;
  for (std::size_t index = 0; index < tunnel_count; ++index) simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  Processes others = list_processes(cluster.controllers);
  const Processes isolated{others.back()};
  others.pop_back();

  const Task end_fault =
      add_two_way_fault(cluster.network, {.sources = collect_addresses(isolated),
                                          .destinations = collect_addresses(others),
                                          .loss_ratio = 1});
  simulation.run_for(3s);
  for (const TunnelId id : simulation.fleet.get_open_tunnels()) {
    simulation.fleet.apply_command(id, &peer::SimulatedTunnel::rekey_child_sa);
  }
  simulation.run_for(1s);

  EXPECT_EQ(simulation.fleet.get_findings().rekey_count, tunnel_count);
  end_fault();
  EXPECT_EQ(simulation.finish_run().violation, "");
}

TEST(ControllerIsolationTest, KnownIssueNodeThatRestartsWithoutTheStoreIsSteeredTo) {
  Simulation simulation({.node_count = 6, .domain_count = 6});
  Cluster& cluster = simulation.cluster;
  simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  std::ignore =
      cluster.store.add_fault({.clients = collect_addresses(list_processes(cluster.controllers)),
                               .unknown_ratio = 1,
                               .is_watch_stalled = true});
  bool has_new_owner = false;
  cluster.network.add_message_observer([&](auto& /*sender*/, auto& /*recipient*/, auto& message) {
    for (const proto::SteeringNode& node : message.steering_update().nodes()) {
      has_new_owner |= !cluster.store.get_state().nodes.find_entry(to_owner_id(node.owner()));
    }
  });

  crash_processes(cluster, {&cluster.nodes.front()})();
  simulation.run_for(10s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_new_owner), "has_new_owner");
}

// To the members, this looks like an outage of the controllers, during which they must forward.
TEST(ControllerIsolationTest, KnownIssueMembersThatAreCutOffForwardADeletedTunnel) {
  Simulation simulation({});
  Cluster& cluster = simulation.cluster;
  const TunnelId id = simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  const Processes controllers = list_processes(cluster.controllers);
  std::ignore = add_two_way_fault(cluster.network,
                                  {.sources = collect_addresses(controllers),
                                   .destinations = collect_other_addresses(cluster, controllers),
                                   .loss_ratio = 1});

  simulation.fleet.delete_tunnel(id);
  simulation.run_for(5s);

  const proto::TunnelRecord* tunnel = cluster.store.get_state().tunnels.find_record(1);
  ASSERT_TRUE(tunnel == nullptr || tunnel->is_deleted());
  const SteeringTable& table = cluster.frontends.front().get_program()->get_forwarder().get_table();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(table.get_tunnel_count(), 0U), "get_tunnel_count");
}

TEST(ControllerIsolationTest, RestartedFrontendsTakeNoTableFromTheLastControllerIfItIsOutdated) {
  Simulation simulation({});
  Cluster& cluster = simulation.cluster;
  TunnelFleet& fleet = simulation.fleet;
  const TunnelId deleted_id = fleet.create_tunnel({});
  fleet.create_tunnel({});
  fleet.create_tunnel({});
  simulation.wait_for_convergence();
  ControllerProcess& outdated = cluster.controllers.back();
  const auto stop_store = [&](const Processes& clients) {
    std::ignore = cluster.store.add_fault(
        {.clients = collect_addresses(clients), .unknown_ratio = 1, .is_watch_stalled = true});
  };
  stop_store({&outdated});
  outdated.pause_process();
  simulation.run_for(2s);
  fleet.delete_tunnel(deleted_id);
  const TunnelId created_id = fleet.create_tunnel({});
  fleet.create_tunnel({});
  simulation.wait_until([&]() -> Expected<void> {
    if (fleet.get_pending_change_count() == 0 && fleet.is_acknowledged(created_id)) return {};
    return make_error(ErrorCode::unavailable, "the changes are unfinished");
  });
  simulation.run_for(1s);
  for (Process& controller : cluster.controllers) {
    if (&controller != &outdated) controller.crash_process();
  }
  outdated.resume_process();
  simulation.run_for(3s);

  for (FrontendProcess& frontend : cluster.frontends) {
    crash_processes(cluster, {&frontend})();
    simulation.run_for(4s);
    EXPECT_EQ(frontend.get_program()->get_forwarder().get_table().get_tunnel_count(), 4U);
  }

  const TimePoint start_time = cluster.loop.get_time();
  simulation.run_for(1s);
  EXPECT_TRUE(fleet.has_delivered_since(created_id, start_time));
  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

// As after the addition of a controller, until the nodes and front ends restart.
TEST(ControllerIsolationTest, ControllerToWhichNoMemberConnectsHearsThemAndEvictsADeadOne) {
  Simulation simulation({.controller_count = 2, .node_count = 6});
  Cluster& cluster = simulation.cluster;
  ControllerProcess& original = cluster.controllers.front();
  ControllerProcess& added = cluster.controllers.back();
  added.crash_process();
  Processes members = list_processes(cluster.nodes);
  for (Process& frontend : cluster.frontends) members.push_back(&frontend);
  const Task end_fault =
      add_two_way_fault(cluster.network, {.sources = {added.get_address()},
                                          .destinations = collect_addresses(members),
                                          .loss_ratio = 1});
  simulation.run_for(3s);

  added.start_process();
  simulation.run_for(8s);
  const ClusterState& state = cluster.store.get_state();
  ASSERT_EQ(state.nodes.get_entries().size(), 6U);
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    EXPECT_TRUE(added.get_program()->get_controller()->get_admin_client().get_liveness().is_live(
        get_incarnation(entry.record)));
  }

  Process& node = cluster.nodes.front();
  const EvictionMonitor evictions(cluster, {{&node}});
  original.crash_process();
  simulation.run_for(3s);
  original.start_process();
  simulation.run_for(10s);
  ASSERT_EQ(cluster.find_scheduler(), &added);
  node.crash_process();
  simulation.run_for(1s);

  EXPECT_TRUE(evictions.is_evicted(node));
  EXPECT_EQ(cluster.trace.get_result().violation, "");
  end_fault();
}

}  // namespace
}  // namespace ipsecgw::simulator
