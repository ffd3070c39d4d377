// The time per packet of one worker and its three witnesses, without system calls. The packets are
// made in advance, and there are too many of them to stay in a core's cache.
#include <benchmark/benchmark.h>
#include <sys/prctl.h>

#include <random>

#include "data_plane/node/memory_queue.h"
#include "data_plane/node/synthetic_buffer_pool.h"
#include "data_plane/node/synthetic_frontend.h"
#include "data_plane/node/worker.h"
#include "data_plane/packet_io/cpu_throttle.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/ledger/witness_host.h"

namespace ipsecgw {
namespace {

constexpr std::size_t batches_per_pass = 256;
constexpr std::size_t witness_count = 3;
constexpr Duration arrival_interval = 300ns;  // Sets the number of packets in a ledger round.
constexpr std::size_t full_packet_size = 1400;
constexpr Endpoint frontend_endpoint{.port = 1000};

// How packets reach the worker. `buffers` is the direct path with DPDK's layout and ownership.
enum class Input : std::uint8_t { relay, ring, buffers };

class DiscardingOutput final : public DatagramOutput, public EdgeOutput, public FramePort {
 public:
  void send_batch(std::span<const OutgoingDatagram> /*datagrams*/) override {}
  MutableByteSpan reserve_datagram(const EdgeHeader& /*header*/, std::size_t size) override {
    return payloads_.append_packet(size);
  }
  void queue_datagram(const EdgeHeader& /*header*/, MutableByteSpan /*payload*/,
                      bool /*has_headroom*/) override {}
  bool flush_datagrams() override {
    payloads_.clear_packets();
    return true;
  }
  FramePort* get_frame_port() override { return this; }
  std::optional<FrameRoute> find_route(const IpAddress& /*source*/,
                                       const IpAddress& /*destination*/) override {
    return FrameRoute{.link_mtu = ethernet_mtu, .packet_id = &packet_id_};
  }
  [[nodiscard]] std::uint32_t get_route_version() const override { return 0; }
  void queue_frames(std::span<const Frame> /*frames*/) override {}
  void discard_frames(std::span<const Frame> /*frames*/) override {}
  [[nodiscard]] std::size_t get_max_held_buffer_count() const override { return 8192; }

 private:
  std::uint32_t packet_id_ = 0;
  PacketBuffer<> payloads_;
};

class WorkerBenchmark {
 public:
  // The arguments of state are the tunnel count and the cipher.
  WorkerBenchmark(benchmark::State& state, Input input, bool uses_fast_path = true)
      : state_(state),
        lends_buffers_(input == Input::buffers),
        frontend_({.endpoint = frontend_endpoint,
                   .data_path = input == Input::relay ? DataPath::relay : DataPath::direct},
                  input_, random_) {
    proto::NodeDirective directive = frontend_.get_directive();
    while (witnesses_.size() < witness_count) add_witness(directive);
    worker_.emplace(WorkerContext{0,
                                  {.uses_fast_path = uses_fast_path},
                                  output_,
                                  updates_,
                                  random_,
                                  counters_,
                                  input == Input::relay ? nullptr : &output_},
                    directive, time_);
    for (std::int64_t count = 0; count < state.range(0); ++count) {
      proto::AcquireCommand command =
          frontend_.add_tunnel(static_cast<proto::EspCipher>(state.range(1)));
      // Most packets then exceed their commitment, which is the costlier case.
      command.mutable_spec()->mutable_committed_rate()->set_bits_per_second(4000);
      worker_->handle_acquire(command, time_);
      run_iteration();
    }
  }

  // write_batch sends batch_size packets from the front end to the queue.
  void run_passes(std::size_t batch_size,
                  absl::FunctionRef<void(SyntheticFrontend&, MemoryQueue&)> write_batch) {
    while (state_.KeepRunningBatch(static_cast<std::int64_t>(batches_per_pass * batch_size))) {
      input_.clear_datagrams();
      std::array<std::size_t, batches_per_pass> batch_ends{};
      for (std::size_t& batch_end : batch_ends) {
        write_batch(frontend_, input_);
        frontend_.flush_packets();
        batch_end = input_.datagrams.size();
      }
      if (lends_buffers_) pool_.lend_buffers(input_.datagrams);
      const Duration start_time = read_thread_cpu_time();
      prctl(PR_SET_NAME, "measured");  // For `perf report --comms`.
      run_pass(batch_ends, batch_size);
      prctl(PR_SET_NAME, "generator");
      state_.SetIterationTime(to_seconds(read_thread_cpu_time() - start_time));
    }
    const std::uint64_t processed_count =
        counters_.inbound.packets.get_value() + counters_.outbound.packets.get_value();
    IPSECGW_CHECK(std::cmp_equal(processed_count, state_.iterations()) &&
                      counters_.drops.get_total_count() == 0,
                  "processed_count={}, expected {} without drops", processed_count,
                  state_.iterations());
  }

 private:
  void add_witness(proto::NodeDirective& directive) {
    const NodeOptions options{IncarnationId::generate(random_)};
    proto::Witness& member = *directive.mutable_witness_plan()->mutable_target()->add_witnesses();
    *member.mutable_incarnation() = to_proto(options.incarnation);
    *member.mutable_endpoint() =
        to_proto(Endpoint{.port = static_cast<std::uint16_t>(witnesses_.size())});
    witnesses_
        .emplace_back(options.get_witness_options(), acknowledgements_, random_, counters_.drops,
                      time_)
        .handle_directive(directive);
  }

