// The cost of one worker without its system calls: link parsing, ESP, and its side of the ledger.
#include <benchmark/benchmark.h>

#include <random>

#include "data_plane/node/synthetic_frontend.h"
#include "data_plane/node/worker.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {
namespace {

constexpr std::size_t packets_per_batch = 64;
constexpr std::array packet_sizes{64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1400};
constexpr Endpoint frontend_endpoint{.port = 1};

class DiscardingOutput final : public DatagramOutput {
 public:
  void send_batch(std::span<const OutgoingDatagram> /*datagrams*/) override {}
};

// IMIX packets in both directions, spread uniformly, which is the caches' worst case.
void send_mixed_batch(SyntheticFrontend& frontend, std::size_t tunnel_count,
                      std::mt19937_64& engine) {
  for (std::size_t count = 0; count < packets_per_batch; ++count) {
    const int size = packet_sizes[engine() % packet_sizes.size()];
    const auto index = static_cast<TunnelIndex>(1 + engine() % tunnel_count);
    if (engine() % 2 == 0) {
      frontend.write_outbound_packet(index, size);
    } else {
      frontend.write_inbound_packet(index, size);
    }
  }
  frontend.flush_packets();
}

void process_mixed_packets(benchmark::State& state) {
  DiscardingOutput output;
  SeededRandom random(1);
  WorkerCounters counters;
  TimePoint current_time{1h};
  RecordingOutput frontend_output;
  SyntheticFrontend frontend({frontend_endpoint}, frontend_output, random);
  Worker worker({0, {}, output, output, random, counters}, frontend.get_directive(), current_time);
  const auto cipher = static_cast<proto::EspCipher>(state.range(1));
  for (std::int64_t count = 0; count < state.range(0); ++count) {
    worker.handle_acquire(frontend.add_tunnel(cipher), current_time);
    benchmark::DoNotOptimize(worker.run_iteration(current_time));
  }

  std::mt19937_64 engine;
  while (state.KeepRunningBatch(packets_per_batch)) {
    send_mixed_batch(frontend, state.range(0), engine);
    std::vector<RecordedDatagram> segments = frontend_output.take_datagrams();
    std::vector<ReceivedDatagram> datagrams;
    datagrams.reserve(segments.size());
    for (auto& segment : segments) datagrams.push_back({frontend_endpoint, {}, segment.payload});
    current_time += 200us;
    const TimePoint start_time = Clock::now();
    worker.handle_link_datagrams(datagrams, current_time);
    benchmark::DoNotOptimize(worker.run_iteration(current_time));
    state.SetIterationTime(to_seconds(Clock::now() - start_time));
  }
  const std::uint64_t processed_count =
      counters.inbound.packets.get_value() + counters.outbound.packets.get_value();
  IPSECGW_CHECK(std::cmp_equal(processed_count, state.iterations()),
                "processed_count={}, expected {}", processed_count, state.iterations());
}
BENCHMARK(process_mixed_packets)
    ->ArgNames({"tunnels", "cipher"})
    ->ArgsProduct({{1, 20'000}, {proto::ESP_CIPHER_AES_128_GCM}})
    ->ArgsProduct({{2000}, benchmark::CreateDenseRange(1, proto::EspCipher_MAX, 1)})
    ->UseManualTime();
BENCHMARK(process_mixed_packets)
    ->Name("run_workers")
    ->Args({2000, proto::ESP_CIPHER_AES_256_GCM})
    ->ThreadRange(1, 8)
    ->UseManualTime();

}  // namespace
}  // namespace ipsecgw
