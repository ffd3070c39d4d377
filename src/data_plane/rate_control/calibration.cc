#include "data_plane/rate_control/calibration.h"

#include <emmintrin.h>
#include <poll.h>

#include <algorithm>

#include "shared/capacity/core_rotation.h"

namespace ipsecgw {
namespace {

constexpr std::size_t small_packet_size = 64;
constexpr std::size_t large_packet_size = 1400;
constexpr std::size_t receive_message_count = 16;
constexpr std::chrono::milliseconds delivery_timeout = 200ms;
// That of one copy in memory. It keeps the bit rate finite if noise hides the difference in size.
constexpr double min_nanoseconds_per_byte = 0.05;

// The nanoseconds per packet of each batch of one workload.
struct CostSamples {
  std::vector<double> small_packets;
  std::vector<double> large_packets;
};

double find_quantile(std::vector<double> values, double quantile) {
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(quantile * static_cast<double>(values.size() - 1))];
}

Expected<double> get_cost_per_packet(const BatchCost& batch) {
  if (batch.forwarded_count == 0) {
    return make_error(ErrorCode::unavailable,
                      "cannot calibrate the capacity: UDP from this process to its own address "
                      "is not delivered; check the loopback interface and the firewall");
  }
  return static_cast<double>(batch.cpu_time.count()) / static_cast<double>(batch.forwarded_count);
}

proto::CipherCost fit_cost(const CostSamples& samples, const CalibrationPlan& plan) {
  const double small_cost = find_quantile(samples.small_packets, plan.quantile);
  // The two batches of a round run on one core, so their ratio varies less than either.
  std::vector<double> ratios;
  std::ranges::transform(samples.large_packets, samples.small_packets, std::back_inserter(ratios),
                         std::divides());
  const double large_cost = small_cost * find_quantile(std::move(ratios), 0.5);
  const double cost_per_byte =
      std::max((large_cost - small_cost) / (large_packet_size - small_packet_size),
               min_nanoseconds_per_byte);
  // The lower bound keeps the cost positive whatever noise does to the slope.
  const double cost_per_packet =
      std::max(small_cost - cost_per_byte * small_packet_size, small_cost / 2);
  proto::CipherCost cost;
  cost.set_nanoseconds_per_byte(static_cast<float>(plan.byte_load_factor * cost_per_byte));
  cost.set_nanoseconds_per_packet(static_cast<float>(plan.load_factor * cost_per_packet));
  return cost;
}

}  // namespace

Expected<std::vector<proto::CipherCost>> measure_packet_costs(std::size_t workload_count,
                                                              const CalibrationPlan& plan,
                                                              BatchRunner run_batch) {
  std::vector<CostSamples> samples(workload_count);
  CoreRotation cores;
  for (int round = 0; round < plan.round_count; ++round) {
    cores.move_to_next_core();
    std::ignore = run_batch(0, large_packet_size);  // Loads the caches of the core.
    for (std::size_t index = 0; index < workload_count; ++index) {
      ASSIGN_OR_RETURN(samples[index].large_packets.emplace_back(),
                       get_cost_per_packet(run_batch(index, large_packet_size)));
      ASSIGN_OR_RETURN(samples[index].small_packets.emplace_back(),
                       get_cost_per_packet(run_batch(index, small_packet_size)));
    }
  }
  std::vector<proto::CipherCost> costs;
  costs.reserve(workload_count);
  for (const CostSamples& entry : samples) costs.push_back(fit_cost(entry, plan));
  return costs;
}

Expected<std::unique_ptr<UdpSocket>> open_calibration_socket(const IpAddress& address,
                                                             DropCounters& drops, bool uses_gso) {
  UdpSocketOptions options{.local_endpoint = {address, 0},
                           .receive_message_count = receive_message_count,
                           .uses_gso = uses_gso};
  options.accepts_zero_checksum = true;
  return UdpSocket::open(options, drops);
}

void evict_payloads(std::span<const ReceivedDatagram> datagrams) {
  constexpr std::size_t cache_line_size = 64;
  for (const ReceivedDatagram& datagram : datagrams) {
    for (std::size_t offset = 0; offset < datagram.payload.size(); offset += cache_line_size)
      _mm_clflush(&datagram.payload[offset]);
  }
  _mm_mfence();
}

void drain_input(DatagramInput& input,
                 absl::FunctionRef<void(std::span<const ReceivedDatagram>)> handle_batch) {
  pollfd descriptor{.fd = input.get_descriptor(), .events = POLLIN};
  poll(&descriptor, 1, delivery_timeout.count());
  for (bool has_backlog = true; has_backlog;) {
    const ReceivedBatch batch = input.receive_batch();
    if (!batch.datagrams.empty()) handle_batch(batch.datagrams);
    has_backlog = batch.is_full;
  }
}

}  // namespace ipsecgw
