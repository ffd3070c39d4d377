// Time per packet of AES-256-GCM ESP into another buffer, with a random key for each packet.
#include <benchmark/benchmark.h>

#include <numeric>
#include <random>

#include "data_plane/esp/transform.h"

namespace ipsecgw::esp {
namespace {

class Workload {
 public:
  explicit Workload(const benchmark::State& state)
      : inner_packet(state.range(0)),
        output(inner_packet.size() + Transform::max_overhead),
        // Equal keys occupy as much cache as distinct ones, and all decrypt the same packet.
        transforms_(state.range(1), {proto::ESP_CIPHER_AES_256_GCM, Bytes(36, 1), 1, true}),
        order_(transforms_.size()),
        prefetches_(state.range(2) != 0) {
    write_ip_header(inner_packet, {.protocol = ip_protocol_udp});
    std::iota(order_.begin(), order_.end(), 0);
    std::shuffle(order_.begin(), order_.end(), std::mt19937(std::random_device()()));
  }

  const Transform& get_next_transform() {
    constexpr std::size_t prefetch_distance = 4;
    const std::size_t mask = order_.size() - 1;  // The key count is a power of two.
    ++index_;
    if (prefetches_) transforms_[order_[(index_ + prefetch_distance) & mask]].prefetch_key();
    return transforms_[order_[index_ & mask]];
  }

  Bytes inner_packet;
  Bytes output;

 private:
  std::vector<Transform> transforms_;
  std::vector<std::uint32_t> order_;
  bool prefetches_;
  std::size_t index_ = 0;
};

void encrypt_packets(benchmark::State& state) {
  Workload workload(state);
  for (SequenceNumber number = 1; state.KeepRunning(); ++number) {
    benchmark::DoNotOptimize(workload.get_next_transform().encrypt_packet(
        number, make_iv(0, number), workload.inner_packet, workload.output));
  }
}

void decrypt_packets(benchmark::State& state) {
  Workload workload(state);
  Bytes buffer = workload.output;
  const ByteSpan packet =
      workload.get_next_transform().encrypt_packet(1, 1, workload.inner_packet, buffer);
  while (state.KeepRunning()) {
    IPSECGW_CHECK(workload.get_next_transform().decrypt_packet(1, packet, workload.output),
                  "decryption failed");
  }
}

void add_arguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"inner_size", "keys", "prefetch"})
      ->ArgsProduct({{64, 1400}, {1}, {0}})
      ->ArgsProduct({{64, 1400}, {2048, 65536}, {0, 1}});
}

BENCHMARK(encrypt_packets)->Apply(add_arguments);
BENCHMARK(decrypt_packets)->Apply(add_arguments);

}  // namespace
}  // namespace ipsecgw::esp
