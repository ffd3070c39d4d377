// How fast shared commitments follow shifts of demand, in virtual time and with every worker
// flooded. The counters are the result; see journal/shared-commitments.md.
#include <benchmark/benchmark.h>

#include "control_plane/scheduler/testing/share_harness.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// A tenant shares 8 Gbit/s between 900 tunnels of 1 Mbit/s, and sends 8 Gbit/s in all. The pool has
// 24 Gbit/s. Other tenants' tunnels commit fill_percent of what admission has left.
void follow_shifts(benchmark::State& state) {
  constexpr std::uint64_t mbit = 1'000'000;
  constexpr int shift_count = 40;
  const auto node_count = static_cast<int>(state.range(0));
  set_log_level(LogLevel::error);
  for ([[maybe_unused]] const auto iteration : state) {
    ShareHarness harness;
    harness.add_nodes(node_count, {.capacity = {24'000 * mbit / node_count, 100'000'000}});
    IPSECGW_CHECK(harness.create_tunnels(900) == 900 &&
                      harness.run_request(make_share_commitment(8000 * mbit)) &&
                      harness.run_request(make_create_tenant("other")) &&
                      harness.run_request(make_create_network({"other", "prod"}, 2)),
                  "cannot create the tenants");
    const int free_mbit = 24'000 - 24'000 / node_count - 8900;
    harness.create_tunnels(free_mbit * static_cast<int>(state.range(1)) / 100 / 20,
                           {.rate = {20 * mbit, 100}, .network = {"other", "prod"}});
    if (state.range(3) != 0) harness.control_plane.fail_node(harness.owners[0]);
    harness.run_demand(2s);
    harness.move_count = 0;
    std::vector<double> times;
    for (int count = 0; count < shift_count; ++count) {
      harness.shuffle_demand(7100 * mbit, static_cast<double>(state.range(2)) / 10);
      times.push_back(to_seconds(harness.run_demand(10s + count * 50ms % 200ms)));
    }
    std::ranges::sort(times);
    state.counters["median_s"] = times[shift_count / 2];
    state.counters["max_s"] = times.back();
    state.counters["moves"] = static_cast<double>(harness.move_count) / shift_count;
    state.counters["max_utilization"] = harness.max_worker_rate * node_count / (24'000 * mbit);
  }
}
BENCHMARK(follow_shifts)
    ->ArgNames({"nodes", "fill_percent", "zipf_tenths", "failed_nodes"})
    ->Args({6, 0, 10, 0})
    ->Args({6, 0, 15, 0})
    ->Args({6, 100, 10, 0})
    ->Args({6, 100, 10, 1})
    ->Args({12, 100, 10, 0})
    ->Args({12, 100, 10, 1})
    ->Args({20, 0, 10, 0})
    ->Args({20, 100, 10, 0})
    ->Args({20, 100, 10, 1})
    ->Iterations(1);

}  // namespace
}  // namespace ipsecgw
