#include "data_plane/rate_control/calibration.h"

#include <poll.h>

#include <algorithm>

namespace ipsecgw {
namespace {

constexpr std::size_t small_packet_size = 64;
constexpr std::size_t large_packet_size = 1400;
// The median ignores the first batches, which pay for page faults, and any that lose their cache.
constexpr int batch_count = 11;
constexpr std::size_t receive_message_count = 16;
constexpr std::chrono::milliseconds delivery_timeout = 200ms;
// That of one copy in memory. It keeps the bit rate finite if noise hides the difference in size.
constexpr double min_nanoseconds_per_byte = 0.05;

double find_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

Expected<proto::CipherCost> measure_packet_cost(
    absl::FunctionRef<BatchCost(std::size_t packet_size)> run_batch) {
  std::vector<double> small_costs;
  std::vector<double> large_costs;
  for (int count = 0; count < batch_count; ++count) {
    for (const std::size_t size : {large_packet_size, small_packet_size}) {
      const BatchCost batch = run_batch(size);
      if (batch.forwarded_count == 0) {
        return make_error(ErrorCode::unavailable,
                          "cannot calibrate the capacity: UDP from this process to its own address "
                          "is not delivered; check the loopback interface and the firewall");
      }
      (size == small_packet_size ? small_costs : large_costs)
          .push_back(static_cast<double>(batch.cpu_time.count()) /
                     static_cast<double>(batch.forwarded_count));
    }
  }
  const double small_cost = find_median(small_costs);
  const double cost_per_byte =
      std::max((find_median(large_costs) - small_cost) / (large_packet_size - small_packet_size),
               min_nanoseconds_per_byte);
  proto::CipherCost cost;
  cost.set_nanoseconds_per_byte(static_cast<float>(cost_per_byte));
  // The lower bound keeps the cost positive whatever noise does to the slope.
  cost.set_nanoseconds_per_packet(
      static_cast<float>(std::max(small_cost - cost_per_byte * small_packet_size, small_cost / 2)));
  return cost;
}

Expected<std::unique_ptr<UdpSocket>> open_calibration_socket(const IpAddress& address,
                                                             DropCounters& drops, bool uses_gso) {
  return UdpSocket::open({.local_endpoint = {address, 0},
                          .receive_message_count = receive_message_count,
                          .uses_gso = uses_gso},
                         drops);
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
