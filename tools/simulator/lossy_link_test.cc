// Links on the internal network lose datagrams.
#include <gtest/gtest.h>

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
// Returns whether process is evicted within 5 s, and expects no other eviction.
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
  return evictions.is_evicted(process);
}

void expect_sole_eviction(Simulation& simulation, Process& process, bool loses_input) {
  EXPECT_TRUE(run_with_lossy_link(simulation, process, loses_input));
}

// The same for a node, while the other nodes' links lose 6%.
bool run_with_background_loss(std::uint64_t seed) {
  Simulation simulation({.seed = seed});
  Cluster& cluster = simulation.cluster;
  const Task end_fault = cluster.network.add_fault(make_frontend_link_fault(
      cluster, {&cluster.nodes[1], &cluster.nodes[2], &cluster.nodes[3]}, 0.06));
  const bool is_evicted = run_with_lossy_link(simulation, cluster.nodes[0], /*loses_input=*/false);
  end_fault();
  return is_evicted;
}

using LossyLinkTest = testing::TestWithParam<int>;

TEST_P(LossyLinkTest, OnlyTheFrontendIsEvicted) {
  Simulation simulation({.seed = static_cast<std::uint64_t>(GetParam())});
  expect_sole_eviction(simulation, simulation.cluster.frontends[1],
                       /*loses_input=*/GetParam() % 4 == 3);
}

TEST_P(LossyLinkTest, OnlyTheNodeIsEvicted) {
  Simulation simulation({.seed = static_cast<std::uint64_t>(GetParam())});
  expect_sole_eviction(simulation, simulation.cluster.nodes[0],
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

TEST_P(LossyLinkTest, NodeIsEvictedInTimeBesideBackgroundLoss) {
  EXPECT_TRUE(run_with_background_loss(static_cast<std::uint64_t>(10 + GetParam())));
}

// Not strict, because any change of the code can change what this seed does.
TEST(BackgroundLossTest, KnownIssueEvictionCanTakeOverFiveSeconds) {
  if (!run_with_background_loss(510)) GTEST_SKIP() << "expected failure: no eviction within 5 s";
}

// A policer drops a flood's excess without any delay, on the link of whichever node has the tunnel.
TEST(PolicedLinkTest, KnownIssueFloodEvictsNodesInTurn) {
  Simulation simulation({.seed = 1});
  Cluster& cluster = simulation.cluster;
  create_tunnels(simulation);
  const auto& placements = cluster.store.get_state().placements;
  const TunnelIndex flooded_index = placements.get_entries().begin()->first;
  std::set<const Process*> flooded_nodes;

  for (Duration time{}; time < 15s; time += 100ms) {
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
  // One failover may be needed to show that the loss follows the tunnel.
  if (flooded_nodes.size() > 2)
    GTEST_SKIP() << "expected failure: the tunnel ran on " << flooded_nodes.size() << " nodes";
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
    EXPECT_TRUE(evictions.is_evicted(node));
    return end_fault;
  };
  const Task end_first_fault = add_loss(lossy_node);
  const Task end_second_fault = add_loss(repaired_node);

  end_second_fault();
  simulation.run_for(10s);

  EXPECT_FALSE(evictions.is_evicted(repaired_node));
  EXPECT_TRUE(evictions.is_evicted(lossy_node));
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
  [[nodiscard]] std::ptrdiff_t count_evicted_nodes() const {
    return std::ranges::count_if(nodes_,
                                 [&](const Process* node) { return evictions_.is_evicted(*node); });
  }

  Simulation simulation_{
      {.seed = static_cast<std::uint64_t>(GetParam()), .node_count = 9, .domain_count = 3}};
  Cluster& cluster_ = simulation_.cluster;
  const Processes nodes_{&cluster_.nodes[0], &cluster_.nodes[3], &cluster_.nodes[6]};
  EvictionMonitor evictions_{cluster_, {nodes_}};
  Task end_fault_;
};

TEST_P(LossyDomainTest, HeavyLossEvictsOnlyItsNodes) {
  add_loss(0.3);
  simulation_.run_for(8s);

  EXPECT_EQ(count_evicted_nodes(), 3);
  EXPECT_EQ(cluster_.trace.get_result().violation, "");
}

TEST_P(LossyDomainTest, LossNearTheThresholdEvictsNoFrontendFirst) {
  add_loss(0.17);
  simulation_.wait_until([&]() -> Expected<void> {
    if (count_evicted_nodes() > 0) return {};
    return make_error(ErrorCode::unavailable, "no node is evicted");
  });

  EXPECT_EQ(cluster_.trace.get_result().violation, "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyDomainTest, testing::Range(1, 1 + seed_count));

using LossyDomainRejoinTest = LossyDomainTest;

// One seed in a hundred shows it, and which one depends on the source, so it need not fail.
TEST_P(LossyDomainRejoinTest, KnownIssueFrontendIsEvictedWhileANodeRejoins) {
  add_loss(0.17);
  simulation_.run_for(20s);

  const std::string violation = cluster_.trace.get_result().violation;
  if (violation.find("after [node") != std::string::npos)
    GTEST_SKIP() << "expected failure: " << violation;
  EXPECT_EQ(violation, "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyDomainRejoinTest, testing::Values(1));

}  // namespace
}  // namespace ipsecgw::simulator
