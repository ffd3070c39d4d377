#include "simulator/single_faults.h"

#include <gtest/gtest.h>

#include "simulator/availability_monitor.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

// Runs the cases of `ipsecgw-sim single-faults` that match predicate, until one fails.
void run_matching_faults(const std::function<bool(const SingleFault&)>& predicate) {
  const std::vector<SingleFault> faults = list_single_faults();
  ASSERT_TRUE(std::ranges::any_of(faults, predicate));
  for (std::size_t number = 0; number < faults.size(); ++number) {
    if (!predicate(faults[number])) continue;
    ASSERT_EQ(run_single_fault(faults[number], /*seed=*/number).violation, "") << "case " << number;
  }
}

bool is_site_cut(const SingleFault& fault) {
  return fault.has_store && fault.kind == SingleFault::Kind::cut && fault.targets.size() > 1 &&
         fault.peers.size() > 1;
}

TEST(LongSingleFaultTest, NodeOfTwoDomainsFailsOverWithoutTheStore) {
  run_matching_faults([](const SingleFault& fault) {
    return fault.topology.name == "two equal domains" && !fault.has_store &&
           fault.kind == SingleFault::Kind::crash &&
           fault.targets == std::vector<std::string>{"node0"};
  });
}

TEST(LongSingleFaultTest, LargerOfTwoDomainsFailsOverWithoutTheStore) {
  run_matching_faults([](const SingleFault& fault) {
    return fault.topology.name == "two unequal domains" && !fault.has_store &&
           fault.kind == SingleFault::Kind::crash && fault.targets.size() > 1;
  });
}

TEST(LongSingleFaultTest, CutBetweenTwoSitesKeepsEverySa) {
  run_matching_faults([](const SingleFault& fault) {
    return fault.topology.name == "two sites" && is_site_cut(fault);
  });
}

TEST(LongSingleFaultTest, CutBetweenTwoDomainsEvictsTheSmallerOne) {
  run_matching_faults([](const SingleFault& fault) {
    return fault.topology.name == "two unequal domains" && is_site_cut(fault);
  });
}

// Between the two cuts, its owners have the time to try each node of the other domain.
TEST(TwoDomainTest, DomainThatLosesItsLinksInTurnKeepsEverySa) {
  Simulation simulation(
      {.node_count = 6,
       .failure_domains = {"c", "c", "c", "a", "a", "a", "a", "a", "b", "b", "b"}});
  Cluster& cluster = simulation.cluster;
  for (std::size_t count = 0; count < cluster.nodes.size(); ++count) {
    simulation.fleet.create_tunnel({.packets_per_second = {10, 10}});
  }
  simulation.wait_for_convergence();
  simulation.run_for(5s);
  const AvailabilityMonitor monitor(cluster, simulation.fleet);
  const Processes domain = list_domain_processes(cluster, "b");
  const Processes other_nodes{&cluster.nodes[0], &cluster.nodes[1], &cluster.nodes[2]};

  std::ignore = add_two_way_fault(cluster.network, {.sources = collect_addresses(domain),
                                                    .destinations = collect_addresses(other_nodes),
                                                    .loss_ratio = 1});
  simulation.run_for(800ms);
  std::ignore = isolate_processes(cluster, domain);
  simulation.run_for(4s);

  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

// A paused node resumes as no member, so it answers the ledger's rounds but no poll. Only a
// scheduler would remove it from the directory.
TEST(TwoDomainTest, OwnerFailsOverWithoutTheStoreAfterItsWitnessesHaveFailedOver) {
  Simulation simulation(
      {.node_count = 5, .failure_domains = {"c", "c", "c", "a", "b", "a", "a", "a", "b", "b"}});
  Cluster& cluster = simulation.cluster;
  for (std::size_t count = 0; count < cluster.nodes.size(); ++count) {
    simulation.fleet.create_tunnel({.packets_per_second = {20, 20}});
  }
  simulation.wait_for_convergence();
  simulation.run_for(5s);
  std::ignore =
      cluster.store.add_fault({.clients = collect_addresses(list_processes(cluster.controllers)),
                               .unknown_ratio = 1,
                               .is_watch_stalled = true});
  const AvailabilityMonitor monitor(cluster, simulation.fleet);
  cluster.find_scheduler()->crash_process();
  simulation.run_for(2s);
  for (Process* witness : {&cluster.nodes[3], &cluster.nodes[4]}) {
    const Task resume = pause_processes(cluster, {witness});
    simulation.run_for(1s);
    resume();
    simulation.run_for(4s);
  }

  cluster.nodes.front().crash_process();
  simulation.run_for(4s);

  EXPECT_EQ(cluster.trace.get_result().violation, "");
}

}  // namespace
}  // namespace ipsecgw::simulator
