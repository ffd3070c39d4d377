#include "simulator/outside_link_faults.h"

#include <gmock/gmock.h>

#include "simulator/availability_monitor.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

std::vector<std::string> list_withdrawn_frontends(const Cluster& cluster) {
  std::vector<std::string> names;
  for (const FrontendProcess& process : cluster.frontends) {
    const HealthChecks& health = process.get_program()->get_policy().get_health_checks();
    if (!health.run_checks(process.get_time()).is_forwarding) names.push_back(process.get_name());
  }
  return names;
}

// The parameters are has_virtual_addresses and frontend_count.
using OutsideLinkTest = testing::TestWithParam<std::tuple<bool, std::size_t>>;

TEST_P(OutsideLinkTest, EveryFaultWithdrawsOnlyItsFrontendAndKeepsP3) {
  Simulation simulation({.frontend_count = std::get<1>(GetParam()),
                         .has_virtual_addresses = std::get<0>(GetParam())});
  Cluster& cluster = simulation.cluster;
  for (int count = 0; count < 4; ++count) simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  {
    const AvailabilityMonitor monitor(cluster, simulation.fleet);
    simulation.run_for(2s);
    for (std::size_t mask = 1; mask <= max_direction_mask; ++mask) {
      // With virtual addresses, the second fault hits a VRRP backup.
      for (int count = 0; count < 2; ++count) {
        SCOPED_TRACE(fmt::format("mask={:04b} count={}", mask, count));
        const Process& frontend = cluster.frontends[mask % 2];
        const Task end_fault = cut_outside_links(cluster, frontend, mask);
        simulation.run_for(4s);
        ASSERT_THAT(list_withdrawn_frontends(cluster), testing::ElementsAre(frontend.get_name()))
            << simulation.finish_run().violation;
        end_fault();
        simulation.run_for(2s + cluster.sampler.sample_duration(1s));
        ASSERT_THAT(list_withdrawn_frontends(cluster), testing::IsEmpty());
      }
    }
  }
  EXPECT_EQ(simulation.finish_run().violation, "");
}

INSTANTIATE_TEST_SUITE_P(, OutsideLinkTest,
                         testing::Combine(testing::Bool(), testing::Values(2, 3)));

}  // namespace
}  // namespace ipsecgw::simulator
