// Tests of the simulator's own checks, and a few runs for the sanitizers. `make simulation-test`
// runs many more, and shows with mutants that the safety checks can fail.
#include "simulator/simulation.h"

#include <gmock/gmock.h>

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/scheduler/testing/admin_requests.h"
#include "shared/common/proto_conversion.h"
#include "simulator/availability_monitor.h"
#include "simulator/convergence.h"
#include "simulator/enumeration.h"
#include "simulator/faults.h"
#include "simulator/scale_run.h"
#include "simulator/seeded_run.h"

namespace ipsecgw::simulator {
namespace {

using testing::HasSubstr;

TEST(SeededRunTest, PassesAndDependsOnlyOnSeed) {
  std::vector<std::uint64_t> hashes;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    const RunResult result = run_seed(seed);
    EXPECT_EQ(result.violation, "") << "seed=" << seed;
    EXPECT_THAT(hashes, testing::Not(testing::Contains(result.trace_hash)));
    hashes.push_back(result.trace_hash);
  }
  EXPECT_EQ(run_seed(1).trace_hash, hashes[1]);
}

TEST(ScriptedRunTest, FaultChangesNoEarlierStep) {
  Script script{.rekey = Rekey{.initiator = Initiator::both}, .operation = Operation::move};
  const ProtocolSteps steps = run_script(script).steps;
  const std::vector<ScriptedFault> faults = list_faults(steps, FaultModel::participant_crash);
  script.fault = faults.at(faults.size() / 2);

  const ScriptResult run = run_script(script);

  EXPECT_EQ(run.result.violation, "");
  EXPECT_NE(run.steps, steps);
  EXPECT_EQ(ProtocolSteps(run.steps.begin(), run.steps.upper_bound(script.fault->time)),
            ProtocolSteps(steps.begin(), steps.upper_bound(script.fault->time)));
}

// The parameter is a seed, which decides the phases of statuses and probes.
using TwoDomainPoolTest = testing::TestWithParam<unsigned>;

TEST_P(TwoDomainPoolTest, OwnerIsNotEvictedWhenItsWitnessesDieWithTheStoreLeader) {
  Simulation simulation({.seed = GetParam(), .node_count = 1, .domain_count = 8});
  Cluster& cluster = simulation.cluster;
  simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  const Processes witnesses{&cluster.add_node("a", "rack"), &cluster.add_node("b", "rack")};
  simulation.run_for(1s + cluster.sampler.sample_duration(300ms));
  const OwnerId owner = cluster.nodes[0].get_program()->get_owner_id();
  const AvailabilityMonitor monitor(cluster, simulation.fleet);

  std::ignore = crash_processes(cluster, witnesses);
  const Task end_election = cluster.store.add_fault(
      {.clients = collect_addresses(list_processes(cluster.controllers)), .unknown_ratio = 1});
  simulation.run_for(650ms);
  end_election();
  simulation.run_for(3s);

  EXPECT_TRUE(cluster.store.get_state().is_owner_active(owner));
  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoDomainPoolTest, testing::Range(0U, 8U));

struct DomainLossTest : testing::Test {
  // Has one tunnel for each node, and returns the violation of P3, if any.
  static std::string crash_first_domain(const ClusterOptions& options,
                                        bool drains_last_node = false) {
    Simulation simulation(options);
    Cluster& cluster = simulation.cluster;
    simulation.run_for(3s);
    for (std::size_t index = 0; index < options.node_count; ++index)
      simulation.fleet.create_tunnel({});
    simulation.wait_for_convergence();
    if (drains_last_node) {
      simulation.fleet.apply_change(make_set_draining({cluster.nodes.back().get_name()}, true),
                                    [] {});
      simulation.run_for(2s);
    }
    EXPECT_EQ(cluster.trace.get_result().violation, "");
    const AvailabilityMonitor monitor(cluster, simulation.fleet);

    Processes targets;
    for (std::size_t index = 0; index < options.node_count; index += options.domain_count)
      targets.push_back(&cluster.nodes[index]);
    std::ignore = crash_processes(cluster, targets);
    simulation.run_for(4s);
    return cluster.trace.get_result().violation;
  }
};

TEST_F(DomainLossTest, PoolOfThreeDomainsKeepsItsChildSas) {
  for (const std::size_t node_count : {3, 4, 5, 6, 7}) {
    EXPECT_EQ(crash_first_domain({.node_count = node_count, .domain_count = 3}), "") << node_count;
  }
}

TEST_F(DomainLossTest, PoolOfTwoNodesKeepsItsChildSas) {
  EXPECT_EQ(crash_first_domain({.node_count = 2}), "");
}

TEST_F(DomainLossTest, PoolOfThreeNodesKeepsItsChildSasDuringADrain) {
  EXPECT_EQ(crash_first_domain({.node_count = 3}, /*drains_last_node=*/true), "");
}

TEST(ZoneTest, TunnelKeepsItsChildSaIfItsNodeDiesWithAnyOneWitness) {
  for (int witness_index = 0; witness_index < 3; ++witness_index) {
    Simulation simulation({.node_count = 6, .domain_count = 3, .has_zones = true});
    Cluster& cluster = simulation.cluster;
    simulation.fleet.create_tunnel({});
    simulation.wait_for_convergence();
    simulation.run_for(1s);
    const ClusterState& state = cluster.store.get_state();
    const proto::WorkerId worker = state.placements.get_entries().begin()->second.record.worker();
    const auto witnesses =
        state.nodes.find_record(to_owner_id(worker.owner()))->witness_set().witnesses();
    ASSERT_EQ(witnesses.size(), 3);
    const AvailabilityMonitor monitor(cluster, simulation.fleet);

    std::ignore = crash_processes(
        cluster,
        {cluster.find_node(worker), &cluster.get_process(witnesses.Get(witness_index).name())});
    simulation.run_for(4s);

    EXPECT_EQ(cluster.trace.get_result().violation, "") << "witness_index=" << witness_index;
  }
}

class SimulationTest : public testing::Test, public Simulation {
 public:
  static constexpr TunnelIndex tunnel_index = 1;

