// What the calibrations of nodes and front ends share. They run the production packet path on local
// sockets or in memory, and read the thread's CPU time. See journal/capacity-calibration.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "data_plane/packet_io/udp_socket.h"
#include "proto/capacity.pb.h"

namespace ipsecgw {

// Packets per batch, in both directions together. They fit Linux's default receive buffer.
inline constexpr std::size_t calibration_batch_size = 128;

struct BatchCost {
  Duration cpu_time{};
  std::uint64_t forwarded_count = 0;
};

// packet_size is that of the inner packets.
using BatchRunner =
    absl::FunctionRef<BatchCost(std::size_t workload_index, std::size_t packet_size)>;

struct CalibrationPlan {
  int round_count = 0;  // Each runs a batch of every workload and of two packet sizes.
  double quantile = 0;  // Selects the batch that counts. Zero is the fastest.
  // The cost under real traffic on a busy machine, divided by the cost in that batch.
  double load_factor = 1;
  double byte_load_factor = load_factor;  // The same for the cost per byte.
};

// Returns a cost per packet and per byte for each workload. Fails if a batch forwards nothing.
//
// Each round runs on another core, because the speed of any one core varies twofold with the load
// on its caches and on its other hardware thread.
[[nodiscard]] Expected<std::vector<proto::CipherCost>> measure_packet_costs(
    std::size_t workload_count, const CalibrationPlan& plan, BatchRunner run_batch);

// Opens a socket on an ephemeral port, with small user-space buffers.
[[nodiscard]] Expected<std::unique_ptr<UdpSocket>> open_calibration_socket(const IpAddress& address,
                                                                           DropCounters& drops,
                                                                           bool uses_gso = true);

// Removes the payloads from every cache, since another core or a card has written real ones.
void evict_payloads(std::span<const ReceivedDatagram> datagrams);

// Waits briefly for a first datagram, and passes all that are queued to handle_batch.
void drain_input(DatagramInput& input,
                 absl::FunctionRef<void(std::span<const ReceivedDatagram>)> handle_batch);

}  // namespace ipsecgw
