// The CPU time of one controller's event loop. It includes the mirror and the models of
// the store and the network, and excludes the background pool, gRPC, etcd, nodes, front ends and
// peers.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {
namespace {

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Runs tasks on another loop, and adds up the CPU time that they take.
class MeteredEventLoop final : public EventLoop {
 public:
  explicit MeteredEventLoop(EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] double take_busy_seconds() { return to_seconds(std::exchange(busy_time_, 0s)); }

  [[nodiscard]] TimePoint get_time() const override { return loop_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override { return loop_.get_wall_time(); }
  void post_task(Task task) override { loop_.post_task(meter_task(std::move(task))); }
  void post_delayed_task(Duration delay, Task task) override {
    loop_.post_delayed_task(delay, meter_task(std::move(task)));
  }
  void post_background_task(Task work, Task completion) override {
    loop_.post_background_task(std::move(work), meter_task(std::move(completion)));
  }

 private:
  Task meter_task(Task task) {
    return [this, task = std::move(task)] {
      const Duration start_time = get_cpu_time();
      task();
      busy_time_ += get_cpu_time() - start_time;
    };
  }

  EventLoop& loop_;
  Duration busy_time_{};
};

// Tunnels on node 0, with a metered controller that holds every shard.
struct MeteredCluster : ShardCluster {
  explicit MeteredCluster(const benchmark::State& benchmark)
      : tunnel_count(static_cast<TunnelIndex>(benchmark.range())) {
    start_standby_controller();
    take_over_shards();
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) create_tunnel(index);
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) add_peer(index);
  }

  void start_standby_controller() {
    controllers.back().reset();
    ingress_controller = add_controller(metered_loop);
  }

  void take_over_shards() {
    grant_shards(ingress_controller);
    loop.run_for(2s);
  }

  void connect_peers() {
    for (TestPeer& peer : peers) {
      peer.start_handshake();
      loop.run_for(300us);
    }
    loop.run_for(1s);
  }

  void fail_over_node() {
    fail_node(0);
    loop.run_for(1s);
  }

  void check_liveness() {
    for (TestPeer& peer : peers) peer.run_step(&ike::Session::check_liveness);
    loop.run_for(100ms);
  }

  double measure_seconds(void (MeteredCluster::*operation)()) {
    std::ignore = metered_loop.take_busy_seconds();
    (this->*operation)();
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
      IPSECGW_CHECK(have_same_child(index, peers[index - 1]), "tunnel {} is down", index);
    }
    return metered_loop.take_busy_seconds();
  }

  TunnelIndex tunnel_count;
  MeteredEventLoop metered_loop{loop};
};

std::size_t get_heap_size() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

void measure_setup(benchmark::State& benchmark) {
  for ([[maybe_unused]] auto iteration : benchmark) {
    MeteredCluster cluster(benchmark);
    benchmark.SetIterationTime(cluster.measure_seconds(&MeteredCluster::connect_peers));
    const std::size_t heap_size = get_heap_size();
    cluster.controllers.back().reset();
    benchmark.counters["bytes_per_tunnel"] =
        static_cast<double>(heap_size - get_heap_size()) / cluster.tunnel_count;
  }
}

void measure_operation(benchmark::State& benchmark, void (MeteredCluster::*operation)()) {
  for ([[maybe_unused]] auto iteration : benchmark) {
    MeteredCluster cluster(benchmark);
    cluster.connect_peers();
    if (operation == &MeteredCluster::take_over_shards) cluster.start_standby_controller();
    benchmark.SetIterationTime(cluster.measure_seconds(operation));
  }
}

void configure_benchmark(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseManualTime()->Iterations(1)->Unit(benchmark::kMillisecond);
}

BENCHMARK(measure_setup)->Arg(10'000)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(measure_operation, liveness, &MeteredCluster::check_liveness)
    ->Arg(10'000)
    ->Apply(configure_benchmark);
BENCHMARK_CAPTURE(measure_operation, failover, &MeteredCluster::fail_over_node)
    ->Arg(2'000)
    ->Apply(configure_benchmark);
BENCHMARK_CAPTURE(measure_operation, takeover, &MeteredCluster::take_over_shards)
    ->Arg(20'000)
    ->Apply(configure_benchmark);

}  // namespace
}  // namespace ipsecgw
