#pragma once

#include <sys/socket.h>

#include <vector>

#include "data_plane/packet_io/socket_address.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// Returns the number of leading datagrams, at least 1, that one GSO message can carry.
[[nodiscard]] std::size_t get_gso_run_length(std::span<const OutgoingDatagram> datagrams);

// The sending half of a UdpSocket: turns datagrams into sendmmsg() calls.
class UdpSender {
 public:
  // With ignores_path_mtu, it leaves the DF option of each socket as it is.
  UdpSender(int descriptor, bool uses_gso, bool ignores_path_mtu, DropCounters& drops);

  // Stops when the send buffer is full. Returns the number of datagrams that it sent or dropped.
  [[nodiscard]] std::size_t send_batch(std::span<const OutgoingDatagram> datagrams) {
    return send_batch(socket_, datagrams);
  }
  // As send_batch(), through a socket that has sent nothing yet.
  [[nodiscard]] std::size_t send_batch_from(int descriptor,
                                            std::span<const OutgoingDatagram> datagrams) {
    Socket socket{descriptor};
    return send_batch(socket, datagrams);
  }

 private:
  struct Socket {
    int descriptor = -1;
    int discovery_mode = IP_PMTUDISC_WANT;  // Linux has no control message for DF, only an option.
  };

  // What one element of headers_ points to, and the datagrams that it sends.
  struct Message {
    std::span<const OutgoingDatagram> datagrams;
    SocketAddress destination;
    alignas(cmsghdr)
        std::array<std::uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(int)) +
                                     CMSG_SPACE(sizeof(std::uint16_t))> control;
  };

  std::size_t send_batch(Socket& socket, std::span<const OutgoingDatagram> datagrams);
  // Fills headers_ from the leading datagrams with the same DF, and returns the number of messages.
  // If single_count is nonzero, it takes at most that many, and each gets a message of its own.
  unsigned prepare_messages(std::span<const OutgoingDatagram> datagrams, std::size_t single_count);

  Socket socket_;
  bool uses_gso_;
  bool ignores_path_mtu_;
  DropCounters& drops_;
  std::vector<mmsghdr> headers_;
  std::vector<Message> messages_;
  std::vector<iovec> io_vectors_;
};

}  // namespace ipsecgw
