// Links on the internal network lose datagrams.
#include <gtest/gtest.h>

#include "simulator/availability_monitor.h"
#include "simulator/eviction_monitor.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

constexpr int seed_count = 6;

void create_tunnels(Simulation& simulation) {
  for (int count = 0; count < 4; ++count) simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  simulation.run_for(1s + simulation.cluster.sampler.sample_duration(2400ms));
}

LinkFault make_output_fault(Cluster& cluster, Process& process, double loss_ratio) {
  return {.sources = {process.get_address()},
          .destinations = collect_other_addresses(cluster, {&process}),
          .channel = Channel::datagram,
          .loss_ratio = loss_ratio};
}

// The datagrams from nodes to the front ends are lost with loss_ratio.
LinkFault make_frontend_link_fault(const Cluster& cluster, const Processes& nodes,
                                   double loss_ratio) {
  LinkFault fault{.channel = Channel::datagram, .loss_ratio = loss_ratio};
  for (const Process* node : nodes) fault.sources.insert(fault.sources.end(), node->get_address());
  for (const Process& frontend : cluster.frontends) {
    fault.destinations.insert(fault.destinations.end(), frontend.get_address());
  }
  return fault;
}

// process loses 30% in one direction. Datagrams that are sent together are lost together.
// Returns whether process is out of service within 5 s, and expects no other eviction.
bool run_with_lossy_link(Simulation& simulation, Process& process, bool loses_input) {
  Cluster& cluster = simulation.cluster;
  create_tunnels(simulation);
  LinkFault fault = make_output_fault(cluster, process, 1);
  if (loses_input) std::swap(fault.sources, fault.destinations);
  const EvictionMonitor evictions(cluster, {{&process}});

  for (Duration time{}; time < 5s; time += 1ms) {
    const Task end_fault =
        cluster.sampler.sample_integer(0, 9) < 3 ? cluster.network.add_fault(fault) : [] {};
    simulation.run_for(1ms);
    end_fault();
  }

  EXPECT_EQ(cluster.trace.get_result().violation, "");
  return evictions.is_out_of_service(process);
}

void expect_sole_removal(Simulation& simulation, Process& process, bool loses_input) {
  EXPECT_TRUE(run_with_lossy_link(simulation, process, loses_input));
}

// The same for a node, while the other nodes' links lose 6%.
bool run_with_background_loss(std::uint64_t seed) {
  Simulation simulation({.seed = seed});
  Cluster& cluster = simulation.cluster;
  const Task end_fault = cluster.network.add_fault(make_frontend_link_fault(
      cluster, {&cluster.nodes[1], &cluster.nodes[2], &cluster.nodes[3]}, 0.06));
  const bool is_removed = run_with_lossy_link(simulation, cluster.nodes[0], /*loses_input=*/false);
  end_fault();
  return is_removed;
}

using LossyLinkTest = testing::TestWithParam<int>;

TEST_P(LossyLinkTest, OnlyTheFrontendIsEvicted) {
  Simulation simulation({.seed = static_cast<std::uint64_t>(GetParam())});
  expect_sole_removal(simulation, simulation.cluster.frontends[1],
                      /*loses_input=*/GetParam() % 4 == 3);
}

TEST_P(LossyLinkTest, OnlyTheNodeLeavesTheService) {
  Simulation simulation({.seed = static_cast<std::uint64_t>(GetParam())});
  expect_sole_removal(simulation, simulation.cluster.nodes[0],
                      /*loses_input=*/GetParam() % 4 != 3);
}