  void run_pass(std::span<const std::size_t> batch_ends, std::size_t batch_size) {
    std::size_t batch_start = 0;
    for (const std::size_t batch_end : batch_ends) {
      time_ += batch_size * arrival_interval;
      worker_->handle_link_datagrams(std::span(input_.datagrams)
                                         .first(batch_end)
                                         .subspan(std::exchange(batch_start, batch_end)),
                                     time_);
      run_iteration();
    }
  }

  void run_iteration() {
    std::ignore = worker_->run_iteration(time_);
    for (const ReceivedDatagram& update : updates_.datagrams) {
      witnesses_[update.destination.port].handle_datagrams({&update, 1}, time_);
    }
    updates_.clear_datagrams();
    worker_->handle_ledger_datagrams(acknowledgements_.datagrams, time_);
    acknowledgements_.clear_datagrams();
  }

  benchmark::State& state_;
  bool lends_buffers_;
  SyntheticBufferPool pool_;
  SeededRandom random_{1};
  TimePoint time_{1h};
  WorkerCounters counters_;
  MemoryQueue input_{frontend_endpoint};
  MemoryQueue updates_{frontend_endpoint};
  MemoryQueue acknowledgements_{frontend_endpoint};
  DiscardingOutput output_;
  SyntheticFrontend frontend_;
  std::deque<WitnessHost> witnesses_;
  std::optional<Worker> worker_;
};

// Both directions. Half of the tunnels are idle, and the others have Zipf weights. The sizes are 7
// parts 40-100 bytes, 4 parts 101-1,399 bytes and 1 part 1,400 bytes.
void process_mixed_packets(benchmark::State& state, Input input, bool uses_fast_path = true) {
  constexpr std::size_t batch_size = 128;
  std::vector<double> weights((state.range(0) + 1) / 2);
  for (double rank = 0; double& weight : weights) weight = 1 / ++rank;
  std::discrete_distribution<TunnelIndex> ranks(weights.begin(), weights.end());
  constexpr std::array size_bounds{40.0, 101.0, 1400.0, 1401.0};
  constexpr std::array size_weights{7.0, 4.0, 1.0};
  std::piecewise_constant_distribution<> sizes(size_bounds.begin(), size_bounds.end(),
                                               size_weights.begin());
  std::mt19937_64 engine;
  WorkerBenchmark(state, input, uses_fast_path)
      .run_passes(batch_size, [&](SyntheticFrontend& frontend, auto&) {
        for (std::size_t count = 0; count < batch_size; ++count) {
          const auto size = static_cast<std::size_t>(sizes(engine));
          const TunnelIndex index = 1 + 2 * ranks(engine);
          if (engine() % 2 == 0) {
            frontend.write_outbound_packet(index, size);
          } else {
            frontend.write_inbound_packet(index, size);
          }
        }
      });
}
BENCHMARK_CAPTURE(process_mixed_packets, ring, Input::ring)
    ->Name("process_mixed_packets")
    ->ArgNames({"tunnels", "cipher"})
    ->ArgsProduct({{1, 15'000}, {proto::ESP_CIPHER_AES_256_GCM}})
    ->ArgsProduct({{2000}, benchmark::CreateDenseRange(1, proto::EspCipher_MAX, 1)})
    ->UseManualTime();
BENCHMARK_CAPTURE(process_mixed_packets, buffers, Input::buffers)
    ->Name("process_owned_buffers")
    ->ArgsProduct({{2000, 15'000}, {proto::ESP_CIPHER_AES_256_GCM}})
    ->UseManualTime();
BENCHMARK_CAPTURE(process_mixed_packets, stages, Input::buffers, /*uses_fast_path=*/false)
    ->Name("process_without_fast_path")
    ->ArgsProduct({{2000, 15'000}, {proto::ESP_CIPHER_AES_256_GCM}})
    ->UseManualTime();
BENCHMARK_CAPTURE(process_mixed_packets, relay, Input::relay)
    ->Name("process_relayed_packets")
    ->Args({2000, proto::ESP_CIPHER_AES_256_GCM})
    ->UseManualTime();
BENCHMARK_CAPTURE(process_mixed_packets, ring, Input::ring)
    ->Name("run_workers")
    ->Args({2000, proto::ESP_CIPHER_AES_256_GCM})
    ->ThreadRange(1, 8)
    ->UseManualTime();

// One tunnel's full-sized packets in one direction, as GSO aggregates.
void process_aggregates(benchmark::State& state, bool is_inbound) {
  constexpr std::size_t run_length = 44;
  WorkerBenchmark(state, Input::ring)
      .run_passes(run_length, [&](SyntheticFrontend& frontend, MemoryQueue& input) {
        const std::size_t segment_size =
            frontend.write_packets(/*index=*/1, is_inbound, full_packet_size, run_length);
        input.datagrams.back().segment_size = static_cast<std::uint16_t>(segment_size);
      });
}
BENCHMARK_CAPTURE(process_aggregates, inbound, true)
    ->Args({1, proto::ESP_CIPHER_AES_256_GCM})
    ->UseManualTime();
BENCHMARK_CAPTURE(process_aggregates, outbound, false)
    ->Args({1, proto::ESP_CIPHER_AES_256_GCM})
    ->UseManualTime();

}  // namespace
}  // namespace ipsecgw
