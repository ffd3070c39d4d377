// The scheduler's most frequent and longest operations in a RegionalHarness. A figure that includes
// the event loop also includes the store and all its mirrors.
#include <benchmark/benchmark.h>

#include "control_plane/scheduler/testing/regional_harness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration store_latency = 10ms;

RegionalHarness& prepare_harness() {
  RegionalHarness& harness = RegionalHarness::get_instance();
  harness.control_plane.get_controller(harness.scheduler_index).store.set_call_policy([] {
    return MemoryStoreClient::CallBehavior{.request_delay = store_latency};
  });
  harness.loop.run_for(20s);
  return harness;
}

proto::AdminRequest make_next_tunnel(RegionalHarness& harness) {
  return harness.assign_request_id(make_create_tunnel({.number = harness.next_tunnel_number++}));
}

void measure_tunnel_creation(benchmark::State& state) {
  RegionalHarness& harness = prepare_harness();
  for ([[maybe_unused]] const auto iteration : state)
    harness.get_service().handle_request(make_next_tunnel(harness));
}
BENCHMARK(measure_tunnel_creation)->Iterations(4000)->Unit(benchmark::kMicrosecond);

void measure_sign_in(benchmark::State& state) {
  RegionalHarness& harness = prepare_harness();
  for ([[maybe_unused]] const auto iteration : state)
    harness.get_service().handle_request(harness.make_next_sign_in());
}
BENCHMARK(measure_sign_in)->Iterations(4000)->Unit(benchmark::kMicrosecond);

// Offers 5,000 sign-ins a second of virtual time, while state.range(0) sessions a second end.
void measure_sign_in_rate(benchmark::State& state) {
  constexpr Duration duration = 3s;
  RegionalHarness& harness = prepare_harness();
  auto session = harness.state.get_tunnels_by_name().lower_bound({"acme", "session-"});
  std::vector<TunnelIndex> ending_sessions(state.range(0) * (duration / 1s));
  for (TunnelIndex& index : ending_sessions) index = session++->second;
  const auto success_count = std::make_shared<int>(0);
  for ([[maybe_unused]] const auto iteration : state) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (int count = 0; count < 5; ++count) {
        harness.control_plane.get_controller(2).client.submit_request(
            harness.make_next_sign_in(),
            [success_count](const auto& outcome) { *success_count += outcome ? 1 : 0; });
      }
      for (int count = 0; count < state.range(0) / 1000; ++count) {
        harness.control_plane.put_record(&ClusterState::sessions, ending_sessions.back(), {});
        ending_sessions.pop_back();
      }
      harness.loop.run_for(1ms);
    }
  }
  state.counters["sign_ins_per_second"] = *success_count / to_seconds(duration);
}
BENCHMARK(measure_sign_in_rate)->Arg(0)->Arg(2000)->Iterations(1)->Unit(benchmark::kMillisecond);

// Each worker names 64 tunnels.
void measure_load_summary(benchmark::State& state) {
  RegionalHarness& harness = prepare_harness();
  std::map<OwnerId, proto::NodeLoad> summaries;
  for (const auto& [index, entry] : harness.state.assignments.get_entries()) {
    const WorkerId worker = to_worker_id(entry.record.worker());
    proto::NodeLoad& summary = summaries[worker.owner];
    *summary.mutable_owner() = to_proto(worker.owner);
    while (summary.workers_size() < 2) summary.add_workers()->set_utilization(0.5);
    if (summary.workers(worker.index).busiest_tunnels_size() == 64) continue;
    proto::TunnelLoad& load = *summary.mutable_workers(worker.index)->add_busiest_tunnels();
    load.set_tunnel_index(index);
    load.set_utilization(0.004F);
  }
  auto entry = summaries.begin();
  for ([[maybe_unused]] const auto iteration : state) {
    entry->second.set_sequence_number(entry->second.sequence_number() + 1);
    harness.get_service().get_pool_manager().handle_load(entry->second);
    if (++entry == summaries.end()) entry = summaries.begin();
  }
}
BENCHMARK(measure_load_summary)->Iterations(2000)->Unit(benchmark::kMicrosecond);

// Creates one tunnel after another until is_done(), and reports the longest wait and task.
void measure_waits(benchmark::State& state, RegionalHarness& harness,
                   absl::FunctionRef<bool()> is_done) {
  const TimePoint first_time = harness.loop.get_time();
  Duration longest_task{};
  Duration longest_cpu_wait{};
  Duration longest_virtual_wait{};
  for ([[maybe_unused]] const auto iteration : state) {
    do {
      const TimePoint start_time = harness.loop.get_time();
      const Duration start_cpu_time = get_thread_cpu_time();
      Duration cpu_time = start_cpu_time;
      std::optional<Expected<void>> outcome;
      harness.control_plane.get_controller(2).client.submit_request(
          make_next_tunnel(harness), [&](const auto& result) { outcome = result; });
      const auto record_task = [&] {
        const Duration previous_cpu_time = std::exchange(cpu_time, get_thread_cpu_time());
        longest_task = std::max(longest_task, cpu_time - previous_cpu_time);
        return outcome.has_value();
      };
      IPSECGW_CHECK(harness.loop.run_until(record_task, 10min) && *outcome, "a creation failed");
      longest_cpu_wait = std::max(longest_cpu_wait, cpu_time - start_cpu_time);
      longest_virtual_wait = std::max(longest_virtual_wait, harness.loop.get_time() - start_time);
    } while (!is_done());
  }
  state.counters["longest_task_ms"] = to_milliseconds(longest_task);
  state.counters["longest_cpu_wait_ms"] = to_milliseconds(longest_cpu_wait);
  state.counters["longest_virtual_wait_ms"] = to_milliseconds(longest_virtual_wait);
  state.counters["virtual_ms"] = to_milliseconds(harness.loop.get_time() - first_time);
}

void measure_drain_of_an_eighth(benchmark::State& state) {
  RegionalHarness& harness = prepare_harness();
  std::vector<std::string> names;
  while (names.size() * 8 < RegionalHarness::node_count)
    names.push_back(fmt::format("n{}", names.size()));
  std::optional<Expected<void>> outcome;
  harness.control_plane.get_controller(2).client.submit_request(
      harness.assign_request_id(make_set_draining(names, true)),
      [&](const auto& result) { outcome = result; });
  measure_waits(state, harness, [&] { return outcome.has_value(); });
  if (!*outcome) state.SkipWithError("the drain was refused");
}
BENCHMARK(measure_drain_of_an_eighth)->Iterations(1)->Unit(benchmark::kMillisecond);

void measure_node_failure(benchmark::State& state) {
  RegionalHarness& harness = prepare_harness();
  harness.control_plane.fail_node(harness.owners.back());
  const TimePoint end_time = harness.loop.get_time() + 3s;
  measure_waits(state, harness, [&] { return harness.loop.get_time() >= end_time; });
}
BENCHMARK(measure_node_failure)->Iterations(1)->Unit(benchmark::kMillisecond);

void measure_takeover(benchmark::State& state) {
  RegionalHarness& harness = prepare_harness();
  harness.control_plane.elect_scheduler(++harness.scheduler_index);
  measure_waits(state, harness, [] { return true; });
}
BENCHMARK(measure_takeover)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ipsecgw
