#include <gtest/gtest.h>

#include "simulator/convergence.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

// One front end gets the command of a controller that fails before any other hears of its epoch.
// The command's worker is alive and has no tenure, so no node reports a difference.
TEST(SteeringConvergenceTest, FrontendLeavesATargetThatNoControllerKnows) {
  Simulation simulation({});
  Cluster& cluster = simulation.cluster;
  simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  const ClusterState& state = cluster.store.get_state();
  const proto::PlacementRecord placement = *state.placements.find_record(1);
  proto::ControlMessage command;
  proto::TunnelTarget& target = *command.mutable_steer_command()->add_targets();
  target.set_tunnel_index(1);
  target.set_tunnel_uid(state.tunnels.find_record(1)->uid());
  target.set_epoch(placement.epoch() + 2);
  *target.mutable_worker() = placement.standby();
  MemoryNetwork& network = cluster.network.get_control_network();
  network.set_message_rewriter([&](proto::ControlMessage& message) {
    if (message.has_steer_acknowledgement()) message.mutable_steer_acknowledgement()->Clear();
    if (message.has_steering_update() && command.has_steer_command()) {
      message = std::exchange(command, {});
    }
  });
  simulation.run_for(1s);
  network.set_message_rewriter(nullptr);
  ASSERT_FALSE(check_convergence(cluster, simulation.fleet));

  simulation.run_for(5s);

  EXPECT_GE(state.placements.find_record(1)->epoch(), placement.epoch() + 2);
  EXPECT_EQ(simulation.finish_run().violation, "");
}

}  // namespace
}  // namespace ipsecgw::simulator
