#pragma once

#include <sys/socket.h>

#include <vector>

#include "data_plane/packet_io/direct/memory_mapping.h"
#include "data_plane/packet_io/socket_address.h"
#include "data_plane/packet_io/udp_socket.h"

namespace ipsecgw {

// The receiving half of a UdpSocket: turns one recvmmsg() call into datagrams.
class UdpReceiver {
 public:
  UdpReceiver(int descriptor, const Endpoint& local_endpoint, const UdpSocketOptions& options,
              DropCounters& drops);

  [[nodiscard]] ReceivedBatch receive_batch();
  [[nodiscard]] double get_queue_occupancy() const { return queue_occupancy_; }

 private:
  // What one element of headers_ points to, apart from its buffer.
  struct Message {
    SocketAddress source;
    iovec io_vector;
    alignas(cmsghdr)
        std::array<std::uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(timespec)) +
                                     2 * CMSG_SPACE(sizeof(int))> control;
  };

  // The kernel overwrites the lengths in each header that it uses.
  void reset_header(std::size_t message_index);
  void append_datagrams(std::size_t message_index, WallTime read_time);
  // Updates queue_occupancy_, and counts overflows.
  void read_queue_state();

  int descriptor_;
  Endpoint local_endpoint_;
  bool accepts_steered_datagrams_;
  DropCounters& drops_;
  double queue_occupancy_ = 0;
  std::uint32_t kernel_drop_count_ = 0;
  std::size_t fitting_count_ = SIZE_MAX;  // How many messages of the latest mean size fill a batch.
  // Not on the heap, whose allocator overwrites each freed block. That would fault in every unused
  // page, and block a packet thread for about 15 ms for each socket that it closes.
  MemoryMapping buffers_;
  std::vector<mmsghdr> headers_;
  std::vector<Message> messages_;
  std::vector<ReceivedDatagram> datagrams_;
};

}  // namespace ipsecgw