  SimulationTest() : Simulation({.node = {.ledger = {.checkpoint_delay = 1s}}}) {}

  TunnelId connect_tunnel(const TunnelOptions& options = {}) {
    const TunnelId id = fleet.create_tunnel(options);
    wait_for_convergence();
    return id;
  }

  std::string get_divergence() {
    const Expected<void> result = check_convergence(cluster, fleet);
    return result ? "" : result.error().message;
  }
};

TEST_F(SimulationTest, ReportsOutageOfThreeSeconds) {
  connect_tunnel();
  const AvailabilityMonitor monitor(cluster, fleet);

  std::ignore = pause_processes(cluster, list_processes(cluster.frontends));

  run_for(2500ms);
  EXPECT_EQ(cluster.trace.get_result().violation, "");
  run_for(500ms);
  EXPECT_THAT(cluster.trace.get_result().violation, HasSubstr("P3 violated"));
}

TEST_F(SimulationTest, RecoversFromCrashOfEveryProcessButReportsRenegotiation) {
  connect_tunnel();

  crash_processes(cluster, cluster.get_processes())();
  wait_for_convergence();
  EXPECT_EQ(cluster.trace.get_result().violation, "");

  const AvailabilityMonitor monitor(cluster, fleet);
  run_for(AvailabilityMonitor::sample_interval);
  EXPECT_THAT(cluster.trace.get_result().violation, HasSubstr("renegotiated"));
}

TEST_F(SimulationTest, HasNotConvergedWhileWitnessHoldsEntryOfDeletedTunnel) {
  fleet.delete_tunnel(connect_tunnel());

  run_for(500ms);
  EXPECT_THAT(get_divergence(), HasSubstr("has 1 ledger entries as a witness, expected 0"));
  run_for(1s);
  EXPECT_EQ(get_divergence(), "");
}

TEST_F(SimulationTest, SuccessorRekeysAlthoughPredecessorsClockWasAhead) {
  const auto restart_controllers = [this](Duration clock_offset) {
    for (Process& controller : cluster.controllers) controller.shift_wall_clock(clock_offset);
    crash_processes(cluster, list_processes(cluster.controllers))();
    run_for(2s);
  };
  restart_controllers(100h);
  connect_tunnel(
      {.profile = {.rekey_initiator = peer::RekeyInitiator::gateway, .lifetimes = {.child = 2s}}});

  restart_controllers(-100h);
  run_for(1s);

  EXPECT_EQ(fleet.get_findings().rekey_count, 1);
}

TEST_F(SimulationTest, SystemClocksOfControllersDoNotChangeALifetime) {
  const TimePoint start_time = cluster.loop.get_time();
  connect_tunnel(
      {.profile = {.rekey_initiator = peer::RekeyInitiator::gateway, .lifetimes = {.child = 30s}}});
  run_for(3s);
  Duration clock_offset = 100h;
  for (Process& controller : cluster.controllers) {
    controller.shift_wall_clock(clock_offset);
    clock_offset *= -2;
    crash_processes(cluster, {&controller})();
    run_for(3s);
  }

  run_for(start_time + 26s - cluster.loop.get_time());
  EXPECT_EQ(fleet.get_findings().rekey_count, 0);
  run_for(6s);
  EXPECT_EQ(fleet.get_findings().rekey_count, 1);
}

TEST_F(SimulationTest, TunnelSurvivesTakeoverAfterHundredsOfUnstoredLivenessChecks) {
  const TunnelId id = connect_tunnel({.profile = {.liveness_interval = 1ms}});
  const AvailabilityMonitor monitor(cluster, fleet);
  const auto& sessions = cluster.store.get_state().sessions;
  const Revision stored_revision = sessions.find_entry(tunnel_index)->mod_revision;
  ike::MessageId answered_id = 0;
  cluster.network.add_message_observer(
      [&](const Member& sender, const Member& /*recipient*/, const proto::ControlMessage& message) {
        if (sender.role != Role::controller || !message.has_ike_datagram()) return;
        answered_id = ike::parse_header(as_byte_span(message.ike_datagram().payload()))->message_id;
      });
  run_for(1500ms);
  ASSERT_GT(answered_id, 500);
  ASSERT_EQ(sessions.find_entry(tunnel_index)->mod_revision, stored_revision);

  const Task restart_controller =
      crash_processes(cluster, {cluster.find_shard_holder(get_shard_index(tunnel_index))});
  fleet.apply_command(id, &peer::SimulatedTunnel::rekey_child_sa);
  run_for(1500ms);

  EXPECT_EQ(fleet.get_findings().rekey_count, 1);
  restart_controller();
  EXPECT_EQ(finish_run().violation, "");
}

TEST(ScaleRunTest, MeasuresEachFailoverStepAndEachRekeyThatOverlapsAMove) {
  std::map<std::string, PhaseCost> costs;
  RunResult result = run_at_scale({.node_count = ScaleOptions::min_node_count, .tunnel_count = 100},
                                  [&](const PhaseCost& cost) { costs[cost.name] = cost; });

  ASSERT_EQ(result.violation, "");
  EXPECT_TRUE(costs.at("idle").failover_steps.empty());
  const auto& steps = costs.at("node crash").failover_steps;
  EXPECT_EQ(steps.at("evicted"), steps.at("acquired"));
  EXPECT_LT(steps.at("evicted"), steps.at("sealed"));
  EXPECT_LT(steps.at("sealed"), steps.at("activated"));
  EXPECT_LT(steps.at("activated"), steps.at("reassigned"));
  EXPECT_LE(steps.at("evicted"), steps.at("rewitnessed"));
  EXPECT_GT(result.event_counts["rekeys"], 0);
  EXPECT_EQ(result.event_counts["rekeys during moves"], result.event_counts["rekeys"]);
}

}  // namespace
}  // namespace ipsecgw::simulator
