// What the calibrations of nodes and front ends share. They run the production packet path on local
// sockets and read the thread's CPU time, so other load on the machine delays them but barely
// changes their result.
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

// Fits a cost per packet and per byte to the median batches of two packet sizes. Fails if
// run_batch, which takes the size of the inner packets, forwards nothing.
[[nodiscard]] Expected<proto::CipherCost> measure_packet_cost(
    absl::FunctionRef<BatchCost(std::size_t packet_size)> run_batch);

// Opens a socket on an ephemeral port, with small user-space buffers.
[[nodiscard]] Expected<std::unique_ptr<UdpSocket>> open_calibration_socket(const IpAddress& address,
                                                                           DropCounters& drops,
                                                                           bool uses_gso = true);

// Waits briefly for a first datagram, and passes all that are queued to handle_batch.
void drain_input(DatagramInput& input,
                 absl::FunctionRef<void(std::span<const ReceivedDatagram>)> handle_batch);

}  // namespace ipsecgw
