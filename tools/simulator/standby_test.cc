#include <gtest/gtest.h>

#include "control_plane/scheduler/testing/admin_requests.h"
#include "control_plane/shard/session_committer.h"
#include "shared/common/proto_conversion.h"
#include "simulator/availability_monitor.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

class StandbyTest : public testing::Test, public Simulation {
 public:
  StandbyTest() : Simulation({.node_count = 6, .domain_count = 6}) {}

  void connect_tunnels(std::size_t count) {
    while (count-- > 0) fleet.create_tunnel({.packets_per_second = {50, 50}});
    wait_for_convergence();
    run_for(2s);  // The controllers divide their leases.
    cluster.network.add_message_observer(
        [this](const Member& /*sender*/, const Member& /*recipient*/, const auto& message) {
          steering_target_count +=
              message.steer_command().targets_size() + message.steering_update().tunnels_size();
          for (const proto::AcquireCommand& command : message.tunnel_commands().acquires()) {
            if (command.has_sa_set()) ++keyed_acquire_count;
          }
          for (const proto::TunnelStatus& status : message.tunnel_statuses().statuses()) {
            if (status.is_takeover() && status.phase() == proto::TUNNEL_PHASE_ACTIVE) {
              ++activation_count;
            }
          }
        });
    cluster.store.add_commit_observer([this](const auto& /*writer*/, const auto& transaction) {
      for (const StoreWrite& write : transaction.writes) {
        if (write.key.starts_with(state.placements.get_prefix())) ++placement_write_count;
      }
    });
  }

  const proto::PlacementRecord& get_placement() { return *state.placements.find_record(1); }

  void crash_node(const proto::WorkerId& worker) {
    Process& node = *cluster.find_node(worker);
    control_network.close_connections(node.get_name());
    node.crash_process();
  }

  void expect_traffic_within(Duration timeout) {
    const TimePoint start_time = cluster.loop.get_time();
    run_for(timeout);
    for (const TunnelId id : fleet.get_open_tunnels()) {
      EXPECT_TRUE(fleet.has_delivered_since(id, start_time)) << "id=" << id;
    }
  }

  const ClusterState& state = cluster.store.get_state();
  MemoryNetwork& control_network = cluster.network.get_control_network();
  int steering_target_count = 0;
  int keyed_acquire_count = 0;
  int activation_count = 0;
  int placement_write_count = 0;
};

TEST_F(StandbyTest, OutageOfACrashHasNoWriteSteeringUpdateOrKeyPerTunnel) {
  connect_tunnels(18);

  crash_node(get_placement().worker());

  expect_traffic_within(50ms);
  EXPECT_GT(activation_count, 1);
  EXPECT_EQ(placement_write_count, 0);
  EXPECT_EQ(steering_target_count, 0);
  EXPECT_EQ(keyed_acquire_count, 0);
}

TEST_F(StandbyTest, StandbyWithAnOldCopyGetsTheKeysAtOnce) {
  connect_tunnels(1);
  control_network.set_message_rewriter([](proto::ControlMessage& message) {
    if (message.has_tunnel_commands()) message.mutable_tunnel_commands()->clear_standbys();
  });
  fleet.apply_command(0, &peer::SimulatedTunnel::rekey_child_sa);
  run_for(1s + 2 * SessionCommitter::copy_timeout);
  keyed_acquire_count = 0;

  crash_node(get_placement().worker());

  expect_traffic_within(50ms);
  EXPECT_GT(keyed_acquire_count, 0);
  EXPECT_EQ(placement_write_count, 0);
}