TEST_P(LossyLinkTest, SlightLossOfAFrontendEvictsNoNode) {
  Simulation simulation({.seed = static_cast<std::uint64_t>(GetParam())});
  Cluster& cluster = simulation.cluster;
  Process& frontend = cluster.frontends[1];
  create_tunnels(simulation);
  const EvictionMonitor evictions(cluster, {{&frontend}});

  const Task end_fault = cluster.network.add_fault(make_output_fault(cluster, frontend, 0.135));
  simulation.run_for(30s);
  end_fault();

  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

TEST_P(LossyLinkTest, NodeIsDrainedInTimeBesideBackgroundLoss) {
  EXPECT_TRUE(run_with_background_loss(static_cast<std::uint64_t>(10 + GetParam())));
}

TEST_P(LossyLinkTest, LightLossDrainsTheNodeUntilItEnds) {
  Simulation simulation({.seed = static_cast<std::uint64_t>(GetParam())});
  Cluster& cluster = simulation.cluster;
  Process& node = cluster.nodes[0];
  create_tunnels(simulation);
  const AvailabilityMonitor availability(cluster, simulation.fleet);
  const EvictionMonitor evictions(cluster, {});

  const Task end_fault =
      cluster.network.add_fault(make_frontend_link_fault(cluster, {&node}, 0.08));
  simulation.run_for(20s);
  EXPECT_TRUE(evictions.is_out_of_service(node));
  end_fault();
  simulation.run_for(7s);

  EXPECT_TRUE(cluster.store.get_state().node_settings.get_entries().empty());
  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

TEST_P(LossyLinkTest, LossOfEveryLinkAndARestartOfHalfTheNodesEvictNobodyElse) {
  Simulation simulation(
      {.seed = static_cast<std::uint64_t>(GetParam()), .node_count = 6, .domain_count = 6});
  Cluster& cluster = simulation.cluster;
  create_tunnels(simulation);
  const Processes restarted{&cluster.nodes[0], &cluster.nodes[1], &cluster.nodes[2]};
  const EvictionMonitor evictions(cluster, {restarted});

  const Task end_fault = cluster.network.add_fault(
      make_frontend_link_fault(cluster, list_processes(cluster.nodes), 0.15));
  simulation.run_for(6s);
  end_fault();
  for (Process* node : restarted) {
    crash_processes(cluster, {node})();
    simulation.run_for(700ms);
  }
  simulation.run_for(8s);

  EXPECT_TRUE(cluster.store.get_state().node_settings.get_entries().empty());
  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

TEST_P(LossyLinkTest, FrontendWithoutControllersWithdrawsWithoutALoss) {
  Simulation simulation({.seed = static_cast<std::uint64_t>(GetParam())});
  Cluster& cluster = simulation.cluster;
  Process& frontend = cluster.frontends[1];
  create_tunnels(simulation);
  simulation.run_for(5s);  // Until then, a new controller excuses every silence.
  const checker::Findings& findings = simulation.fleet.get_findings();
  const auto count_losses = [&] {
    return findings.fault_losses.count + findings.other_losses.count + findings.move_losses.count +
           findings.exempt_loss_count;
  };
  const std::uint64_t loss_count = count_losses();
  const EvictionMonitor evictions(cluster, {{&frontend}});

  const Task end_fault = add_two_way_fault(
      cluster.network, {.sources = {frontend.get_address()},
                        .destinations = collect_addresses(list_processes(cluster.controllers)),
                        .loss_ratio = 1});
  simulation.run_for(4s);
  EXPECT_TRUE(evictions.is_evicted(frontend));
  end_fault();
  simulation.run_for(checker::loss_timeout + 3s);

  EXPECT_FALSE(evictions.is_evicted(frontend));
  EXPECT_EQ(count_losses(), loss_count);
}

// A policer drops a flood's excess without any delay, on the link of whichever node has the tunnel.
TEST(PolicedLinkTest, FloodMovesOnceAndEvictsNobody) {
  Simulation simulation({.seed = 1});
  Cluster& cluster = simulation.cluster;
  create_tunnels(simulation);
  const auto& placements = cluster.store.get_state().placements;
  const TunnelIndex flooded_index = placements.get_entries().begin()->first;
  std::set<const Process*> flooded_nodes;
  const EvictionMonitor evictions(cluster, {});

  for (Duration time{}; time < 40s; time += 100ms) {
    Process* node = cluster.find_node(placements.find_record(flooded_index)->worker());
    ASSERT_NE(node, nullptr);
    flooded_nodes.insert(node);
    LinkFault fault = make_frontend_link_fault(cluster, {node}, 0.3);
    std::swap(fault.sources, fault.destinations);
    const Task end_fault = cluster.network.add_fault(fault);
    simulation.run_for(100ms);
    end_fault();
  }

  ASSERT_EQ(cluster.trace.get_result().violation, "");
  // One move is needed to show that the loss follows the tunnel.
  EXPECT_LE(flooded_nodes.size(), 2U);
}

TEST(TwoLossyLinksTest, RepairedNodeReturnsWhileTheOtherLinkIsLossy) {
  Simulation simulation({.seed = 1});
  Cluster& cluster = simulation.cluster;
  Process& lossy_node = cluster.nodes[0];
  Process& repaired_node = cluster.nodes[1];
  create_tunnels(simulation);
  const EvictionMonitor evictions(cluster, {{&lossy_node, &repaired_node}});
  const auto add_loss = [&](Process& node) {
    Task end_fault = cluster.network.add_fault(make_frontend_link_fault(cluster, {&node}, 0.3));
    simulation.run_for(6s);
    EXPECT_TRUE(evictions.is_out_of_service(node));
    return end_fault;
  };
  const Task end_first_fault = add_loss(lossy_node);
  simulation.run_for(4s);  // The first is measured again before the second may be drained.
  const Task end_second_fault = add_loss(repaired_node);

  end_second_fault();
  simulation.run_for(10s);

  EXPECT_FALSE(evictions.is_out_of_service(repaired_node));
  EXPECT_TRUE(evictions.is_out_of_service(lossy_node));
  EXPECT_EQ(cluster.trace.get_result().violation, "");
  end_first_fault();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyLinkTest, testing::Range(1, 1 + seed_count));

// Three of nine nodes share a failure domain that has no front end.
class LossyDomainTest : public testing::TestWithParam<int> {
 protected:
  LossyDomainTest() { create_tunnels(simulation_); }
  ~LossyDomainTest() override { end_fault_(); }

  void add_loss(double loss_ratio) {
    end_fault_ = cluster_.network.add_fault(make_frontend_link_fault(cluster_, nodes_, loss_ratio));
  }
  [[nodiscard]] std::ptrdiff_t count_idle_nodes() const {
    return std::ranges::count_if(
        nodes_, [&](const Process* node) { return evictions_.is_out_of_service(*node); });
  }

  Simulation simulation_{
      {.seed = static_cast<std::uint64_t>(GetParam()), .node_count = 9, .domain_count = 3}};
  Cluster& cluster_ = simulation_.cluster;
  const Processes nodes_{&cluster_.nodes[0], &cluster_.nodes[3], &cluster_.nodes[6]};
  EvictionMonitor evictions_{cluster_, {nodes_}};
  Task end_fault_;
};

TEST_P(LossyDomainTest, HeavyLossDrainsItsNodesAndEvictsNoOtherMember) {
  add_loss(0.3);
  simulation_.run_for(8s);

  EXPECT_EQ(count_idle_nodes(), 3);
  EXPECT_EQ(cluster_.trace.get_result().violation, "");
}

TEST_P(LossyDomainTest, LastingLossEvictsNoFrontend) {
  add_loss(0.17);
  simulation_.run_for(20s);

  EXPECT_EQ(count_idle_nodes(), 3);
  EXPECT_EQ(cluster_.trace.get_result().violation, "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyDomainTest, testing::Range(1, 1 + seed_count));

}  // namespace
}  // namespace ipsecgw::simulator
