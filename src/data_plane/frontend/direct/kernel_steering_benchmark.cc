// What a direct front end's tables cost its packet thread. It needs root.
#include <benchmark/benchmark.h>

#include "data_plane/frontend/direct/kernel_steering.h"
#include "data_plane/packet_io/testing/private_network.h"
#include "data_plane/steering/forwarder.h"
#include "data_plane/steering/testing/steering_messages.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {
namespace {

constexpr TunnelIndex prefixes_per_update = 1024;

// Each network has two tunnels.
proto::ControlMessage make_update(TunnelIndex first_index, TunnelIndex prefix_count) {
  proto::ControlMessage message;
  proto::SteeringUpdate& update = *message.mutable_steering_update();
  for (TunnelIndex index = first_index; index < first_index + prefixes_per_update / prefix_count;
       ++index) {
    if (index % 2 == 0)
      *update.add_networks() = make_network_record(index / 2, "198.51.100.2:4789");
    proto::SteeringTunnel& tunnel = *update.add_tunnels();
    *tunnel.mutable_target() = make_tunnel_target(index + 1, 1, {{1, index % 400}, 0});
    tunnel.set_vni(index / 2);
    for (TunnelIndex number = 0; number < prefix_count; ++number) {
      *tunnel.add_remote_prefixes() =
          to_proto(make_prefix(fmt::format("10.{}.{}.0/24", number, index % 2)));
    }
  }
  return message;
}

// The arguments are the number of tunnels, and that of each tunnel's prefixes.
void load_table(benchmark::State& state) {
  const auto prefix_count = static_cast<TunnelIndex>(state.range(1));
  const PrivateNetwork network;
  const auto steering = KernelSteering::attach({}, {}, {}, [] {}).value();
  RecordingOutput output;
  PacketCounters counters;
  Forwarder forwarder({.failure_timeout = 1s, .mirror = steering.get()}, output, counters, {});
  for ([[maybe_unused]] const auto iteration : state) {
    Duration total_time{};
    Duration max_time{};
    for (TunnelIndex index = 0; index < state.range(0);
         index += prefixes_per_update / prefix_count) {
      ForwarderMessage message = make_update(index, prefix_count);
      const TimePoint start_time = Clock::now();
      forwarder.handle_message({}, std::move(message), {});
      const Duration update_time = Clock::now() - start_time;
      total_time += update_time;
      max_time = std::max(max_time, update_time);
    }
    state.SetIterationTime(to_seconds(total_time));
    state.counters["longest_update_ms"] = 1000 * to_seconds(max_time);
  }
  steering->set_lease(TimePoint::max());
  if (steering->get_lease_expiry_time() != TimePoint::max()) state.SkipWithError("a map is full");
}
BENCHMARK(load_table)
    ->Args({60'000, 1})
    ->Args({250'000, 1})
    ->Args({250'000, 4})
    ->Args({4000, 256})
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ipsecgw