TEST_F(StandbyTest, TunnelSurvivesTheCrashOfItsOwnerAndItsStandby) {
  connect_tunnels(1);
  const AvailabilityMonitor monitor(cluster, fleet);

  crash_node(get_placement().standby());
  crash_node(get_placement().worker());

  expect_traffic_within(500ms);
  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

TEST_F(StandbyTest, TunnelIsRekeyedWithinThreeSecondsIfItsOwnerDiesWithTwoWitnesses) {
  connect_tunnels(1);
  const proto::PlacementRecord placement = get_placement();
  const proto::NodeRecord owner = *state.nodes.find_record(to_owner_id(placement.worker().owner()));
  run_for(5s);  // Until then, a new controller excuses every silence.

  int crash_count = 0;
  for (const proto::Witness& witness : owner.witness_set().witnesses()) {
    Process& process = cluster.get_process(witness.name());
    if (&process != cluster.find_node(placement.standby()) && crash_count++ < 2) {
      process.crash_process();
    }
  }
  cluster.find_node(placement.worker())->crash_process();
  run_for(100ms);

  expect_traffic_within(2900ms);
  EXPECT_NE(get_placement().lineage(), placement.lineage());
}

TEST_F(StandbyTest, TakeoverKeepsItsSasIfTheLedgerIsLostBeforeTheControllersReturn) {
  connect_tunnels(1);
  run_for(5s);
  const proto::PlacementRecord placement = get_placement();
  const proto::NodeRecord owner = *state.nodes.find_record(to_owner_id(placement.worker().owner()));
  for (Process& controller : cluster.controllers) controller.crash_process();
  crash_node(placement.worker());
  run_for(100ms);
  expect_traffic_within(1s);
  int crash_count = 0;
  for (const proto::Witness& witness : owner.witness_set().witnesses()) {
    Process& process = cluster.get_process(witness.name());
    if (&process == cluster.find_node(placement.standby()) || crash_count++ >= 2) continue;
    process.crash_process();
    run_for(3s);
    process.start_process();
  }

  for (Process& controller : cluster.controllers) controller.start_process();
  run_for(8s);

  EXPECT_EQ(get_placement().lineage(), placement.lineage());
  EXPECT_EQ(fleet.get_findings().renegotiations.count, 0U);
  expect_traffic_within(100ms);
}

// The survivors cannot tell that from a partition, whose other side might decide too.
TEST_F(StandbyTest, KnownIssueLossOfHalfTheNodesNeedsAScheduler) {
  connect_tunnels(1);
  const proto::PlacementRecord placement = get_placement();
  const proto::NodeRecord owner = *state.nodes.find_record(to_owner_id(placement.worker().owner()));
  const proto::NodeRecord standby =
      *state.nodes.find_record(to_owner_id(placement.standby().owner()));
  for (Process& controller : cluster.controllers) controller.crash_process();
  // The survivors are the standby and two of the owner's witnesses.
  std::set<std::string> survivors{standby.node().name()};
  for (const proto::Witness& witness : owner.witness_set().witnesses()) {
    if (survivors.size() < 3) survivors.insert(witness.name());
  }
  for (Process& node : cluster.nodes) {
    if (!survivors.contains(node.get_name())) node.crash_process();
  }

  run_for(3s);

  const Forwarder& forwarder = cluster.frontends.front().get_program()->get_forwarder();
  ASSERT_TRUE(forwarder.get_table().list_unconfirmed_failures().empty()) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: no front end has declared the owner failed";
}

TEST_F(StandbyTest, NodeThatReceivesNothingFailsOverWithoutControllers) {
  connect_tunnels(1);
  Process& node = *cluster.find_node(get_placement().worker());
  const LinkFault fault{.sources = collect_other_addresses(cluster, {&node}),
                        .destinations = {node.get_address()},
                        .channel = Channel::datagram,
                        .loss_ratio = 1};
  for (Process& controller : cluster.controllers) controller.crash_process();
  const Task end_fault = cluster.network.add_fault(fault);
  run_for(2s);

  expect_traffic_within(1s);
  end_fault();
}

// The former standby has missed its wipe and wins the claim. Only a controller can tell the present
// one, to which the front ends steer, to ask for the counters.
TEST_F(StandbyTest, KnownIssueRevokedCopyThatWinsTheClaimNeedsAController) {
  connect_tunnels(1);
  control_network.set_message_rewriter([](proto::ControlMessage& message) {
    if (message.tunnel_commands().standbys_size() == 1 &&
        !message.tunnel_commands().standbys(0).has_sa_set()) {
      message.mutable_tunnel_commands()->clear_standbys();
    }
  });
  const Process* former_standby = cluster.find_node(get_placement().standby());
  fleet.apply_change(make_set_draining({former_standby->get_name()}, true), [] {});
  run_for(5s);
  Process* standby = cluster.find_node(get_placement().standby());
  ASSERT_NE(standby, former_standby);
  for (Process& controller : cluster.controllers) controller.crash_process();

  const Task end_fault = add_two_way_fault(
      cluster.network, {.sources = {standby->get_address()},
                        .destinations = collect_addresses(list_processes(cluster.nodes)),
                        .release_time = cluster.loop.get_time() + 1500ms});
  crash_node(get_placement().worker());
  run_for(2s);
  end_fault();
  const TimePoint start_time = cluster.loop.get_time();
  run_for(3s);

  const NodeProcess& winner =
      *std::ranges::find(cluster.nodes, former_standby->get_name(), &Process::get_name);
  ASSERT_EQ(winner.get_program()->get_counters(0).ledger_entry_count, 1U);
  ASSERT_FALSE(fleet.has_delivered_since(0, start_time)) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: the tunnel has not failed over";
}

TEST_F(StandbyTest, DeletedTunnelIsNotActivated) {
  connect_tunnels(1);
  control_network.set_message_rewriter([](proto::ControlMessage& message) {
    if (message.has_tunnel_statuses()) message.mutable_tunnel_statuses()->clear_statuses();
  });
  fleet.delete_tunnel(0);
  run_for(100ms);

  crash_node(get_placement().worker());
  run_for(100ms);

  const OwnerId owner = to_owner_id(get_placement().worker().owner());
  EXPECT_EQ(state.nodes.find_record(owner)->state(), proto::OWNER_STATE_SEALED);
  EXPECT_EQ(activation_count, 0);
}

TEST_F(StandbyTest, ClosedConnectionOfARunningNodeEvictsNobody) {
  connect_tunnels(1);
  const proto::WorkerId worker = get_placement().worker();

  control_network.close_connections(cluster.find_node(worker)->get_name());
  run_for(1s);

  EXPECT_TRUE(state.is_owner_active(to_owner_id(worker.owner())));
}

}  // namespace
}  // namespace ipsecgw::simulator
