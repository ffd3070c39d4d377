// The scheduler's longest operations, with 60,000 tunnels of 30,000 tenants on 400 nodes of 8
// workers.
#include <benchmark/benchmark.h>

#include <algorithm>

#include "control_plane/scheduler/testing/admin_harness.h"

namespace ipsecgw {
namespace {

constexpr std::uint32_t tenant_count = 30'000;

template <typename RequestFactory>
void run_many_requests(AdminHarness& harness, std::uint32_t count, RequestFactory make_request) {
  constexpr int batch_size = 1000;
  for (std::uint32_t number = 0; number < count;) {
    std::vector<proto::AdminRequest> requests(batch_size);
    for (proto::AdminRequest& request : requests) request = make_request(number++);
    const int success_count = count_successes(harness.run_requests(requests));
    IPSECGW_CHECK(success_count == batch_size, "only {} requests succeeded", success_count);
  }
}

void populate_cluster(AdminHarness& harness) {
  harness.add_nodes(400, {.capacity = {10'000'000'000, 2'000'000}, .worker_count = 8});
  const auto get_network = [](std::uint32_t number) {
    return QualifiedName{fmt::format("tenant-{}", number), "prod"};
  };
  run_many_requests(harness, tenant_count,
                    [&](auto number) { return make_create_tenant(get_network(number).tenant); });
  run_many_requests(harness, tenant_count, [&](auto number) {
    return make_create_network(get_network(number), number + 2);
  });
  run_many_requests(harness, 2 * tenant_count, [&](auto number) {
    return make_create_tunnel({.number = number, .network = get_network(number / 2)});
  });
  harness.loop.run_for(1s);
}

void measure_admission(benchmark::State& state) {
  AdminHarness harness;
  populate_cluster(harness);
  std::set<int> tunnel_counts;
  for (const auto& [name, count] : harness.count_tunnels_by_node()) tunnel_counts.insert(count);
  state.counters["min_tunnels_per_node"] = *tunnel_counts.begin();
  state.counters["max_tunnels_per_node"] = *tunnel_counts.rbegin();
  for ([[maybe_unused]] const auto iteration : state) {
    harness.control_plane.get_controller(0).service->handle_request(
        harness.assign_request_id(make_create_tunnel({.number = harness.next_tunnel_number++})));
  }
}
BENCHMARK(measure_admission)->Iterations(4000)->Unit(benchmark::kMicrosecond);

// Runs the event loop for one virtual second. The time includes the store and all its mirrors.
void measure_tasks(benchmark::State& state, VirtualEventLoop& loop) {
  Duration longest_task{};
  TimePoint task_start_time = Clock::now();
  const auto record_task = [&] {
    const TimePoint current_time = Clock::now();
    longest_task = std::max(longest_task, current_time - task_start_time);
    task_start_time = current_time;
    return false;
  };
  for ([[maybe_unused]] const auto iteration : state) loop.run_until(record_task, 1s);
  state.counters["longest_task_ms"] = to_milliseconds(longest_task);
}

void measure_drain_of_50_nodes(benchmark::State& state) {
  AdminHarness harness;
  populate_cluster(harness);
  std::vector<std::string> names;
  while (names.size() < 50) names.push_back(fmt::format("n{}", names.size()));
  harness.control_plane.set_shards_paused(true);
  harness.control_plane.get_controller(0).client.submit_request(
      harness.assign_request_id(make_set_draining(names, true)), [](const auto& /*outcome*/) {});
  measure_tasks(state, harness.loop);
  if (!harness.state.is_node_draining("n0")) state.SkipWithError("the drain was not stored");
}
BENCHMARK(measure_drain_of_50_nodes)->Iterations(1)->Unit(benchmark::kMillisecond);

void measure_takeover(benchmark::State& state) {
  AdminHarness harness;
  populate_cluster(harness);
  harness.control_plane.elect_scheduler(1);
  measure_tasks(state, harness.loop);
}
BENCHMARK(measure_takeover)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ipsecgw
