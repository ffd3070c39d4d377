#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control_plane/scheduler/testing/admin_requests.h"
#include "simulator/tenant_rate_run.h"

namespace ipsecgw::simulator {
namespace {

// Returns the mean rate of one minute with a move each second, divided by the tenant's peak rate.
double measure_peak_ratio_with_moves(bool has_shared_commitment) {
  constexpr std::uint32_t packet_size = 100;
  constexpr std::uint64_t peak_rate = 32'000;
  constexpr int move_count = 60;
  Simulation simulation({.node_count = 3});
  const TunnelId id = simulation.fleet.create_tunnel(
      {.shape = {.sizes = {{packet_size, packet_size}}, .arrivals = peer::Arrivals::periodic},
       .packets_per_second = {160, 160},
       .commitment = {.bits_per_second = peak_rate / 10, .packets_per_second = 1000}});
  simulation.wait_for_convergence();
  simulation.fleet.apply_change(
      make_tenant_rates_request(id, has_shared_commitment ? peak_rate : 0, peak_rate), [] {});
  simulation.run_for(3s);

  const std::uint64_t initial_count = simulation.fleet.get_findings().delivered.byte_count;
  for (int count = 0; count < move_count; ++count) {
    simulation.cluster.submit_request(make_move_tunnel(TunnelFleet::get_tunnel_name(id), ""),
                                      [](const Expected<void>& outcome) { EXPECT_TRUE(outcome); });
    simulation.run_for(1s);
  }
  EXPECT_EQ(simulation.cluster.trace.get_result().violation, "");
  const std::uint64_t byte_count =
      simulation.fleet.get_findings().delivered.byte_count - initial_count;
  return 8.0 * static_cast<double>(byte_count) / 2 / move_count / peak_rate;
}

TEST(TenantRateTest, TenantRepaysTheBurstOfEachMove) {
  EXPECT_NEAR(measure_peak_ratio_with_moves(/*has_shared_commitment=*/false), 1, 0.1);
}

TEST(TenantRateTest, KnownIssueMovesExceedAPeakRateThatIsAllCommitted) {
  const double peak_ratio = measure_peak_ratio_with_moves(/*has_shared_commitment=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(peak_ratio, 1.1), "peak_ratio");
}

}  // namespace
}  // namespace ipsecgw::simulator
